//! The change feed, through `onetrip feed` and through the Redis protocol.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{SystemTime, UNIX_EPOCH};

use onetrip_lab::feed::{Change, Consumer, Copy, Held, read_store};
use onetrip_lab::process::spawn_tied;
use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};
use rand::prelude::*;

use crate::common::seeded::fresh_token;
use crate::harness::{TestCluster, eventually, outcome};

fn consumer(cluster: &TestCluster, name: &str) -> Consumer {
    Consumer { cursor: cluster.dir().join(name), backup: None }
}

/// One run of `onetrip feed`, without `--follow`.
fn try_read(cluster: &TestCluster, node: &str, consumer: &Consumer) -> anyhow::Result<Vec<Change>> {
    let take = |all: &mut Vec<Change>, line: &[u8]| {
        all.push(serde_json::from_slice(line)?);
        Ok(())
    };
    consumer.start(&cluster.cluster()?, &[cluster.node(node)], false, Vec::new(), take)?.finish()
}

fn read(cluster: &TestCluster, node: &str, consumer: &Consumer) -> Vec<Change> {
    try_read(cluster, node, consumer).unwrap()
}

#[track_caller]
fn assert_refused(cluster: &TestCluster, node: &str, consumer: &Consumer, why: &str) {
    let error = try_read(cluster, node, consumer).expect_err("it went on").to_string();
    assert!(
        error.contains("status: 3") && error.contains("FEEDGAP") && error.contains(why),
        "{error}"
    );
}

fn run(cluster: &TestCluster, node: &str, args: &[&str]) {
    let output = cluster.onetrip(node, args).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Each key's changes, in the order in which they came.
fn by_key(changes: &[Change]) -> BTreeMap<&str, Vec<String>> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for change in changes {
        let words = [Some(&*change.change), change.value.as_deref()];
        keys.entry(&*change.key)
            .or_default()
            .push(words.into_iter().flatten().collect::<Vec<_>>().join(" "));
    }
    keys
}

fn parts(reply: Value) -> Vec<Value> {
    let Value::Array(parts) = reply else { panic!("{reply}") };
    parts
}

pub fn text(reply: &Value) -> String {
    String::from_utf8(reply.bytes().unwrap_or_else(|| panic!("{reply}")).into()).unwrap()
}

#[test]
fn the_feed_has_each_acknowledged_write_once_and_nothing_else() {
    let cluster = TestCluster::start();
    let (far, mut client) = (consumer(&cluster, "cursor"), cluster.client("us-east-1"));
    let mut call = |command: &str| client.call(&command.split(' ').collect::<Vec<_>>()).unwrap();
    call("SET earlier 1");
    assert_eq!(read(&cluster, "asia-1", &far), []);

    for command in
        ["ONCE t INCR {a}", "ONCE t INCR {a}", "WATCH {a} absent", "MULTI", "INCR {a}", "INCR {b}"]
    {
        call(command);
    }
    assert_eq!(call("EXEC"), Value::Array(vec![Value::Int(2), Value::Int(1)]));
    assert!(
        call("EVAL redis.call('DEL',KEYS[1],KEYS[2])error('undone') 2 {a} {b}").is_error("ERR")
    );
    call("SET brief 1 PX 1");
    eventually("it has expired", || (call("GET brief") == Value::Nil).then_some(()));
    // The other shards write their part only after this has been answered.
    call("MSET {a} x {b} y {c} z");
    let expected = [
        ("brief", vec!["set 1", "expired"]),
        ("{a}", vec!["set 1", "set 2", "set x"]),
        ("{b}", vec!["set 1", "set y"]),
        ("{c}", vec!["set z"]),
    ];
    let changes = read(&cluster, "asia-1", &far);
    assert_eq!(format!("{:?}", by_key(&changes)), format!("{:?}", BTreeMap::from(expected)));
    assert_eq!(read(&cluster, "sa-1", &far), []);

    assert!(call("FLUSHDB").is_ok());
    let changes = read(&cluster, "eu-1", &far);
    assert_eq!(
        by_key(&changes),
        ["earlier", "{a}", "{b}", "{c}"].map(|key| (key, vec!["del".into()])).into()
    );
}

#[test]
fn a_redis_client_reads_the_feed_in_parts_and_waits_for_changes() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let (mut reader, mut writer) = (cluster.client(node), cluster.client(node));
    let start = text(&reader.call(&["FEED", "NOW"]).unwrap());
    reader.send(&["FEED", "READ", &start, "BLOCK", "0"]);
    reader.flush().unwrap();
    writer.call(&[&b"SET"[..], b"\xff", b"\r\n", b"PXAT", b"99999999999999"]).unwrap();
    let change = parts(parts(parts(reader.receive().unwrap()).remove(1)).remove(0));
    let after_position = Value::Array(change[2..10].into()).to_string();
    let expected =
        r#"["key", "\xff", "change", "set", "value", "\r\n", "expires_ms", 99999999999999]"#;
    assert_eq!(after_position, expected);
    let last = format!(r#"["time", {}, "transaction", {}]"#, change[11], change[1]);
    assert_eq!(Value::Array(change[10..].into()).to_string(), last);

    (0..40).for_each(|number| _ = writer.call(&["SET", &format!("key{number}"), "1"]).unwrap());
    let end = text(&reader.call(&["FEED", "NOW"]).unwrap());
    writer.call(&["SET", "later", "1"]).unwrap();
    let mut counts = Vec::new();
    for mut cursor in parts(reader.call(&["FEED", "SPLIT", &start, "2"]).unwrap()).iter().map(text)
    {
        let mut count = 0;
        while let page =
            parts(reader.call(&["FEED", "READ", &cursor, "COUNT", "3", "UNTIL", &end]).unwrap())
            && std::mem::replace(&mut cursor, text(&page[0])) != cursor
        {
            count += parts(page[1].clone()).len();
        }
        counts.push(count);
    }
    assert!(counts.iter().sum::<usize>() == 41 && !counts.contains(&0), "{counts:?}");

    let damaged = start.replacen("-0-", "-0-9", 1);
    for bad in
        [&["READ", &damaged][..], &["READ", &start, "COUNT"], &["SPLIT", &start, "5"], &["WHAT"]]
    {
        assert!(reader.call(&[&["FEED"], bad].concat()).unwrap().is_error("ERR"));
    }
}

/// Commands on few keys in several shards, so that keys change their types and transactions meet.
const COMMANDS: &[&str] = &[
    "EVAL $TRADE 3 gold$A gold$B $A f$N",
    "EVAL $TRADE 3 gold$B gold$A $B f$N",
    "EVAL $FILL 1 $A $N",
    "SET $A $N",
    "SET $A $LONG$N KEEPTTL",
    "SET $A $N PX 30$N",
    "MSET $A $N $B $LONG",
    "APPEND $A $N",
    "HSET $A f$N $B",
    "HDEL $A f$N",
    "DEL $A $B",
    "EXPIRE $A 900$N",
    "PERSIST $A",
    "SADD $A m$N m$B",
    "SREM $A m$N",
    "SMOVE $A $B m$N",
    "ZINCRBY $A 0.$N m$B",
    "ZPOPMIN $A",
    "ZUNIONSTORE $A 2 $A $B",
    "RENAME $A $B",
    "COPY $A $B REPLACE",
];

fn random_command(rng: &mut StdRng) -> Vec<String> {
    let trade = "redis.call('DECR', KEYS[1]) redis.call('INCR', KEYS[2]) redis.call('HSET', \
        KEYS[3], ARGV[1], 1)";
    let fill = "for i = 1, 700 do redis.call('HSET', KEYS[1], i, ARGV[1]) end";
    let ([a, b, n], long) =
        ([12, 12, 5].map(|below| rng.random_range(0..below).to_string()), "x".repeat(2000));
    let blanks =
        [("$A", &*a), ("$B", &b), ("$N", &n), ("$LONG", &long), ("$TRADE", trade), ("$FILL", fill)];
    let fill_in = |word: &str| {
        blanks.iter().fold(word.to_owned(), |word, (blank, text)| word.replace(blank, text))
    };
    COMMANDS.choose(rng).unwrap().split(' ').map(fill_in).collect()
}

fn differences(changes: &[Change], store: &BTreeMap<Vec<u8>, Held>) -> anyhow::Result<usize> {
    let mut copy = Copy::default();
    changes.iter().try_for_each(|change| copy.apply(change))?;
    Ok(copy
        .differences(store, SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64)
        .len())
}

#[test]
fn a_backup_and_the_feed_make_a_copy_of_the_store_through_a_failover() {
    let cluster = TestCluster::on("three-regions");
    let (names, backup) = (cluster.names(), cluster.dir().join("backup"));
    let consumer = Consumer { backup: Some(backup.clone()), ..consumer(&cluster, "cursor") };
    let (stop, done) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let leader = cluster.leaders().remove(0);
    let others: Vec<_> = names.iter().filter(|&name| *name != leader).collect();
    let play = |seed: u64| {
        let mut rng = StdRng::seed_from_u64(seed);
        for number in (0..).take_while(|_| !stop.load(SeqCst)) {
            let command =
                [vec!["ONCE".into(), format!("{seed}-{number}")], random_command(&mut rng)]
                    .concat();
            cluster.insist(
                others[seed as usize % 2],
                &command.iter().map(String::as_str).collect::<Vec<_>>(),
            );
            done.fetch_add(1, SeqCst);
        }
    };
    let let_them_play = || {
        let until = done.load(SeqCst) + 120;
        eventually("commands are answered", || (done.load(SeqCst) > until).then_some(()))
    };
    let mut changes = std::thread::scope(|scope| {
        (0..16).for_each(|seed| _ = scope.spawn(move || play(seed)));
        let story = scope.spawn(|| {
            let_them_play();
            run(&cluster, others[0], &["backup", &format!("--to={}", backup.display())]);
            let_them_play();
            let mut changes = read(&cluster, &leader, &consumer);
            cluster.apply(Fault::kill([&leader]));
            let_them_play();
            changes.extend(read(&cluster, others[1], &consumer));
            let_them_play();
            changes
        });
        let changes = story.join();
        stop.store(true, SeqCst);
        changes.unwrap()
    });
    // The end of this test needs a key that changed twice, which chance does not always provide.
    // It is a new one, since a last write to a wallet would hide earlier changes that were skipped.
    for token in ["earlier", "last"] {
        assert!(cluster.insist(others[0], &["ONCE", token, "INCR", "twice"]).int().is_some());
    }
    changes.extend(read(&cluster, others[0], &consumer));
    let store = read_store(&mut cluster.client(others[0])).unwrap();
    assert_eq!(differences(&changes, &store).unwrap(), 0);

    // The comparison notices a change that is skipped, out of order or repeated.
    let last = changes.iter().rposition(|change| change.key == "twice").unwrap();
    let earlier =
        changes[..last].iter().rposition(|change| change.key == changes[last].key).unwrap();
    let is_noticed = |spoil: &dyn Fn(&mut Vec<Change>)| {
        let mut changes = changes.clone();
        spoil(&mut changes);
        !matches!(differences(&changes, &store), Ok(0))
    };
    assert!(is_noticed(&|changes| _ = changes.remove(last)));
    assert!(is_noticed(&|changes| changes.swap(earlier, last)));
    assert!(is_noticed(&|changes| changes.push(changes[last].clone())));
}

/// One node, which for its own sake keeps only a few megabytes of log.
fn forgetful_node(feed_log_mb: u64) -> TestCluster {
    TestCluster::with(|options| {
        let options = UpOptions { topology: Some("single-node".into()), ..options };
        options.set("log_mb", 16).set("memory_mb", 128).set("feed_log_mb", feed_log_mb)
    })
}

/// Writes 40 MB, and returns the number of changes. A repeat without a token could add one.
fn write_much(cluster: &TestCluster, node: &str) -> usize {
    const WRITES: usize = 800;
    for number in 0..WRITES {
        let value = format!("{number:050000}");
        let (token, key) = (fresh_token().to_string(), format!("key{}", number % 50));
        assert!(cluster.insist(node, &["ONCE", &token, "SET", &key, &value]).is_ok());
    }
    WRITES
}

#[test]
fn an_absent_consumers_changes_outlive_a_restart_and_a_move_of_every_replica() {
    let cluster = forgetful_node(512);
    let (old, absent) = (&cluster.names()[0], consumer(&cluster, "cursor"));
    read(&cluster, old, &absent);
    let mut written = write_much(&cluster, old);
    cluster.apply(Fault::kill([old]));
    cluster.apply(Fault::start([old]));
    written += write_much(&cluster, old);

    cluster.apply(Fault::Add { region: cluster.node(old).region });
    let new = &cluster.names()[1];
    run(&cluster, old, &["node", "replace", old, "--with", new, "--peer", &cluster.node(new).peer]);
    cluster.apply(Fault::kill([old, new]));
    cluster.apply(Fault::start([new]));
    written += write_much(&cluster, new);
    assert_eq!(read(&cluster, new, &absent).len(), written);
}

/// The node has no moment to spare between giving out the cursor and being killed.
#[test]
fn a_cursor_is_good_after_a_crash_that_follows_it_at_once() {
    let cluster = forgetful_node(512);
    let (node, absent) = (&cluster.names()[0], consumer(&cluster, "cursor"));
    let cursor = text(&cluster.insist(node, &["FEED", "NOW"]));
    cluster.apply(Fault::kill([node]));
    fs::write(&absent.cursor, cursor).unwrap();
    cluster.apply(Fault::start([node]));
    let written = write_much(&cluster, node);
    assert_eq!(read(&cluster, node, &absent).len(), written);
}

#[test]
fn a_cursor_that_is_too_old_foreign_or_from_before_a_restore_is_refused() {
    let (cluster, other) = (forgetful_node(4), forgetful_node(512));
    let (node, slow) = (&cluster.names()[0], consumer(&cluster, "cursor"));
    read(&cluster, node, &slow);
    write_much(&cluster, node);
    let cursor = fs::read_to_string(&slow.cursor).unwrap();
    eventually("the log is given up", || {
        cluster.insist(node, &["FEED", "READ", &cursor]).is_error("FEEDGAP").then_some(())
    });
    assert_refused(&cluster, node, &slow, "retention");
    assert_refused(&other, node, &slow, "another cluster");

    let (early, backup) = (consumer(&other, "cursor"), cluster.dir().join("backup"));
    read(&other, node, &early);
    run(&cluster, node, &["backup", &format!("--to={}", backup.display())]);
    run(&other, node, &["restore", &format!("--from={}", backup.display())]);
    assert_refused(&other, node, &early, "restored");
    assert_refused(
        &other,
        node,
        &Consumer { backup: Some(backup), ..consumer(&other, "new") },
        "another cluster",
    );
}

#[test]
fn the_log_is_kept_for_a_retention_that_changes_while_the_node_runs() {
    let cluster = forgetful_node(512);
    let node = &cluster.names()[0];
    let [early, late] = ["early", "late"].map(|name| consumer(&cluster, name));
    read(&cluster, node, &early);
    run(&cluster, node, &["config", "set", "feed_retention_s", "0"]);
    write_much(&cluster, node);
    let cursor = fs::read_to_string(&early.cursor).unwrap();
    eventually("the log is given up", || {
        cluster.insist(node, &["FEED", "READ", &cursor]).is_error("FEEDGAP").then_some(())
    });

    run(&cluster, node, &["config", "set", "feed_retention_s", "3600"]);
    read(&cluster, node, &late);
    let written = write_much(&cluster, node);
    assert_eq!(read(&cluster, node, &late).len(), written);
}

#[test]
fn a_cursor_from_beyond_the_logs_end_is_refused() {
    let cluster = TestCluster::on("single-node");
    let (node, ahead) = (&cluster.names()[0], consumer(&cluster, "cursor"));
    let (data, copy) = (cluster.node(node).data, cluster.dir().join("copy"));
    cluster.apply(Fault::term([node]));
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    cluster.apply(Fault::start([node]));
    // Each adds an entry to every log, and the restart below adds only a few.
    let [.., cursor] = [(); 50].map(|()| text(&cluster.insist(node, &["FEED", "NOW"])));
    fs::write(&ahead.cursor, &cursor).unwrap();

    cluster.apply(Fault::kill([node]));
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap();
    cluster.apply(Fault::start([node]));
    assert!(cluster.insist(node, &["SET", "gold", "7"]).is_ok());
    assert_refused(&cluster, node, &ahead, "beyond the end");
    let reply = cluster.insist(node, &["FEED", "READ", &cursor]);
    assert!(reply.is_error("FEEDGAP"), "{reply}");
    let now = text(&cluster.insist(node, &["FEED", "NOW"]));
    let reply = cluster.insist(node, &["FEED", "READ", &cursor, "UNTIL", &now]);
    assert!(reply.is_error("FEEDGAP"), "it has not arrived, but {reply}");
    let reply = cluster.insist(node, &["FEED", "READ", &now, "UNTIL", &cursor]);
    assert!(reply.is_error("FEEDGAP"), "it could never arrive there, but {reply}");
}

#[test]
fn a_cursor_that_a_rolled_back_log_has_overtaken_is_refused() {
    let cluster = TestCluster::with(|options| {
        UpOptions { topology: Some("single-node".into()), ..options }.set("shards", 1)
    });
    let (node, backup) = (&cluster.names()[0], cluster.dir().join("backup"));
    let (data, copy) = (cluster.node(node).data, cluster.dir().join("copy"));
    let [sound, after_read, after_now] = ["a", "b", "c"].map(|name| consumer(&cluster, name));
    let after_backup = Consumer { backup: Some(backup.clone()), ..consumer(&cluster, "d") };
    let now = || text(&cluster.insist(node, &["FEED", "NOW"]));
    let set = |value| assert!(cluster.insist(node, &["ONCE", value, "SET", "gold", value]).is_ok());
    read(&cluster, node, &sound);
    read(&cluster, node, &after_read);
    cluster.apply(Fault::term([node]));
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    cluster.apply(Fault::start([node]));
    set("undone");
    assert_eq!(read(&cluster, node, &after_read).len(), 1);
    read(&cluster, node, &after_now);
    run(&cluster, node, &["backup", &format!("--to={}", backup.display())]);
    let last = now();

    // The new log has the same terms as the old.
    cluster.apply(Fault::kill([node]));
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap();
    cluster.apply(Fault::start([node]));
    set("kept");
    let index = |cursor: &str| cursor.split('-').nth(3).unwrap().parse::<u64>().unwrap();
    eventually("the log has passed them", || (index(&now()) > index(&last)).then_some(()));
    for consumer in [&after_read, &after_now, &after_backup] {
        assert_refused(&cluster, node, consumer, "another history");
    }
    assert!(cluster.insist(node, &["FEED", "READ", &last]).is_error("FEEDGAP"));
    let (start, later) = (fs::read_to_string(&sound.cursor).unwrap(), now());
    let read_until = |from, end| cluster.insist(node, &["FEED", "READ", from, "UNTIL", end]);
    assert!(read_until(&last, &start).is_error("FEEDGAP"));
    assert!(read_until(&start, &last).is_error("FEEDGAP"), "it could never arrive there");
    assert_eq!(text(&parts(read_until(&later, &start))[0]), later);
    assert_eq!(by_key(&read(&cluster, node, &sound))["gold"], ["set kept"]);
}

#[test]
fn a_cursor_passes_no_change_that_a_dead_consumer_left_unused() {
    let cluster = TestCluster::on("single-node");
    let nodes = cluster.names();
    let feed = |args: &[&str]| {
        outcome(&mut cluster.tool(&nodes, &[&["feed", "--cursor", "cursor"], args].concat()))
    };
    assert_eq!(feed(&[]).unwrap(), "");
    assert!(cluster.insist(&nodes[0], &["ONCE", "t", "MSET", "{a}1", "1", "{a}2", "1"]).is_ok());

    // Nothing says when the reader of a pipe is done, so it gets nothing.
    for args in [&[][..], &["--follow"]] {
        assert!(feed(args).unwrap_err().contains("--exec"));
    }
    // This one takes every line, and fails long after that.
    assert!(feed(&["--exec", "cat; sleep 1; exit 7"]).unwrap_err().contains("status: 7"));
    assert_eq!(feed(&["--exec", "cat"]).unwrap().lines().count(), 2);
    assert_eq!(feed(&["--exec", "false"]).unwrap(), "", "there is no batch to run it for");

    // A backup's keys may go to a pipe, but its cursor is not saved.
    run(&cluster, &nodes[0], &["backup", &format!("--to={}/backup", cluster.dir().display())]);
    let copy = ["feed", "--backup", "backup", "--cursor", "copy"];
    let output = cluster.tool(&nodes, &copy).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).lines().count(), 2);
    assert!(!output.status.success() && !cluster.dir().join("copy").exists());
}

#[test]
fn a_following_cursor_passes_a_batch_only_once_its_command_has_succeeded() {
    let cluster = TestCluster::on("single-node");
    let (nodes, dying) = (cluster.names(), consumer(&cluster, "cursor"));
    read(&cluster, &nodes[0], &dying);
    let args = ["feed", "--follow", "--cursor", "cursor", "--exec", "grep -q used"];
    let mut command = cluster.tool(&nodes, &args);
    command.stderr(Stdio::null());
    let mut tool = spawn_tied(command).unwrap();
    let set = |value| {
        assert!(cluster.insist(&nodes[0], &["ONCE", value, "SET", "gold", value]).is_ok());
    };
    let first = fs::read_to_string(&dying.cursor).unwrap();
    set("used");
    // A write is acknowledged before it is committed, so no page may have it yet.
    eventually("the feed has the first", || {
        let page = cluster.insist(&nodes[0], &["FEED", "READ", &first]);
        page.to_string().contains("used").then_some(())
    });
    eventually("the cursor has passed the first", || {
        let saved = fs::read_to_string(&dying.cursor).unwrap();
        let page = cluster.insist(&nodes[0], &["FEED", "READ", &saved]);
        (!page.to_string().contains("used")).then_some(())
    });
    set("in hand");
    assert!(!tool.wait().unwrap().success());
    assert_eq!(by_key(&read(&cluster, &nodes[0], &dying))["gold"], ["set in hand"]);
}

#[test]
fn neither_an_empty_command_nor_an_editor_loses_a_cursors_changes() {
    let cluster = TestCluster::on("single-node");
    let (nodes, path) = (cluster.names(), cluster.dir().join("cursor"));
    let feed = |command| {
        outcome(&mut cluster.tool(&nodes, &["feed", "--cursor", "cursor", "--exec", command]))
    };
    feed("cat").unwrap();
    assert!(cluster.insist(&nodes[0], &["ONCE", "t", "SET", "gold", "1"]).is_ok());
    assert!(feed(" ").unwrap_err().contains("needs a command"));
    let cursor = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{}\r\n", cursor.trim())).unwrap();
    assert_eq!(feed("cat").unwrap().lines().count(), 1);
}

#[test]
fn a_file_gets_each_change_once_over_many_runs() {
    let cluster = TestCluster::on("single-node");
    let (nodes, path) = (cluster.names(), cluster.dir().join("changes"));
    for round in ["0", "1", "2", "3"] {
        assert!(cluster.insist(&nodes[0], &["ONCE", round, "SET", "gold", round]).is_ok());
        let file = fs::File::options().create(true).append(true).open(&path).unwrap();
        outcome(cluster.tool(&nodes, &["feed", "--cursor", "cursor"]).stdout(file)).unwrap();
    }
    let lines = fs::read_to_string(&path).unwrap();
    let changes: Vec<Change> = lines.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    assert_eq!(by_key(&changes)["gold"], ["set 1", "set 2", "set 3"]);
}

#[test]
fn the_cursor_for_now_is_behind_all_of_an_acknowledged_flush() {
    let cluster = TestCluster::on("single-node");
    let (node, copy) = (&cluster.names()[0], consumer(&cluster, "cursor"));
    for batch in 0..20 {
        let keys: Vec<_> = (0..2_000).map(|key| format!("{{a}}{batch}:{key}")).collect();
        let words = ["MSET"].into_iter().chain(keys.iter().flat_map(|key| [key, "1"]));
        assert!(cluster.insist(node, &Vec::from_iter(words)).is_ok());
    }
    read(&cluster, node, &copy);
    assert!(cluster.insist(node, &["FLUSHDB", "ASYNC"]).is_ok());
    assert_eq!(read(&cluster, node, &copy).len(), 40_000);
}

#[test]
fn cursors_from_many_elections_ago_are_checked_before_anything_is_read() {
    let cluster = TestCluster::with(|options| {
        UpOptions { topology: Some("single-node".into()), ..options }.set("shards", 1)
    });
    let node = &cluster.names()[0];
    let (data, copy) = (cluster.node(node).data, cluster.dir().join("copy"));
    let now = || text(&cluster.insist(node, &["FEED", "NOW"]));
    let set = |value: &str| {
        assert!(cluster.insist(node, &["ONCE", value, "SET", "gold", value]).is_ok());
    };
    let sound = now();
    cluster.apply(Fault::term([node]));
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    cluster.apply(Fault::start([node]));
    set("undone");
    let rolled_back = now();
    cluster.apply(Fault::kill([node]));
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap();
    // The state remembers 32 elections.
    for round in 0..40 {
        cluster.apply(Fault::start([node]));
        set(&format!("kept{round}."));
        cluster.apply(Fault::term([node]));
    }
    cluster.apply(Fault::start([node]));
    let first_after = |cursor: &str| {
        eventually("the replica runs", || {
            let page = cluster.client(node).call(&["FEED", "READ", cursor, "COUNT", "1"]).ok()?;
            (!page.is_error("TRYAGAIN")).then_some(page)
        })
    };
    now();
    let (refusal, page) = (first_after(&rolled_back), first_after(&sound));
    assert!(refusal.is_error("FEEDGAP"), "{refusal}");
    assert!(page.to_string().contains("kept0."), "{page}");
}

#[test]
fn ctrl_c_lets_the_command_finish_its_batch() {
    let cluster = TestCluster::on("single-node");
    let names = cluster.names();
    // It sends SIGINT to the feed's process group, as a terminal would.
    let command = "kill -INT -$PPID && cat >>handled";
    let feed = |more: &[&str]| {
        let mut feed = cluster.tool(&names, &["feed", "--cursor", "cursor", "--exec", command]);
        outcome(feed.args(more).process_group(0))
    };
    feed(&[]).unwrap();
    assert!(cluster.insist(&names[0], &["SET", "gold", "1"]).is_ok());
    feed(&["--follow"]).unwrap();
    feed(&[]).unwrap();
    assert_eq!(fs::read_to_string(cluster.dir().join("handled")).unwrap().lines().count(), 1);
}

#[test]
fn no_cursor_begins_within_a_job() {
    const MEMBERS: usize = 60_000;
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 1)
    });
    let node = &cluster.names()[0];
    for first in (0..MEMBERS).step_by(2_000) {
        let members: String = (first..first + 2_000).map(|member| format!(" {member}")).collect();
        cluster.insist(node, &Vec::from_iter(format!("SADD {{a}}{members}").split(' ')));
    }
    let now = || text(&cluster.insist(node, &["FEED", "NOW"]));
    let of_backup = || {
        let said = outcome(&mut cluster.tool(&[node], &["backup", "--to", "backup/"])).unwrap();
        said.split_whitespace().last().unwrap().into()
    };
    let takes: [&dyn Fn() -> String; _] = [&now, &of_backup];
    for (round, take) in takes.into_iter().enumerate() {
        let (before, target) = (now(), format!("{{a}}{round}"));
        let cursor = std::thread::scope(|scope| {
            scope.spawn(|| cluster.insist(node, &["COPY", "{a}", &target]));
            cluster.insist(node, &["FEED", "READ", &before, "BLOCK", "5000", "COUNT", "1"]);
            take()
        });
        let copy = consumer(&cluster, "cursor");
        fs::write(&copy.cursor, cursor).unwrap();
        let changes = read(&cluster, node, &copy);
        let since_unstage = changes.iter().rev().take_while(|it| it.change != "unstage");
        let staged = since_unstage.filter(|it| it.change == "staged_sadd").count();
        assert!(changes.is_empty() || staged == MEMBERS, "{staged} members in round {round}");
    }
}

#[test]
fn a_raised_retention_holds_for_the_cursors_that_are_out() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("feed_retention_s", 4)
    });
    let (node, began) = (&cluster.names()[0], std::time::Instant::now());
    cluster.insist(node, &["FEED", "NOW"]);
    run(&cluster, node, &["config", "set", "feed_retention_s", "3600"]);
    if began.elapsed().as_secs() >= 3 {
        // On so slow a machine, the first cursor may rightly have lapsed.
        cluster.insist(node, &["FEED", "NOW"]);
    }
    eventually("the log is kept beyond the old time", || {
        let metrics = crate::membership::get(&cluster, node, "/metrics");
        let kept =
            metrics.lines().find(|line| line.starts_with("onetrip_feed_retained_seconds"))?;
        (kept.rsplit(' ').next()?.parse::<f64>().unwrap() > 7.0).then_some(())
    });
}
