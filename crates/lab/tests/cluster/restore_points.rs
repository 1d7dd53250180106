//! `backup --follow`, and restoring to a time or only some keys.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, UpOptions};

use crate::backup::{assert_whole, during_trades, pipeline, words};
use crate::backup_folders::Running;
use crate::harness::{TestCluster, eventually, outcome};

/// It is killed if a test fails.
pub struct Follower(Child);

impl Follower {
    /// Returns once it has added a point.
    pub fn start(cluster: &TestCluster) -> Follower {
        let log = cluster.dir().join("follower.log");
        let before = files(cluster, "points").len();
        let mut command = cluster.tool(&cluster.names(), &["backup", "--to", "game/", "--follow"]);
        command.stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap());
        let follower = Follower(command.spawn().unwrap());
        eventually("it follows", || {
            let follows = fs::read_to_string(&log).unwrap().contains("until SIGINT");
            (follows && files(cluster, "points").len() > before).then_some(())
        });
        follower
    }

    pub fn stop(mut self) {
        onetrip_lab::process::signal(&mut self.0, libc::SIGTERM);
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The points or the parts that follow the backup, in order.
pub fn files(cluster: &TestCluster, kind: &str) -> Vec<PathBuf> {
    let list = |path: PathBuf| path.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let found = list(cluster.dir().join("game/changes")).flat_map(|base| list(base.join(kind)));
    let mut found = Vec::from_iter(found.filter(|path| !path.to_string_lossy().contains('#')));
    found.sort();
    found
}

fn now() -> String {
    let mut date = std::process::Command::new("date");
    outcome(date.args(["--utc", "+%FT%T.%3NZ"])).unwrap().trim().into()
}

fn restore(source: &TestCluster, into: &TestCluster, more: &[&str]) -> Result<String, String> {
    let from = source.dir().join("game");
    outcome(into.tool(&into.names(), &["restore", "--from", from.to_str().unwrap()]).args(more))
}

pub fn run(cluster: &TestCluster, commands: &[&str]) -> Vec<String> {
    let replies = pipeline(cluster, &cluster.names()[0], commands.iter().map(|it| words(it)));
    replies.iter().map(Value::to_string).collect()
}

#[test]
fn each_point_is_one_moment_though_trades_are_under_way() {
    let cluster =
        TestCluster::with(|options| options.set("shards", 8).set("leader_regions", "us-east,asia"));
    let moments = during_trades(&cluster, &cluster.names(), |counted| {
        let take = |_| {
            let (follower, counted_before) = (Follower::start(&cluster), counted.load(SeqCst));
            follower.stop();
            (now().into(), counted_before)
        };
        (0..3).map(take).collect()
    });
    for (until, counted_before) in moments {
        let restored = TestCluster::on("single-node");
        restore(&cluster, &restored, &["--until", until.to_str().unwrap()]).unwrap();
        assert_whole(&restored, counted_before);
    }
}

#[test]
fn a_bad_deploy_is_undone_from_a_follower_that_outlived_its_node() {
    let cluster = TestCluster::on("three-regions");
    let nodes = cluster.names();
    run(&cluster, &["SET kept 1", "SET dropped 1", "HSET items sword 1"]);
    let follower = Follower::start(&cluster);
    run(&cluster, &["DEL dropped", "HSET items shield 1", "ONCE early INCR gold"]);
    cluster.apply(Fault::kill(&nodes[..1]));
    // The next point may have been marked before those writes.
    let points = files(&cluster, "points").len();
    eventually("more points come", || (files(&cluster, "points").len() > points + 1).then_some(()));
    let good = now();
    cluster.insist(&nodes[1], &["ONCE", "late", "INCR", "gold"]);
    cluster.insist(&nodes[1], &["DEL", "items"]);
    follower.stop();

    let state = ["MGET kept dropped gold", "HLEN items", "ONCE early INCR gold", "GET gold"];
    let restored = TestCluster::on("single-node");
    restore(&cluster, &restored, &["--until", &good]).unwrap();
    assert_eq!(run(&restored, &state), [r#"["1", (nil), "1"]"#, "2", "1", r#""1""#]);
    assert_eq!(run(&restored, &["ONCE late INCRBY gold 5"]), ["6"], "a later token was kept");
    let restored = TestCluster::on("single-node");
    restore(&cluster, &restored, &[]).unwrap();
    assert_eq!(run(&restored, &state), [r#"["1", (nil), "2"]"#, "0", "1", r#""2""#]);
}

#[test]
fn following_outlasts_a_rolling_restart() {
    let cluster = TestCluster::on("three-regions");
    let follower = Follower::start(&cluster);
    for node in cluster.names() {
        cluster.insist(&node, &["ONCE", &node, "INCR", "gold"]);
        cluster.apply(Fault::kill([&node]));
        cluster.apply(Fault::start([&node]));
        cluster.wait_until("the node is back", |status| status.is_whole());
    }
    // The next point may have been marked before the last write.
    let points = files(&cluster, "points").len();
    eventually("more points come", || (files(&cluster, "points").len() > points + 1).then_some(()));
    follower.stop();
    let restored = TestCluster::on("single-node");
    restore(&cluster, &restored, &[]).unwrap();
    assert_eq!(run(&restored, &["GET gold"]), [r#""3""#]);
}

#[test]
fn a_point_in_the_middle_of_a_flush_has_only_the_keys_written_since() {
    let cluster = TestCluster::on("single-node");
    let fill = |batch| (0..2_000).map(|at| format!(" {{t{batch}}}{at} 1")).collect::<String>();
    let fills = Vec::from_iter((0..50).map(|batch| format!("MSET{}", fill(batch))));
    fills.iter().for_each(|fill| assert_eq!(run(&cluster, &[fill]), ["OK"]));
    let follower = Follower::start(&cluster);
    run(&cluster, &["FLUSHALL ASYNC", "SET {t49}1999 new"]);
    follower.stop();

    let restored = TestCluster::on("single-node");
    restore(&cluster, &restored, &[]).unwrap();
    assert_eq!(run(&restored, &["KEYS *", "GET {t49}1999"]), [r#"["{t49}1999"]"#, r#""new""#]);
}

#[test]
fn a_time_that_the_backup_lacks_and_damaged_changes_are_refused() {
    let cluster = TestCluster::on("single-node");
    Follower::start(&cluster).stop();
    let (after_first_run, earlier) = (now(), files(&cluster, "points").len());
    let follower = Follower::start(&cluster);
    run(&cluster, &["SET gold 1"]);
    follower.stop();
    let refusal =
        |more: &[&str]| restore(&cluster, &cluster, &[&["--replace"], more].concat()).unwrap_err();
    assert!(refusal(&["--until", "14:05"]).contains("RFC 3339"));
    assert!(refusal(&["--until", "2001-01-01T00:00:00+02:00"]).contains("its first moment is"));
    assert!(refusal(&["--until", "2999-01-01T00:00:00Z"]).contains("pass --until 20"));
    let mut to_file = cluster.tool(&cluster.names(), &["backup", "--to", "file", "--follow"]);
    assert!(outcome(&mut to_file).unwrap_err().contains("--follow needs a folder"));

    let part = files(&cluster, "parts").pop().unwrap();
    fs::write(&part, "torn").unwrap();
    assert!(refusal(&[]).contains(&format!("{} is damaged", part.display())));
    let points = files(&cluster, "points");
    let point = &points[earlier];
    fs::remove_file(point).unwrap();
    assert!(refusal(&[]).contains(&format!("{} is missing", point.display())));
    // The missing point may be the last before that time.
    let advice = refusal(&["--until", &after_first_run]);
    let whole = advice.split("--until ").nth(1).unwrap().split(' ').next().unwrap();
    assert!(
        restore(&cluster, &cluster, &["--check", "--until", whole]).unwrap().contains(" 0 keys")
    );
    assert_eq!(run(&cluster, &["GET gold"]), [r#""1""#]);
}

#[test]
fn one_player_is_put_back_and_the_others_are_left_alone() {
    let cluster = TestCluster::on("single-node");
    let long_list =
        format!("RPUSH {{a}}:log{}", (0..5_000).map(|at| format!(" {at}")).collect::<String>());
    run(
        &cluster,
        &[
            "SET {a}:gold 10 PXAT 32000000000000",
            "HSET {a}:items sword 1 shield 2",
            "PEXPIREAT {a}:items 33000000000000",
            "SADD {a}:friends b",
            "ZADD {a}:scores 0.1 x -inf y",
            "RPUSH {a}:mail 2 4",
            "LPUSH {a}:mail 1",
            "LINSERT {a}:mail AFTER 2 3",
            &long_list,
            "SET {b}:gold 10",
        ],
    );
    // Each member is stored with the key's name, so far fewer than usual fit in one block.
    let board = format!("{{a}}:{}", "board".repeat(700));
    pipeline(
        &cluster,
        &cluster.names()[0],
        (0..3_000).map(|at| words(&format!("ZADD {board} {at} {at}"))),
    );
    let state = [
        &format!("ZRANGE {board} 0 -1"),
        "GET {a}:gold",
        "PEXPIRETIME {a}:gold",
        "HGETALL {a}:items",
        "PEXPIRETIME {a}:items",
        "SMEMBERS {a}:friends",
        "ZRANGE {a}:scores 0 -1 WITHSCORES",
        "LRANGE {a}:mail 0 -1",
        "LRANGE {a}:log 0 -1",
        "EXISTS {a}:loot",
    ];
    let before = run(&cluster, &state);
    outcome(&mut cluster.tool(&cluster.names(), &["backup", "--to", "game"])).unwrap();
    run(&cluster, &["SET {a}:gold 0", "HSET {a}:items axe 1", "SET {a}:mail 1", "SET {a}:loot 1"]);
    run(&cluster, &["DEL {a}:scores {a}:friends", "LPOP {a}:log", "MSET {b}:gold 7 {c}:gold 8"]);

    let refusal = restore(&cluster, &cluster, &["--match", "{a}*", "--match", "{c}*"]).unwrap_err();
    assert!(refusal.contains("no key in the backup matches"), "{refusal}");
    let checked = restore(&cluster, &cluster, &["--match", "{a}*", "--check"]).unwrap();
    assert!(checked.contains("7 keys match") && run(&cluster, &["EXISTS {a}:loot"]) == ["1"]);
    let done = restore(&cluster, &cluster, &["--match", "{a}*"]).unwrap();
    assert!(done.contains("put back 7 keys, and deleted 1"), "{done}");
    assert_eq!(run(&cluster, &state), before);
    assert_eq!(run(&cluster, &["MGET {b}:gold {c}:gold"]), [r#"["7", "8"]"#]);
}

#[test]
fn an_interrupted_restore_leaves_no_data_behind_and_resumes_though_points_were_added() {
    let [old, new] = [(); 2].map(|()| TestCluster::on("single-node"));
    let follower = Follower::start(&old);
    run(&old, &["SET gold 1"]);
    follower.stop();
    let (from, scratch) = (old.dir().join("game"), new.dir().join("scratch"));
    fs::create_dir(&scratch).unwrap();
    let command = |more: &[&str]| {
        let mut command = new.tool(&new.names(), &["restore", "--from", from.to_str().unwrap()]);
        command.args(more).env("TMPDIR", &scratch);
        command
    };
    for (signal, left) in [(libc::SIGINT, 0), (libc::SIGKILL, 1)] {
        let mut restore = Running::of(command(&["--replace"]));
        restore.wait_until_it_says("yet to time out");
        restore.signal(signal);
        restore.finish().unwrap_err();
        assert_eq!(scratch.read_dir().unwrap().count(), left);
    }
    run(&old, &["SET gold 2"]);
    Follower::start(&old).stop();
    outcome(&mut command(&[])).unwrap();
    assert_eq!(run(&new, &["GET gold"]), [r#""1""#]);
    assert_eq!(scratch.read_dir().unwrap().count(), 0);
}

#[test]
fn a_restore_keeps_to_its_point_though_it_broke_off_with_the_first_shard_open() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        nodes_per_region: Some(2),
        ..options
    });
    let nodes = cluster.names();
    // This key is in slot 0, which the first node holds.
    run(&cluster, &["SET 06S 1"]);
    let follower = Follower::start(&cluster);
    let good = now();
    run(&cluster, &["SET 06S 2"]);
    follower.stop();
    let rollback = ["restore", "--from", "game/", "--replace", "--until", &good];
    let mut first = Running::of(cluster.tool(&nodes[..1], &rollback));
    first.wait_until_it_says("yet to time out");
    cluster.apply(Fault::kill(&nodes[1..]));
    assert_eq!(cluster.insist(&nodes[0], &["GET", "06S"]).to_string(), r#""1""#);
    first.signal(libc::SIGKILL);
    first.finish().unwrap_err();
    cluster.apply(Fault::kill(&nodes[..1]));
    cluster.apply(Fault::start(&nodes));
    eventually("the second node is back, and closed", || {
        let status = outcome(&mut cluster.tool(&nodes[..1], &["status"]));
        status.ok().filter(|it| it.contains("NOT READY") && it.contains("2 of 2 nodes up"))
    });

    restore(&cluster, &cluster, &[]).unwrap();
    assert_eq!(run(&cluster, &["GET 06S", "DBSIZE"]), [r#""1""#, "1"]);
}

/// Passes connections on to the node. The answer to a backup's first request waits for `delay`.
fn relay_to(node: String, delay: impl FnOnce() + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, delay) = (listener.local_addr().unwrap().to_string(), Mutex::new(Some(delay)));
    let serve = move |mut tool: TcpStream| {
        let (mut node, mut request) = (Client::connect(&node).unwrap(), [0; 1 << 10]);
        while let Ok(bytes @ 1..) = tool.read(&mut request) {
            node.send_raw(&request[..bytes]);
            let reply = node.flush().and_then(|()| node.receive()).unwrap();
            let is_backup = request[..bytes].windows(6).any(|word| word == b"BACKUP");
            delay.lock().unwrap().take_if(|_| is_backup).into_iter().for_each(|delay| delay());
            let reply = reply.bytes().unwrap();
            _ = tool
                .write_all(&[format!("${}\r\n", reply.len()).as_bytes(), reply, b"\r\n"].concat());
        }
    };
    std::thread::spawn(move || {
        std::thread::scope(|scope| {
            listener.incoming().flatten().for_each(|tool| _ = scope.spawn(|| serve(tool)));
        })
    });
    address
}

#[test]
fn a_backup_is_dated_by_its_moment_though_the_answer_is_late() {
    let cluster = TestCluster::on("single-node");
    let (node, (written, time)) = (cluster.node(&cluster.names()[0]).resp, mpsc::channel());
    let mut client = cluster.client(&cluster.names()[0]);
    let relay = relay_to(node, move || {
        assert!(client.call(&["SET", "gold", "1"]).unwrap().is_ok());
        // That is longer than a date may be late.
        std::thread::sleep(Duration::from_millis(1_100));
        written.send(now()).unwrap();
        std::thread::sleep(Duration::from_millis(10));
    });
    let mut backup = std::process::Command::new(onetrip_lab::process::binary("onetrip").unwrap());
    outcome(backup.args(["backup", "--to", "game", "--at", &relay]).current_dir(cluster.dir()))
        .unwrap();
    let checked = restore(&cluster, &cluster, &["--check"]).unwrap();
    let is_earlier = restore(&cluster, &cluster, &["--check", "--until", &time.recv().unwrap()]);
    assert_eq!(checked.contains(" 0 keys"), is_earlier.is_ok(), "{checked} {is_earlier:?}");
}
