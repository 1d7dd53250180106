//! A blocking pop's element reaches one caller or stays in its key, however the wait is disturbed.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, Slowness, UpOptions};

use crate::harness::{TestCluster, eventually, is_unsettled, outcome};
use crate::membership::change;
use crate::queues::{answer, block, wait_for_blocked};
use crate::transactions::say;

pub const LEADER: &str = "us-east-1";
pub const WEST: &str = "us-west-1";
pub const FAR: &str = "eu-1";

/// Tokens are kept for 8 s.
pub fn start() -> TestCluster {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("leader_regions", "us-east").set("once_ttl_s", 4)
    });
    wait_until_us_east_leads(&cluster);
    cluster
}

fn wait_until_us_east_leads(cluster: &TestCluster) {
    cluster.wait_until("us-east leads all", |status| {
        status.is_whole() && status.leaders().iter().all(|node| node.name.starts_with("us-east"))
    });
}

fn push(cluster: &TestCluster, key: &str, job: &str) {
    cluster.insist(LEADER, &["ONCE", job, "PX", "600000", "RPUSH", key, job]);
}

fn jobs(cluster: &TestCluster, key: &str) -> String {
    cluster.insist(LEADER, &["LRANGE", key, "0", "-1"]).to_string()
}

pub fn outlive_tokens(cluster: &TestCluster, tag: &str) {
    cluster.insist(LEADER, &["ONCE", "probe", "SET", &format!("{{{tag}}}:probe"), "1"]);
    eventually("the tokens have gone", || {
        (cluster.insist(LEADER, &["ONCEUSED", "probe", tag]) == Value::Int(0)).then_some(())
    });
}

pub fn send(client: &mut Client, lines: &[&str]) {
    lines.iter().for_each(|line| client.send(&Vec::from_iter(line.split(' '))));
    client.flush().unwrap();
}

#[track_caller]
pub fn assert_served_or_kept(
    cluster: &TestCluster,
    waiter: &mut Client,
    key: &str,
    job: &str,
) -> Value {
    let reply = waiter.receive().unwrap();
    if reply == Value::Nil || is_unsettled(&reply) {
        eventually(&format!("{key} has the job, since its waiter got {reply}"), || {
            (jobs(cluster, key) == format!("[{job:?}]")).then_some(())
        });
    } else {
        assert_eq!(reply.to_string(), format!("[{key:?}, {job:?}]"));
        assert_eq!(jobs(cluster, key), "[]");
    }
    reply
}

#[test]
fn a_connection_that_has_ended_takes_nothing() {
    let cluster = start();
    let mut killed = cluster.client(FAR);
    let id = say(&mut killed, &["CLIENT ID"]).remove(0);
    send(&mut killed, &["BLPOP killed 0"]);
    wait_for_blocked(&cluster, FAR, 1);
    cluster.insist(FAR, &["CLIENT", "KILL", "ID", &id]);
    killed.receive().unwrap_err();
    push(&cluster, "killed", "a");

    let mut buried = block(&cluster, FAR, "buried", "BLPOP buried 0");
    (0..16).for_each(|_| buried.send(&["SET", "save", &"x".repeat(1 << 19)]));
    buried.flush().unwrap();
    drop(buried);
    push(&cluster, "buried", "b");
    wait_for_blocked(&cluster, FAR, 0);
    assert_eq!(["killed", "buried"].map(|key| jobs(&cluster, key)), [r#"["a"]"#, r#"["b"]"#]);
}

#[test]
fn a_paused_nodes_waiters_take_nothing_then_or_later() {
    let cluster = start();
    let mut timed = block(&cluster, FAR, "q", "BLPOP {q}timed 8");
    let gone = ["BLMOVE {q}moved {q}mine LEFT LEFT 0", "ONCE gone BLPOP {q}kept 0"]
        .map(|pop| block(&cluster, FAR, "q", pop));
    let mut left = block(&cluster, FAR, "q", "ONCE pop BLPOP {q}left 0");
    cluster.apply(Fault::Pause { nodes: vec![FAR.into()] });
    drop(gone);
    for job in ["timed", "moved", "kept", "left"] {
        push(&cluster, &format!("{{q}}{job}"), job);
    }
    let repeat = cluster.insist(WEST, &["ONCE", "pop", "BLPOP", "{q}left", "0"]);
    assert_eq!(repeat.to_string(), r#"["{q}left", "left"]"#);
    outlive_tokens(&cluster, "q");
    push(&cluster, "{q}left", "second");
    cluster.apply(Fault::Resume { nodes: vec![FAR.into()] });
    assert!(left.receive().unwrap().is_error("UNKNOWN"));
    assert_served_or_kept(&cluster, &mut timed, "{q}timed", "timed");
    wait_for_blocked(&cluster, FAR, 0);
    assert_eq!(
        ["{q}moved", "{q}kept", "{q}left"].map(|key| jobs(&cluster, key)),
        [r#"["moved"]"#, r#"["kept"]"#, r#"["second"]"#]
    );
}

#[test]
fn a_pop_whose_node_is_out_of_touch_as_its_time_ends_gets_no_nil_beside_an_element() {
    let (cluster, nodes) = (start(), || vec![FAR.into()]);
    for (key, fault, mending) in [
        ("paused", Fault::Pause { nodes: nodes() }, Fault::Resume { nodes: nodes() }),
        ("cut", Fault::cut(["eu"], false), Fault::Heal),
    ] {
        let began = Instant::now();
        let mut waiter = block(&cluster, FAR, key, &format!("BLPOP {key} 10"));
        let blocked = Instant::now();
        cluster.apply(fault);
        push(&cluster, key, key);
        let came_in_time = began.elapsed() < Duration::from_secs(8);
        sleep(Duration::from_secs(10).saturating_sub(blocked.elapsed()));
        cluster.apply(mending);
        let reply = assert_served_or_kept(&cluster, &mut waiter, key, key);
        assert!(reply != Value::Nil || !came_in_time, "{key}");
    }
}

#[test]
fn a_pop_whose_time_ends_at_a_paused_node_takes_nothing_that_a_rollback_has_brought() {
    let cluster = start();
    let tool = |args: &[&str]| outcome(&mut cluster.tool(&[LEADER], args)).unwrap();
    push(&cluster, "q", "a");
    tool(&["backup", "--to", "backup"]);
    cluster.insist(LEADER, &["DEL", "q"]);
    // Some of them end after the node is back, but before their turn.
    let waiters = Vec::from_iter((0..40).map(|tenths| {
        let mut waiter = cluster.client(FAR);
        send(&mut waiter, &[&format!("BLPOP q {}", 25.0 + f64::from(tenths) / 10.0)]);
        waiter
    }));
    let sent = Instant::now();
    wait_for_blocked(&cluster, FAR, 40);
    // They have their first look at the shard's gate.
    sleep(Duration::from_secs(2));
    cluster.apply(Fault::Pause { nodes: vec![FAR.into()] });
    sleep(Duration::from_secs(6));
    tool(&["restore", "--from", "backup", "--replace"]);
    sleep(Duration::from_secs(25).saturating_sub(sent.elapsed()));
    cluster.apply(Fault::Resume { nodes: vec![FAR.into()] });
    for mut waiter in waiters {
        assert_eq!(waiter.receive().unwrap().items(), None);
    }
    assert_eq!(jobs(&cluster, "q"), r#"["a"]"#);
}

#[test]
fn an_element_outlasts_a_long_cut_that_begins_as_it_is_taken() {
    let cluster = start();
    let mut waiter = block(&cluster, FAR, "q", "BLPOP q 0");
    // The waiter accepts at once, but the pop's reply waits for a follower's disk.
    let slowness = Slowness { fsync: 700, ..Slowness::default() };
    cluster.apply(Fault::Slow { nodes: vec![WEST.into(), FAR.into()], slowness });
    let mut pusher = cluster.client(LEADER);
    send(&mut pusher, &["ONCE first PX 600000 RPUSH q first"]);
    sleep(Duration::from_millis(350));
    cluster.apply(Fault::cut(["eu"], false));
    push(&cluster, "q", "first");
    outlive_tokens(&cluster, "q");
    cluster.apply(Fault::Heal);
    assert_served_or_kept(&cluster, &mut waiter, "q", "first");
}

#[test]
fn an_element_goes_back_after_a_cut_that_outlasts_its_pops_token() {
    let cluster = start();
    push(&cluster, "q", "first");
    let mut caller = cluster.client(FAR);
    cluster.insist(FAR, &["ONCE", "warm", "SET", "{q}warm", "1"]);
    // The first try takes the element, so the leader knows of no waiter, and writes no receipt.
    let slowness = Slowness { fsync: 700, ..Slowness::default() };
    cluster.apply(Fault::Slow { nodes: vec![WEST.into()], slowness });
    cluster.apply(Fault::HangDisk { nodes: vec![FAR.into()] });
    send(&mut caller, &["BLPOP q 0"]);
    sleep(Duration::from_millis(200));
    cluster.apply(Fault::cut(["eu"], false));
    (0..2).for_each(|_| outlive_tokens(&cluster, "q"));
    cluster.apply(Fault::Heal);
    assert_served_or_kept(&cluster, &mut caller, "q", "first");
}

#[test]
fn a_repeat_that_waits_beside_its_first_send_gets_the_same_element() {
    let cluster = TestCluster::on("three-regions");
    let mut sends = [FAR, WEST].map(|node| block(&cluster, node, "q", "ONCE pop BLPOP q 0"));
    push(&cluster, "q", "a");
    assert_eq!(sends.each_mut().map(answer), [r#"["q", "a"]"#; 2]);
}

#[test]
fn an_element_goes_back_with_its_time_to_live() {
    let cluster = start();
    push(&cluster, "q", "a");
    cluster.insist(LEADER, &["EXPIRE", "q", "1000"]);
    hang_up_behind(&cluster, &["BLPOP q 0"]);
    assert!(cluster.insist(LEADER, &["TTL", "q"]).int().unwrap() > 0);
}

/// The node finds the commands and the hang-up in its socket together.
fn hang_up_behind(cluster: &TestCluster, lines: &[&str]) {
    let mut caller = cluster.client(FAR);
    say(&mut caller, &["CLIENT SETNAME hasty"]);
    cluster.apply(Fault::Pause { nodes: vec![FAR.into()] });
    send(&mut caller, lines);
    drop(caller);
    cluster.apply(Fault::Resume { nodes: vec![FAR.into()] });
    eventually("the connection has ended", || (!cluster.lists(FAR, "hasty")).then_some(()));
    wait_for_blocked(cluster, FAR, 0);
}

#[test]
fn a_batch_that_is_given_up_returns_its_element_once() {
    let cluster = TestCluster::on("three-regions");
    push(&cluster, "q", "a");
    eventually("the first send has run", || {
        say(&mut cluster.client(FAR), &["BATCH t 1", "BLPOP q 0"])[1]
            .contains("\"a\"")
            .then_some(())
    });
    hang_up_behind(&cluster, &["BATCH t 1 AGAIN 1 0", "BLPOP q 0", "QUIT"]);
    assert_eq!(jobs(&cluster, "q"), "[]");
    for _ in 0..2 {
        hang_up_behind(&cluster, &["BATCH t 1 AGAIN 1 0", "BLPOP q 0", "QUIT t"]);
        assert_eq!(jobs(&cluster, "q"), r#"["a"]"#);
    }
}

#[test]
fn a_pop_that_is_given_up_elsewhere_returns_its_element_once_and_takes_no_other() {
    let cluster = TestCluster::on("three-regions");
    push(&cluster, "q", "a");
    let pop = |token: &str| {
        let header = format!("BATCH {token} 1 AGAIN 1 0");
        eventually("the pop is answered", || {
            let mut caller = cluster.client(FAR);
            send(&mut caller, &[&header, "BLPOP q 0"]);
            caller.receive().and_then(|_| caller.receive()).ok().filter(|it| !is_unsettled(it))
        })
    };
    assert_eq!(pop("early").to_string(), r#"["q", "a"]"#);
    for token in ["early", "early", "late"] {
        cluster.insist(WEST, &["GIVEUP", token, "BLPOP", "q", "0"]);
    }
    assert_eq!(pop("late"), Value::Nil);
    hang_up_behind(&cluster, &["BATCH early 1 AGAIN 1 0", "BLPOP q 0", "QUIT early"]);
    assert_eq!(jobs(&cluster, "q"), r#"["a"]"#);
}

#[test]
fn a_pop_behind_another_in_a_batch_gets_its_whole_time() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    let began = Instant::now();
    let replies = say(client, &["BATCH t 2 AGAIN 30000 1", "BLPOP a 30", "BLPOP b 1"]);
    assert_eq!(replies[2], Value::Nil.to_string());
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[test]
fn a_waiter_is_served_although_another_of_its_keys_has_got_another_type() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    for [first, second] in [["{q}a", "{q}b"], ["a", "b"]] {
        let mut waiter = block(&cluster, node, second, &format!("BLPOP {first} {second} 0"));
        cluster.insist(node, &["SET", first, "text"]);
        cluster.insist(node, &["ONCE", "job", "RPUSH", second, "job"]);
        assert_eq!(answer(&mut waiter), format!(r#"[{second:?}, "job"]"#));
    }
}

#[test]
fn a_rollback_ends_every_wait_also_at_a_paused_node() {
    let cluster = start();
    let tool = |args: &[&str]| outcome(&mut cluster.tool(&[LEADER], args)).unwrap();
    push(&cluster, "q", "a");
    tool(&["backup", "--to", "backup"]);
    cluster.insist(LEADER, &["DEL", "q"]);
    let waiters = [WEST, FAR].map(|node| block(&cluster, node, "q", "BLPOP q 0"));
    cluster.apply(Fault::Pause { nodes: vec![FAR.into()] });
    // Its line closes, so the leader can tell it nothing.
    sleep(Duration::from_secs(6));
    tool(&["restore", "--from", "backup", "--replace"]);
    cluster.apply(Fault::Resume { nodes: vec![FAR.into()] });
    for mut waiter in waiters {
        assert!(waiter.receive().unwrap().is_error("TRYAGAIN"));
    }
    assert_eq!(jobs(&cluster, "q"), r#"["a"]"#);
}

#[test]
fn a_key_gets_no_other_type_while_its_element_is_on_its_way_back() {
    let cluster = start();
    push(&cluster, "q", "a");
    let began = Instant::now();
    assert_eq!(say(&mut cluster.client(FAR), &["BATCH t 1", "BLPOP q 0"])[1], r#"["q", "a"]"#);
    let mut rival = cluster.client(LEADER);
    send(&mut rival, &["SET q closed NX"]);
    hang_up_behind(&cluster, &["BATCH t 1 AGAIN 1 0", "BLPOP q 0", "QUIT t"]);
    match rival.receive().unwrap() {
        Value::Nil => assert_eq!(jobs(&cluster, "q"), r#"["a"]"#),
        // The leader waits for 2 s, which a crowded machine may need.
        reply => assert!(began.elapsed() > Duration::from_millis(1900), "SET got {reply} at once"),
    }
}

#[test]
fn an_element_that_is_given_up_late_outlasts_a_value_of_another_type_and_a_restart() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    cluster.insist(node, &["ONCE", "push", "RPUSH", "q", "a"]);
    eventually("the element is taken", || {
        say(&mut cluster.client(node), &["BATCH t 1", "BLPOP q 0"])[1]
            .contains("\"a\"")
            .then_some(())
    });
    cluster.insist(node, &["SADD", "q", "closed"]);
    for _ in 0..2 {
        let reply = eventually("the GIVEUP is answered", || {
            let reply = cluster.client(node).call(&["GIVEUP", "t", "BLPOP", "q", "0"]);
            reply.ok().filter(|it| !is_unsettled(it))
        });
        assert!(reply.is_error("WRONGTYPE"), "{reply}");
    }
    cluster.apply(Fault::Kill { nodes: vec![node.clone()] });
    cluster.apply(Fault::Start { nodes: vec![node.clone()], env: Vec::new() });
    cluster.insist(node, &["ONCE", "reopen", "DEL", "q"]);
    let jobs = || cluster.insist(node, &["LRANGE", "q", "0", "-1"]).to_string();
    eventually("the element is back", || (jobs() != "[]").then_some(()));
    cluster.insist(node, &["GIVEUP", "t", "BLPOP", "q", "0"]);
    assert_eq!(jobs(), r#"["a"]"#);
}

#[test]
fn an_element_that_a_drain_has_missed_goes_back() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    for (token, clearing) in [("t", "LTRIM q 1 0"), ("u", "DEL q"), ("v", "DEL a b c q")] {
        cluster.insist(node, &["ONCE", token, "RPUSH", "q", "lent", "other"]);
        let client = &mut cluster.client(node);
        assert_eq!(say(client, &[&format!("BATCH {token} 1"), "BLPOP q 0"])[1], r#"["q", "lent"]"#);
        let drained = say(client, &["MULTI", "LRANGE q 0 -1", clearing, "EXEC"]).remove(3);
        assert!(drained.starts_with(r#"[["other"], "#), "{drained}");
        cluster.insist(node, &["GIVEUP", token, "BLPOP", "q", "0"]);
        assert_eq!(say(client, &["LPOP q 9"]), [r#"["lent"]"#], "{clearing}");
    }
}

#[test]
fn a_node_that_was_removed_during_a_pause_still_puts_its_element_back() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options.set("shards", 1).set("leader_regions", "us-east")
    });
    wait_until_us_east_leads(&cluster);
    push(&cluster, "q", "first");
    let mut caller = TcpStream::connect(cluster.node(FAR).resp).unwrap();
    let nodes = || vec![FAR.into()];
    cluster.insist(FAR, &["SET", "warm", "1"]);
    // The pop runs, and the node is paused before it hears the reply.
    let slowness = Slowness { link: 2500, ..Slowness::default() };
    cluster.apply(Fault::Slow { nodes: nodes(), slowness });
    caller.write_all(b"BLPOP q 0\r\n").unwrap();
    sleep(Duration::from_millis(500));
    // It still reads whatever the node has written.
    caller.shutdown(Shutdown::Write).unwrap();
    sleep(Duration::from_millis(500));
    cluster.apply(Fault::Pause { nodes: nodes() });
    change(&cluster, &["remove", FAR]);
    cluster.apply(Fault::Resume { nodes: nodes() });
    cluster.apply(Fault::Heal);
    let is_served = std::io::read_to_string(caller).unwrap().contains("first");
    eventually("the job is with its caller or in its list", || {
        (jobs(&cluster, "q") == if is_served { "[]" } else { r#"["first"]"# }).then_some(())
    });
}

#[test]
fn a_key_gets_no_other_type_while_a_node_that_has_taken_from_it_is_paused() {
    let cluster = start();
    push(&cluster, "q", "a");
    let mut worker = cluster.client(FAR);
    eventually("the far node has taken the element", || {
        say(&mut worker, &["BATCH t 1", "BLPOP q 0"])[1].contains("\"a\"").then_some(())
    });
    cluster.apply(Fault::Pause { nodes: vec![FAR.into()] });
    let refusal = cluster.client(LEADER).call(&["SADD", "q", "member"]).unwrap();
    assert!(is_unsettled(&refusal), "{refusal}");
    cluster.apply(Fault::Resume { nodes: vec![FAR.into()] });
    cluster.insist(LEADER, &["SADD", "q", "member"]);
}

#[test]
fn a_waiter_whose_node_reaches_only_the_leader_holds_up_no_other() {
    let cluster = TestCluster::with(|it| it.set("leader_regions", "us-east").set("once_ttl_s", 4));
    wait_until_us_east_leads(&cluster);
    let _older = block(&cluster, FAR, "q", "ONCE t BLPOP q 0");
    let mut younger = block(&cluster, WEST, "q", "BLPOP q 0");
    ["us-west", "asia", "sa"].iter().for_each(|to| cluster.apply(Fault::cut_link("eu", to)));
    // Its node must then read its token before it accepts an offer, and cannot.
    sleep(Duration::from_secs(6));
    push(&cluster, "q", "a");
    push(&cluster, "q", "b");
    assert!(answer(&mut younger).starts_with(r#"["q", "#));
}

#[test]
fn a_giveup_saves_its_element_from_a_write_that_is_held_at_the_same_node() {
    let (cluster, mut round) = (start(), 0);
    // The second node has not popped, so no inquiry goes to it.
    for node in [FAR, WEST] {
        // It must come within 2 s of the pop, which a crowded machine may not allow each time.
        eventually("a GIVEUP has saved its element", || {
            round += 1;
            let key = &format!("q{round}");
            push(&cluster, key, key);
            let (header, pop) = (format!("BATCH t{round} 1"), format!("BLPOP {key} 0"));
            let popped = say(&mut cluster.client(FAR), &[&header, &pop]).remove(1);
            let mut rival = cluster.client(node);
            send(&mut rival, &[&format!("SET {key} closed NX")]);
            sleep(Duration::from_millis(200));
            cluster.insist(node, &["GIVEUP", &format!("t{round}"), "BLPOP", key, "0"]);
            rival.receive().unwrap();
            (popped.contains(key) && jobs(&cluster, key) == format!("[{key:?}]")).then_some(())
        });
    }
}

#[test]
fn a_write_that_waits_for_a_dead_borrower_does_not_shut_its_key_until_its_deadline() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("leader_regions", "us-east").set("request_timeout_ms", 300_000)
    });
    wait_until_us_east_leads(&cluster);
    push(&cluster, "q", "a");
    eventually("the far node has taken the element", || {
        say(&mut cluster.client(FAR), &["BATCH t 1", "BLPOP q 0"])[1]
            .contains("\"a\"")
            .then_some(())
    });
    cluster.apply(Fault::Kill { nodes: vec![FAR.into()] });
    let mut rival = cluster.client(WEST);
    rival.set_timeout(Duration::from_secs(90)).unwrap();
    let refusal = rival.call(&["SET", "q", "closed", "NX"]).unwrap();
    assert!(is_unsettled(&refusal), "{refusal}");
    cluster.insist(WEST, &["DEL", "q"]);
    cluster.insist(WEST, &["SET", "q", "closed", "NX"]);
}
