//! Blocking pops.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, info_number, is_unsettled};
use crate::lost_waiters::{self, FAR, LEADER};
use crate::transactions::say;

/// No command shows that a waiter has reached its leader. So this lets some round trips pass.
pub fn let_news_spread(cluster: &TestCluster, node: &str, key: &str) {
    for _ in 0..10 {
        cluster.insist(node, &["EXISTS", key]);
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn wait_for_blocked(cluster: &TestCluster, node: &str, count: u64) {
    eventually(&format!("{count} clients are blocked at {node}"), || {
        (info_number(&mut cluster.client(node), "clients", "blocked_clients") == count)
            .then_some(())
    });
}

/// `key` is one that the command waits for.
pub fn block(cluster: &TestCluster, node: &str, key: &str, command: &str) -> Client {
    let mut client = cluster.client(node);
    let before = info_number(&mut client, "clients", "blocked_clients");
    client.send(&Vec::from_iter(command.split(' ')));
    client.flush().unwrap();
    wait_for_blocked(cluster, node, before + 1);
    let_news_spread(cluster, node, key);
    client
}

pub fn answer(client: &mut Client) -> String {
    client.receive().unwrap().to_string()
}

#[test]
fn waiters_in_all_regions_are_served_in_turn() {
    let cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    let mut waiters = [2, 0, 1, 2].map(|node| block(&cluster, &names[node], "q", "BLPOP q 0"));
    cluster.insist(&names[1], &["ONCE", "jobs", "RPUSH", "q", "a", "b", "c", "d", "e"]);
    let expected = ["a", "b", "c", "d"].map(|job| format!(r#"["q", "{job}"]"#));
    assert_eq!(waiters.each_mut().map(answer), expected);
    assert_eq!(cluster.insist(&names[0], &["LRANGE", "q", "0", "-1"]).to_string(), r#"["e"]"#);
}

// With the harness's four shards, a, b, c and d are each in another.
#[test]
fn every_kind_of_pop_waits_across_shards() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let other = &mut cluster.client(node);
    for (pop, push, expected) in [
        ("BRPOP a b c 0", "RPUSH b x y", r#"["b", "y"]"#),
        ("BLMPOP 0 2 a b LEFT COUNT 5", "RPUSH b x y", r#"["b", ["x", "y"]]"#),
        ("BZPOPMAX a b 0", "ZADD b 1 x 2 y", r#"["b", "y", "2"]"#),
        ("BZMPOP 0 2 a b MIN", "ZADD b 1 x 2 y", r#"["b", [["x", "1"]]]"#),
        ("BLMOVE b d LEFT LEFT 0", "LMOVE full b LEFT LEFT", r#""f""#),
        ("BRPOPLPUSH b d 0", "RENAME full b", r#""f""#),
        ("BLPOP b 0", "EVAL redis.call('RPUSH',KEYS[1],'s') 1 b", r#"["b", "s"]"#),
    ] {
        say(other, &["DEL a b c d full", "RPUSH full f"]);
        let mut waiter = block(&cluster, node, "b", pop);
        // Neither another type nor an element that is gone again ends the wait.
        say(other, &["SET b text", "DEL b", "MULTI", "RPUSH b gone", "DEL b", "EXEC"]);
        say(other, &[push]);
        assert_eq!(answer(&mut waiter), expected, "{pop}");
        wait_for_blocked(&cluster, node, 0);
    }
}

#[test]
fn a_wait_that_has_ended_takes_nothing() {
    let cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    let (here, there) = (&names[2], &names[0]);
    assert_eq!(cluster.insist(here, &["ONCE", "brief", "BLPOP", "q", "0.5"]), Value::Nil);
    wait_for_blocked(&cluster, here, 0);
    let gone = block(&cluster, here, "q", "BLPOP q 0");
    let mut stopped = block(&cluster, &names[1], "q", "BLPOP q 0");
    cluster.apply(Fault::Term { nodes: vec![names[1].clone()] });
    assert!(is_unsettled(&stopped.receive().unwrap()));
    // The push is on its way before the leader can hear that the caller has gone.
    let mut pusher = cluster.client(there);
    drop(gone);
    let push = ["ONCE", "jobs", "RPUSH", "q", "a", "b"];
    pusher.call(&push).unwrap();
    cluster.insist(there, &push);
    wait_for_blocked(&cluster, here, 0);
    assert_eq!(cluster.insist(there, &["ONCE", "brief", "BLPOP", "q", "0.5"]), Value::Nil);
    assert_eq!(cluster.insist(there, &["LRANGE", "q", "0", "-1"]).to_string(), r#"["a", "b"]"#);
}

#[test]
fn a_repeat_of_a_wait_that_has_ended_keeps_no_other_waiter_asleep() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let pop = ["ONCE", "brief", "BLPOP", "q", "3"];
    assert_eq!(cluster.insist(node, &pop), Value::Nil);
    let mut repeater = cluster.client(node);
    repeater.send(&pop);
    repeater.flush().unwrap();
    let_news_spread(&cluster, node, "q");
    let mut waiter = cluster.client(node);
    waiter.send(&["BLPOP", "q", "0"]);
    waiter.flush().unwrap();
    let_news_spread(&cluster, node, "q");
    cluster.insist(node, &["ONCE", "jobs", "RPUSH", "q", "a"]);
    assert_eq!(answer(&mut waiter), r#"["q", "a"]"#);
    assert_eq!(repeater.receive().unwrap(), Value::Nil);
}

#[test]
fn each_element_goes_to_one_caller_while_leaders_die() {
    const JOBS: i64 = 60;
    let cluster = &TestCluster::on("three-regions");
    let (names, is_done) = (&cluster.names(), &AtomicBool::new(false));
    let anywhere = |first: usize, command: &[&str]| {
        let mut nodes = names.iter().cycle().skip(first);
        eventually("some node answers", || {
            let reply = cluster.connect(nodes.next()?).ok()?.call(command).ok();
            reply.filter(|reply| !is_unsettled(reply))
        })
    };
    let work = |worker: usize| {
        let mut jobs = Vec::new();
        for turn in (0..).take_while(|_| !is_done.load(Relaxed)) {
            let token = format!("{worker}-{turn}");
            let keys: &[&str] = if worker == 0 { &["b", "a"] } else { &["a"] };
            let pop = [&["ONCE", &token, "BLPOP"], keys, &["4"]].concat();
            if let Value::Array(popped) = anywhere(worker, &pop) {
                assert_eq!(anywhere(worker + 1, &pop), Value::Array(popped.clone()));
                jobs.push(popped[1].int().unwrap());
            }
        }
        jobs
    };
    let mut jobs: Vec<i64> = thread::scope(|scope| {
        let workers = Vec::from_iter((0..6).map(|worker| scope.spawn(move || work(worker))));
        let pusher = scope.spawn(|| {
            for job in 0..JOBS {
                let job_text = job.to_string();
                anywhere(0, &["ONCE", &job_text, "RPUSH", "a", &job_text]);
                if job % 25 == 10 {
                    cluster.wait_until("all are back", |status| status.is_whole());
                    let nodes = vec![cluster.leaders().remove(0)];
                    cluster.apply(Fault::Kill { nodes: nodes.clone() });
                    cluster.apply(Fault::Start { nodes, env: Vec::new() });
                }
            }
            eventually("the queue is empty", || {
                anywhere(0, &["LLEN", "a"]).int().filter(|&n| n == 0)
            });
        });
        let pushed = pusher.join();
        is_done.store(true, Relaxed);
        pushed.unwrap();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    jobs.sort();
    assert_eq!(jobs, Vec::from_iter(0..JOBS));
}

#[test]
fn a_waiter_outlives_its_leader() {
    let cluster = TestCluster::with(|options| options.set("leader_regions", "us-east"));
    cluster.wait_until("us-east leads all", |status| {
        status.is_whole() && status.leaders().iter().all(|node| node.name == "us-east-1")
    });
    let mut waiter = block(&cluster, "eu-1", "q", "BLPOP q 0");
    cluster.apply(Fault::Kill { nodes: vec!["us-east-1".into()] });
    cluster.insist("asia-1", &["ONCE", "job", "RPUSH", "q", "a"]);
    assert_eq!(answer(&mut waiter), r#"["q", "a"]"#);
}

#[test]
fn a_waiter_is_served_before_the_command_behind_the_push() {
    const LONG_DELETION: &str = "EVAL for\ti=1,1e5\tdo\tend;redis.call('DEL',KEYS[1]) 1 q";
    let cluster = lost_waiters::start();
    for producer in [LEADER, FAR] {
        for rival in ["LTRIM q 1 0", LONG_DELETION, "DEL q", "LPOP q", "BLPOP q 0.01"] {
            let mut waiter = block(&cluster, FAR, "q", "BLPOP q 20");
            say(&mut cluster.client(producer), &["RPUSH q job", rival]);
            assert_eq!(answer(&mut waiter), r#"["q", "job"]"#, "{rival} at {producer}");
        }
    }
}

/// Runs `work` beside reads of an idle key from afar, and also gives the longest that one took.
fn with_slowest_read<T: Send>(
    cluster: &TestCluster,
    work: impl FnOnce() -> T + Send,
) -> (T, Duration) {
    let (mut reader, mut slowest) = (cluster.client(FAR), Duration::ZERO);
    thread::scope(|scope| {
        let (mut last, work) = (Instant::now(), scope.spawn(work));
        loop {
            let is_last = work.is_finished();
            reader.call(&["EXISTS", "{q}idle"]).unwrap();
            slowest = slowest.max(std::mem::replace(&mut last, Instant::now()).elapsed());
            if is_last {
                return (work.join().unwrap(), slowest);
            }
        }
    })
}

/// Each waiter is a node, a pop and its expected reply. `race` gets a connection to the leader's
/// node, and a fresh token. A waiter whose node is silent for 1.5 s is rightly passed over. So a
/// race is void if it took that long while the machine held up even the reads of an idle key.
#[track_caller]
fn assert_served<const N: usize>(
    cluster: &TestCluster,
    waiters: [(&str, &str, &str); N],
    race: impl Fn(&mut Client, u64) + Sync,
) {
    let expected = waiters.map(|(.., reply)| reply);
    for tries_left in (0..5).rev() {
        cluster.insist(LEADER, &["DEL", "q", "a", "b", "{q}a", "{q}b"]);
        let mut clients = waiters.map(|(node, pop, _)| block(cluster, node, "q", pop));
        let (took, slowest_read) = with_slowest_read(cluster, || {
            let began = Instant::now();
            race(&mut cluster.client(LEADER), crate::common::seeded::fresh_token());
            began.elapsed()
        });
        let is_void = took.as_millis() >= 1500 && slowest_read.as_millis() >= 500;
        let replies = clients.each_mut().map(answer);
        if replies == expected || !is_void || tries_left == 0 {
            return assert_eq!(replies, expected, "{waiters:?} after {took:?}");
        }
    }
}

fn wait_until_gone(client: &mut Client, key: &str) {
    eventually("the key has gone", || {
        client.call(&["EXISTS", key]).unwrap().int().filter(|&it| it == 0)
    });
}

const FAR_WAITER: (&str, &str, &str) = (FAR, "BLPOP q 20", r#"["q", "job"]"#);

#[test]
fn a_waiter_is_served_before_a_command_across_shards() {
    let cluster = lost_waiters::start();
    for rival in ["DEL q a b c", "DEL a b c q", "LMOVE q a LEFT LEFT", "BLPOP b c d q 0.01"] {
        assert_served(&cluster, [FAR_WAITER], |client, _| _ = say(client, &["RPUSH q job", rival]));
    }
}

#[test]
fn a_waiter_is_served_before_its_element_expires() {
    let cluster = lost_waiters::start();
    for pop in ["BLPOP q 20", "BLPOP a b c q 20", "BLPOP q a b c 20"] {
        assert_served(&cluster, [(FAR, pop, FAR_WAITER.2)], |client, _| {
            say(client, &["MULTI", "RPUSH q job rest", "PEXPIRE q 1", "EXEC"]);
            wait_until_gone(client, "q");
        });
    }
}

#[test]
fn a_near_waiter_for_two_keys_does_not_overtake_an_older_one() {
    let cluster = lost_waiters::start();
    for [first, second] in [["{q}a", "{q}b"], ["a", "b"]] {
        let pops = [format!("BLPOP {first} 20"), format!("BLPOP {first} {second} 20")];
        let replies = [first, second].map(|key| format!(r#"[{key:?}, "job"]"#));
        let waiters = [(FAR, &*pops[0], &*replies[0]), (LEADER, &*pops[1], &*replies[1])];
        for pushed in [[first, second], [second, first]] {
            let [one, other] = pushed.map(|key| format!("RPUSH {key} job"));
            assert_served(&cluster, waiters, |client, _| {
                say(client, &["MULTI", &one, &other, "EXEC"]);
                wait_until_gone(client, first);
            });
        }
    }
}

#[test]
fn waiters_for_two_keys_are_served_before_a_deletion() {
    let waiters = [r#"["{q}a", "job"]"#, r#"["{q}b", "job"]"#]
        .map(|reply| (FAR, "BLPOP {q}a {q}b 20", reply));
    assert_served(&lost_waiters::start(), waiters, |client, _| {
        say(client, &["RPUSH {q}a job", "RPUSH {q}b job", "DEL {q}b"]);
    });
}

#[test]
fn a_waiter_is_served_between_the_commands_of_a_batch() {
    let cluster = lost_waiters::start();
    for rival in ["LTRIM q -1 -1", "DEL q a b c"] {
        assert_served(&cluster, [FAR_WAITER], |client, token| {
            say(client, &[&format!("BATCH {token} 3"), "RPUSH q job next", rival, "DEL q"]);
        });
    }
}

#[test]
fn a_waiter_is_served_before_a_block_that_replaces_its_element() {
    let cluster = lost_waiters::start();
    let mut waiter = block(&cluster, FAR, "q", "BLPOP q 0");
    let _next = block(&cluster, FAR, "q", "BLPOP q 0");
    let capped = ["RPUSH q first", "MULTI", "RPUSH q second", "LTRIM q -1 -1", "EXEC"];
    say(&mut cluster.client(LEADER), &capped);
    assert_eq!(answer(&mut waiter), r#"["q", "first"]"#);
}

#[test]
fn a_waiter_takes_from_no_key_while_an_earlier_one_has_an_element() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let producer = &mut cluster.client(node);
    // Which of the two offers comes first is a matter of chance.
    for [first, second] in [["{q}a", "{q}b"], ["a", "b"], ["b", "a"]].repeat(5) {
        let mut waiter = block(&cluster, node, second, &format!("BLPOP {first} {second} 0"));
        let [urgent, other] = [first, second].map(|key| format!("RPUSH {key} job"));
        say(producer, &["MULTI", &urgent, &other, "EXEC"]);
        assert_eq!(answer(&mut waiter), format!(r#"[{first:?}, "job"]"#));
        assert_eq!(producer.call(&["DEL", first, second]).unwrap(), Value::Int(1));
    }
}

#[test]
fn an_element_that_a_waiter_passes_over_goes_to_the_next_waiter() {
    let cluster = lost_waiters::start();
    for [first, second] in [["{q}a", "{q}b"], ["a", "b"], ["b", "a"]].repeat(2) {
        let pops = [format!("BLPOP {first} {second} 0"), format!("BLPOP {second} 0")];
        let mut waiters = pops.map(|pop| block(&cluster, FAR, second, &pop));
        let [urgent, other] = [first, second].map(|key| format!("RPUSH {key} job"));
        say(&mut cluster.client(LEADER), &["MULTI", &urgent, &other, "EXEC"]);
        let expected = [first, second].map(|key| format!(r#"[{key:?}, "job"]"#));
        assert_eq!(waiters.each_mut().map(answer), expected);
    }
}

/// So many callers of `pop`, which waits for `q`, far from its leader.
fn crowd(cluster: &TestCluster, count: u64, pop: &[&str]) -> Vec<Client> {
    let waiters = Vec::from_iter((0..count).map(|_| {
        let mut waiter = cluster.client(FAR);
        waiter.send(pop);
        waiter.flush().unwrap();
        waiter
    }));
    wait_for_blocked(cluster, FAR, count);
    let_news_spread(cluster, FAR, "q");
    waiters
}

/// Whether `work` ends before a trickle of jobs for `q` has served nearly all its `waiters`.
fn ends_beside_a_trickle(
    cluster: &TestCluster,
    waiters: u64,
    work: impl FnOnce() + Send + 'static,
) -> bool {
    let mut producer = cluster.client(LEADER);
    let mut push = |count: u64| {
        producer.send(&["RPUSH", "q", "job"]);
        producer.flush().unwrap();
        thread::sleep(Duration::from_millis(25));
        // So the jobs slow down if the cluster does.
        if count >= 8 {
            producer.receive().unwrap();
        }
    };
    (0..8).for_each(&mut push);
    let work = thread::spawn(work);
    (8..waiters - 8).take_while(|_| !work.is_finished()).for_each(push);
    work.is_finished() && work.join().is_ok()
}

#[test]
fn a_pop_ends_although_its_key_always_has_an_element_on_offer() {
    const WAITERS: u64 = 300;
    let cluster = lost_waiters::start();
    let _waiters = crowd(&cluster, WAITERS, &["BLPOP", "q", "0"]);
    let mut late = cluster.client(LEADER);
    let pop = move || _ = late.call(&["BLPOP", "q", "0.1"]).unwrap();
    assert!(ends_beside_a_trickle(&cluster, WAITERS, pop), "it waits for all who are ahead of it");
}

#[test]
fn a_trickle_on_the_first_key_of_idle_waiters_does_not_starve_their_second() {
    const WAITERS: u64 = 300;
    let cluster = lost_waiters::start();
    let _waiters = crowd(&cluster, WAITERS, &["BLPOP", "q", "{q}:low", "0"]);
    let mut other = cluster.client(LEADER);
    let is_taken = ends_beside_a_trickle(&cluster, WAITERS, move || {
        other.call(&["RPUSH", "{q}:low", "job"]).unwrap();
        while other.call(&["LLEN", "{q}:low"]).is_ok_and(|it| it != Value::Int(0)) {}
    });
    assert!(is_taken, "the job stays although most waiters are idle");
}

/// Each race is run as soon as the new leader serves, while the old one still has the waiters.
#[test]
fn waiters_keep_their_turns_at_a_new_leader() {
    const LEADERS: [&str; 2] = ["us-east", "us-west"];
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("shards", 1).set("leader_regions", LEADERS.join(","))
    });
    cluster.wait_until("the leader is placed", |status| {
        status.is_whole() && status.leaders().iter().all(|node| node.name != FAR)
    });
    let old = cluster.leaders().remove(0);
    let new = &format!("{}-1", LEADERS[usize::from(old == LEADER)]);
    let mut waiters = [(FAR, "a"), (FAR, "b"), (new, "b")]
        .map(|(node, key)| block(&cluster, node, key, &format!("BLPOP {key} 0")));
    cluster.apply(Fault::Pause { nodes: vec![old] });
    cluster.insist(new, &["SET", "elected", "1"]);
    let race = ["RPUSH b job next", "RPUSH a job", "DEL a", "RPUSH a next"];
    say(&mut cluster.client(new), &race);
    let expected = [r#"["a", "job"]"#, r#"["b", "job"]"#, r#"["b", "next"]"#];
    assert_eq!(waiters.each_mut().map(answer), expected);
}
