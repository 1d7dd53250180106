//! What a restore leaves of a cluster's earlier life, and what users see meanwhile.

use std::process::Stdio;
use std::time::Duration;

use onetrip_lab::cluster::id_to_confirm;
use onetrip_lab::process::spawn_tied;
use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};

use crate::backup::{pipeline, words};
use crate::backup_folders::Running;
use crate::deployment::{Deployment, FIRST_NODES, fails, run_with_input, succeeds};
use crate::harness::{TestCluster, eventually, is_unsettled, outcome};
use crate::membership::{get, try_get};

fn three_regions(change: impl FnOnce(UpOptions) -> UpOptions) -> TestCluster {
    TestCluster::with(|options| {
        change(UpOptions { topology: Some("three-regions".into()), ..options })
    })
}

fn run(cluster: &TestCluster, line: &str) -> Result<String, String> {
    outcome(&mut cluster.tool(&cluster.names(), &Vec::from_iter(line.split(' '))))
}

fn call(cluster: &TestCluster, line: &str) -> Value {
    cluster.insist(&cluster.names()[0], &Vec::from_iter(line.split(' ')))
}

fn is_ready(response: &str) -> bool {
    response.contains("200 OK")
}

/// Users, load balancers and the operator are all told that the cluster does not serve.
fn assert_closed(cluster: &TestCluster) {
    for node in cluster.names() {
        eventually("the node says that it is restoring", || {
            let reply = cluster.connect(&node).ok()?.call(&["GET", "{ana}:gold"]).ok()?;
            assert!(is_unsettled(&reply), "{node} answered {reply}");
            let readiness = get(cluster, &node, "/readyz");
            (reply.to_string().contains("restore") && readiness.contains("restore")).then_some(())
        });
        assert!(!is_ready(&get(cluster, &node, "/readyz")));
    }
    assert!(run(cluster, "status").unwrap().contains("NOT READY"));
    assert!(run(cluster, "status --wait 0").unwrap_err().contains("restore"));
}

/// `roll_back` must restore the file `backup`.
fn assert_only_the_backup_is_left(cluster: &TestCluster, roll_back: impl FnOnce()) {
    let node = &cluster.names()[0];
    assert_eq!(call(cluster, "ONCE gift INCRBY {ana}:gold 100").int(), Some(100));
    assert!(call(cluster, "ONCE pair MSET {ana}:friend bo {bo}:friend ana").is_ok());
    assert_eq!(call(cluster, "ONCE arm HSET {ana}:items sword 1").int(), Some(1));
    let watch = |key| {
        eventually("the key is watched", || {
            let mut client = cluster.client(node);
            client.call(&["WATCH", key]).unwrap().is_ok().then_some(client)
        })
    };
    let mut watchers = vec![watch("{ana}:gold"), watch("{ana}:absent")];
    run(cluster, "backup --to backup").unwrap();

    assert_eq!(call(cluster, "ONCE paid INCRBY {ana}:gold 500").int(), Some(600));
    assert!(call(cluster, "ONCE split MSET {ana}:friend no {bo}:friend no").is_ok());
    for batch in 0..10 {
        let fields: String = (0..2_000).map(|field| format!(" {batch}-{field} 1")).collect();
        let loot = call(cluster, &format!("ONCE loot{batch} HSET {{ana}}:items{fields}"));
        assert_eq!(loot.int(), Some(2_000));
    }
    let tokens = (0..2_000).map(|n| words(&format!("ONCE t{n} SET later{n} 1 EX 9000")));
    pipeline(cluster, node, tokens);
    watchers.push(watch("{bo}:absent"));
    let sha = crate::feed::text(&cluster.insist(node, &["SCRIPT", "LOAD", "return 7"]));
    roll_back();

    for node in cluster.names() {
        let readiness = get(cluster, &node, "/readyz");
        assert!(is_ready(&readiness), "{readiness}");
    }
    assert_eq!(call(cluster, "DBSIZE").int(), Some(4));
    assert_eq!(call(cluster, "HLEN {ana}:items").int(), Some(1));
    for mut watcher in watchers {
        let block = ["MULTI", "PING", "EXEC"].map(|word| watcher.call(&[word]).unwrap());
        assert_eq!(block[2], Value::Nil, "a WATCH has outlived the restore");
    }
    assert_eq!(call(cluster, "ONCE gift INCRBY {ana}:gold 100").int(), Some(100));
    assert_eq!(call(cluster, "ONCE paid INCRBY {ana}:gold 500").int(), Some(600));
    assert_eq!(call(cluster, "GET {ana}:gold").bytes(), Some(&b"600"[..]));
    assert!(call(cluster, "ONCE split MSET {ana}:friend no {bo}:friend no").is_ok());
    assert!(call(cluster, "ONCE pair MSET {ana}:friend bo {bo}:friend ana").is_ok());
    assert_eq!(call(cluster, "GET {bo}:friend").bytes(), Some(&b"no"[..]));

    // A restart finds the tokens in the store alone.
    cluster.assert_settles();
    cluster.apply(Fault::kill(cluster.names()));
    cluster.apply(Fault::start(cluster.names()));
    for n in [0, 1_000, 1_999] {
        assert_eq!(call(cluster, &format!("ONCE t{n} INCR later{n}")).int(), Some(1));
    }
    assert_eq!(call(cluster, "ONCE gift INCRBY {ana}:gold 100").int(), Some(100));
    assert_eq!(call(cluster, &format!("EVALSHA {sha} 0")).int(), Some(7));
    cluster.assert_settles();
}

#[test]
fn a_restore_leaves_erased_players_out() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("request_timeout_ms", 2000)
    });
    let kept = [
        "SET {ana2}:gold 1",
        "HSET {bo}:profile friend ana",
        "SET guest:8 1",
        "SET ana 1",
        "SET {guest:7}:bank 1",
    ];
    let erased =
        ["SET {ana}:gold 1 EX 999", "HSET x{ana} email a", "ZADD {ana}z 1 a", "SET guest:7 1"];
    for line in kept.into_iter().chain(erased) {
        assert!(!call(&cluster, line).is_error(""), "{line}");
    }
    run(&cluster, "backup --to backup").unwrap();
    let list = |text: &str| std::fs::write(cluster.dir().join("erased"), text).unwrap();
    list("{bo}\n{ana}:gold\n");
    let refusal = run(&cluster, "restore --from backup --replace --leave-out erased").unwrap_err();
    assert!(refusal.contains("line 2"), "{refusal}");
    list("\u{feff}{ana}\r\n\r\nguest:7\r\n");
    run(&cluster, "restore --from backup --replace --leave-out erased").unwrap();
    run(&cluster, "restore --from backup --match *:gold --leave-out erased").unwrap();
    let key_of = |line: &str| line.split(' ').nth(1).unwrap().to_owned();
    let count = |lines: &[&str]| Vec::from_iter(lines.iter().map(|it| key_of(it))).join(" ");
    assert_eq!(call(&cluster, &format!("EXISTS {}", count(&kept))).int(), Some(5));
    assert_eq!(call(&cluster, &format!("EXISTS {}", count(&erased))).int(), Some(0));
    assert_eq!(call(&cluster, "DBSIZE").int(), Some(5));
    assert_eq!(call(&cluster, "ONCE t HSET x{ana} name b").int(), Some(1));
    assert_eq!(call(&cluster, "HLEN x{ana}").int(), Some(1));
}

#[test]
fn a_restore_after_flushall_leaves_only_what_the_backup_holds() {
    let cluster = three_regions(|options| options);
    assert_only_the_backup_is_left(&cluster, || {
        assert!(call(&cluster, "FLUSHALL").is_ok());
        run(&cluster, "restore --from backup").unwrap();
    });
}

#[test]
fn a_restore_in_place_of_the_data_keeps_users_out_even_if_it_breaks_off() {
    let cluster = three_regions(|options| options);
    let names = cluster.names();
    assert_only_the_backup_is_left(&cluster, || {
        assert!(run(&cluster, "restore --from backup").unwrap_err().contains("--replace"));
        let mut command = cluster.tool(&names, &["restore", "--from", "backup", "--replace"]);
        command.stderr(Stdio::null());
        let mut tool = spawn_tied(command).unwrap();
        eventually("the gate is shut", || {
            let reply = cluster.client(&names[1]).call(&["GET", "{ana}:gold"]).unwrap();
            assert!(is_unsettled(&reply) || reply.bytes() == Some(b"600"), "it answered {reply}");
            reply.to_string().contains("restore").then_some(())
        });
        tool.kill().unwrap();
        tool.wait().unwrap();
        // The first node has the connections that watch keys.
        cluster.apply(Fault::kill(&names[1..]));
        cluster.apply(Fault::start(&names[1..]));
        assert_closed(&cluster);
        run(&cluster, "restore --from backup").unwrap();
    });
}

#[test]
fn a_cluster_that_a_restore_creates_is_never_ready_without_its_data() {
    let old = TestCluster::on("single-node");
    assert!(call(&old, "SET {ana}:gold 100").is_ok());
    run(&old, "backup --to backup").unwrap();
    let restore = format!("restore --from {}", old.dir().join("backup").display());

    let mut new = Deployment::init();
    FIRST_NODES.iter().for_each(|name| new.serve(name));
    let probes = FIRST_NODES.map(|name| new.address(name, 8001));
    let readiness =
        || probes.each_ref().map(|address| try_get(address, "/readyz").unwrap_or_default());
    eventually("the nodes run", || readiness().iter().all(|it| it.contains("empty")).then_some(()));
    std::thread::scope(|scope| {
        let tool = scope.spawn(|| succeeds(new.create("b-1", &restore)));
        while !tool.is_finished() && !readiness().iter().any(|it| is_ready(it)) {}
        // A backup is refused while a gate is shut, and one that is not shows what users find.
        let taken = new.tool("b-1", "backup --to seen");
        if taken.status.success() {
            assert!(succeeds(new.offline("restore --from seen --check", b"")).contains(" 1 keys"));
        } else {
            fails(taken, "only a part");
        }
    });
    // Nothing promises that at once: a follower may lag, and a starved node calls itself stalled.
    eventually("all are ready", || readiness().iter().all(|it| is_ready(it)).then_some(()));
    new.wait_until_whole();
}

#[test]
fn a_backup_on_a_pipe_is_refused_before_the_data_is_deleted() {
    let cluster = TestCluster::on("single-node");
    assert!(call(&cluster, "SET {ana}:gold 100").is_ok());
    run(&cluster, "backup --to backup").unwrap();
    let backup = std::fs::read(cluster.dir().join("backup")).unwrap();
    let restore = |option| {
        let args = ["restore", "--from", "/dev/stdin", option];
        run_with_input(cluster.tool(&cluster.names(), &args), &backup)
    };
    succeeds(restore("--check"));
    fails(restore("--replace"), "save it in a file");
    assert_eq!(call(&cluster, "GET {ana}:gold").bytes(), Some(&b"100"[..]));
}

/// The request that creates the cluster is the tool's last, as if it had died just then.
#[test]
fn a_cluster_that_was_created_for_a_restore_waits_for_it_through_restarts() {
    let cluster = three_regions(|options| options);
    let names = cluster.names();
    assert!(call(&cluster, "SET {ana}:gold 100").is_ok());
    run(&cluster, "backup --to backup").unwrap();
    cluster.apply(Fault::wipe(&names));
    // One file keeps the lab from creating the cluster itself.
    std::fs::create_dir(cluster.node(&names[0]).data.join("lost+found")).unwrap();
    cluster.apply(Fault::start(&names));
    eventually("the cluster exists", || {
        let ask = |more: &[&str]| {
            let words = [&["ONETRIP", "BOOTSTRAP", "RESTORE"], more].concat();
            cluster.connect(&names[1]).ok()?.call(&words).ok()
        };
        let reply = ask(&[])?;
        let confirmed = id_to_confirm(&reply.to_string()).and_then(|id| ask(&["CONFIRM", id]));
        confirmed.unwrap_or(reply).is_ok().then_some(())
    });
    assert_closed(&cluster);
    assert!(run(&cluster, "bootstrap --wait 1").unwrap_err().contains("restore"));
    cluster.apply(Fault::kill(&names));
    cluster.apply(Fault::start(&names));
    assert_closed(&cluster);

    run(&cluster, "restore --from backup").unwrap();
    assert_eq!(call(&cluster, "GET {ana}:gold").bytes(), Some(&b"100"[..]));
    cluster.assert_settles();
}

#[test]
fn a_send_from_before_a_restore_does_not_run_after_it() {
    let cluster = TestCluster::start();
    let others = ["us-east-1", "us-west-1", "eu-1"];
    let run = |args: &[&str]| outcome(&mut cluster.tool(&others, args)).unwrap();
    assert_eq!(call(&cluster, "ONCE gift INCRBY gold 100").int(), Some(100));
    run(&["backup", "--to", "backup"]);
    let pay = ["ONCE", "paid", "INCRBY", "gold", "500"];
    let mut held_up = cluster.client("sa-1");
    cluster.apply(Fault::cut(["sa"], false));
    held_up.send(&pay);
    held_up.flush().unwrap();
    assert_eq!(cluster.insist("eu-1", &pay).int(), Some(600));

    run(&["restore", "--from", "backup", "--replace"]);
    cluster.apply(Fault::Heal);
    held_up.set_timeout(Duration::from_secs(60)).unwrap();
    assert!(is_unsettled(&held_up.receive().unwrap()));
    cluster.assert_settles();
    assert_eq!(call(&cluster, "GET gold").bytes(), Some(&b"100"[..]));
}

#[test]
fn a_node_without_shards_is_not_ready_during_a_restore() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        nodes_per_region: Some(2),
        ..options.set("shards", 1)
    });
    outcome(&mut cluster.tool(&cluster.names(), &["backup", "--to", "backup"])).unwrap();
    let mut restore = Running::start(&cluster, "restore --from backup --replace");
    restore.wait_until_it_says("yet to time out");
    restore.kill();
    for node in cluster.names() {
        eventually("the node is not ready", || {
            (!is_ready(&get(&cluster, &node, "/readyz"))).then_some(())
        });
    }
}

#[test]
fn a_restore_by_the_program_of_0_4_is_refused_at_its_first_request() {
    const PREPARE: &str = "\x04";
    let cluster = TestCluster::on("single-node");
    let reply = cluster.insist(&cluster.names()[0], &["ONETRIP", "BACKUP", PREPARE]);
    assert!(reply.is_error("ERR this program is older"), "{reply}");
}
