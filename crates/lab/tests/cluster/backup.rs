//! Backups of a cluster that is busy with trades.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, is_unsettled, outcome};
use crate::relay::relay;

const PLAYERS: usize = 48;
const GOLD_EACH: i64 = 1_000;
/// Backups of the one busy cluster. Each is a chance to catch a trade halfway.
const BACKUPS: usize = 4;

/// The first player buys one of the second's items.
const TRADE: &str = "
    local item = redis.call('HKEYS', KEYS[4])[1]
    if not item then return 0 end
    redis.call('DECRBY', KEYS[1], 7)
    redis.call('INCRBY', KEYS[3], 7)
    redis.call('HSET', KEYS[2], item, redis.call('HGET', KEYS[4], item))
    redis.call('HDEL', KEYS[4], item)
    return 1";

fn gold(player: usize) -> String {
    format!("{{p{player}}}:gold")
}

fn items(player: usize) -> String {
    format!("{{p{player}}}:items")
}

pub fn pipeline(
    cluster: &TestCluster,
    node: &str,
    commands: impl Iterator<Item = Vec<String>>,
) -> Vec<Value> {
    let mut client = cluster.client(node);
    let sent = commands.map(|command| client.send(&command)).count();
    client.flush().unwrap();
    (0..sent).map(|_| client.receive().unwrap()).collect()
}

/// Sends the commands in a pipeline, and again those whose reply `is_final` does not accept, or
/// that get none. A node closes the connection once much of its input is overdue.
pub fn send_until(
    cluster: &TestCluster,
    node: &str,
    commands: impl Iterator<Item = Vec<String>>,
    is_final: impl Fn(&[String], Value) -> bool,
) {
    let mut left = Vec::from_iter(commands);
    eventually("every command has succeeded", || {
        let mut client = cluster.client(node);
        left.iter().for_each(|command| client.send(command));
        let mut replies = std::iter::from_fn(|| client.receive().ok()).fuse();
        left.retain(|command| !replies.next().is_some_and(|reply| is_final(command, reply)));
        left.is_empty().then_some(())
    });
}

/// Sends the commands in a pipeline, and again those that a crowded machine did not run in time.
pub fn load(cluster: &TestCluster, node: &str, commands: impl Iterator<Item = Vec<String>>) {
    send_until(cluster, node, commands, |_, reply| !reply.is_error(""));
}

pub fn words(command: &str) -> Vec<String> {
    command.split(' ').map(Into::into).collect()
}

fn number(reply: &Value) -> i64 {
    str::from_utf8(reply.bytes().unwrap_or(b"0")).unwrap().parse().unwrap()
}

fn onetrip(cluster: &TestCluster, node: &str, args: [&str; 2], file: &Path) -> Result<(), String> {
    let output = cluster.onetrip(node, &[args[0], args[1], file.to_str().unwrap()]).unwrap();
    output
        .status
        .success()
        .then_some(())
        .ok_or_else(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

fn trade(cluster: &TestCluster, node: &str, trader: usize, stop: &AtomicBool, trades: &AtomicU64) {
    let mut client = cluster.client(node);
    for round in (0..).take_while(|_| !stop.load(SeqCst)) {
        let buyer = (3 * trader + round) % PLAYERS;
        let seller = (buyer + 1 + (trader + 5 * round) % (PLAYERS - 1)) % PLAYERS;
        let keys = [gold(buyer), items(buyer), gold(seller), items(seller)];
        let reply =
            client.call(&["EVAL", TRADE, "4", &keys[0], &keys[1], &keys[2], &keys[3]]).unwrap();
        trades.fetch_add((reply.int() == Some(1)).into(), SeqCst);
    }
}

/// Writes one number after another, round a ring of keys, each only once the last is acknowledged.
fn count(cluster: &TestCluster, node: &str, stop: &AtomicBool, acknowledged: &AtomicU64) {
    for next in (1u64..).take_while(|_| !stop.load(SeqCst)) {
        let (token, key) = (format!("t{next}"), format!("ring{}", next % 8));
        assert!(cluster.insist(node, &["ONCE", &token, "SET", &key, &next.to_string()]).is_ok());
        acknowledged.store(next, SeqCst);
    }
}

pub fn assert_whole(restored: &TestCluster, counted_before: u64) {
    let node = &restored.names()[0];
    let wallets =
        pipeline(restored, node, (0..PLAYERS).map(|player| vec!["GET".into(), gold(player)]));
    assert_eq!(wallets.iter().map(number).sum::<i64>(), GOLD_EACH * PLAYERS as i64);
    assert!(wallets.iter().any(|wallet| number(wallet) != GOLD_EACH), "no trade is in the backup");

    let mut owned = Vec::new();
    for inventory in
        pipeline(restored, node, (0..PLAYERS).map(|player| vec!["HVALS".into(), items(player)]))
    {
        let Value::Array(inventory) = inventory else { panic!("{inventory}") };
        owned.extend(inventory.iter().map(number));
    }
    owned.sort_unstable();
    assert_eq!(owned, (0..3 * PLAYERS as i64).collect::<Vec<_>>());

    // One moment, not merely whole transactions: no write is there without those that came before
    // it.
    let mut ring: Vec<_> =
        pipeline(restored, node, (0..8).map(|at| words(&format!("GET ring{at}"))))
            .iter()
            .map(number)
            .collect();
    ring.sort_unstable();
    assert_eq!(ring, (ring[7] - 7..=ring[7]).collect::<Vec<_>>());
    assert!(ring[7] as u64 >= counted_before, "a write acknowledged before the backup is missing");

    assert!(restored.insist(node, &["TTL", "session"]).int().unwrap() > 0);
    assert!(restored.insist(node, &["ONCE", "t1", "SET", "ring1", "1"]).is_ok());
    assert_ne!(number(&restored.insist(node, &["GET", "ring1"])), 1, "the token was forgotten");
    restored.assert_settles();
}

/// A file, and how far the count had been acknowledged when it was begun.
pub type Backup = (PathBuf, u64);

/// Leaders far apart, so that their cuts are too.
fn cluster_led_from_afar() -> TestCluster {
    TestCluster::with(|options| options.set("shards", 8).set("leader_regions", "us-east,asia"))
}

/// Runs `take` while clients of these nodes trade and count.
pub fn during_trades(
    cluster: &TestCluster,
    nodes: &[String],
    take: impl FnOnce(&AtomicU64) -> Vec<Backup> + Send,
) -> Vec<Backup> {
    let create = |player| {
        let fields: Vec<_> =
            (3 * player..3 * player + 3).map(|item| format!("item{item} {item}")).collect();
        [
            format!("SET {} {GOLD_EACH}", gold(player)),
            format!("HSET {} {}", items(player), fields.join(" ")),
        ]
    };
    let setup = (0..PLAYERS).flat_map(create).chain(["SET session live EX 9000".into()]);
    assert!(
        pipeline(cluster, &nodes[0], setup.map(|line| words(&line)))
            .iter()
            .all(|reply| !reply.is_error(""))
    );

    let (stop, trades, counted) = (&AtomicBool::new(false), &AtomicU64::new(0), &AtomicU64::new(0));
    std::thread::scope(|scope| {
        for trader in 0..15 {
            scope.spawn(move || trade(cluster, &nodes[trader % nodes.len()], trader, stop, trades));
        }
        scope.spawn(move || count(cluster, &nodes[0], stop, counted));
        let taker = scope.spawn(move || {
            eventually("trades are under way", || {
                (trades.load(SeqCst) > 10 && counted.load(SeqCst) > 9).then_some(())
            });
            take(counted)
        });
        let backups = taker.join();
        stop.store(true, SeqCst);
        backups.unwrap()
    })
}

fn assert_each_restores_whole(backups: &[Backup]) {
    for (at, (file, counted_before)) in backups.iter().enumerate() {
        let topology = Some(if at == 0 { "three-regions" } else { "single-node" }.into());
        let restored = TestCluster::with(|options| {
            UpOptions { topology, ..options }.set("shards", 3 + 2 * (at % BACKUPS))
        });
        onetrip(&restored, &restored.names()[0], ["restore", "--from"], file).unwrap();
        assert_whole(&restored, *counted_before);
    }
}

/// The backups' paths have this `ending`.
fn assert_backups_during_trades_restore_whole(ending: &str) {
    let cluster = cluster_led_from_afar();
    let nodes = cluster.names();
    assert_each_restores_whole(&during_trades(&cluster, &nodes, |counted| {
        let take = |at: usize| {
            let (file, counted_before) =
                (cluster.dir().join(format!("backup{at}{ending}")), counted.load(SeqCst));
            onetrip(&cluster, &nodes[at % nodes.len()], ["backup", "--to"], &file).unwrap();
            (file, counted_before)
        };
        (0..BACKUPS).map(take).collect()
    }));
}

#[test]
fn a_backup_taken_during_trades_restores_with_gold_and_items_conserved() {
    assert_backups_during_trades_restore_whole("");
}

#[test]
fn a_folder_taken_during_trades_restores_with_gold_and_items_conserved() {
    assert_backups_during_trades_restore_whole("/");
}

/// The traders never stop, so the gates shut on transactions that hold locks.
#[test]
fn a_backup_replaces_the_data_of_a_cluster_that_is_busy_with_trades() {
    let cluster = cluster_led_from_afar();
    let nodes = cluster.names();
    let run = |args: &[&str]| outcome(&mut cluster.tool(&nodes, args)).unwrap();
    let backups = during_trades(&cluster, &nodes, |counted| {
        let counted_before = counted.load(SeqCst);
        run(&["backup", "--to", "backup"]);
        assert!(cluster.insist(&nodes[0], &["ONCE", "later", "SET", "later", "1"]).is_ok());
        run(&["restore", "--from", "backup", "--replace"]);
        let counted_after = counted.load(SeqCst);
        eventually("the ring has come round", || {
            (counted.load(SeqCst) > counted_after + 9).then_some(())
        });
        vec![(cluster.dir().join("backup"), counted_before)]
    });
    assert_eq!(cluster.insist(&nodes[0], &["GET", "later"]), Value::Nil);
    assert_whole(&cluster, backups[0].1);
}

/// Backups follow each other without a break, so every handoff falls into one.
#[test]
fn a_backup_taken_while_leaders_hand_off_is_whole_or_leaves_no_file() {
    let cluster = cluster_led_from_afar();
    let (restarting, staying) =
        (["us-east-1", "asia-1"], ["us-west-1", "eu-1", "sa-1"].map(String::from));
    let restart = || {
        for node in restarting {
            eventually("the node leads", || cluster.leaders().contains(&node.into()).then_some(()));
            cluster.apply(Fault::term([node]));
            cluster.apply(Fault::start([node]));
            cluster.wait_until("the node is back", |status| status.is_whole());
        }
        eventually("both lead again", || {
            restarting.iter().all(|&node| cluster.leaders().contains(&node.into())).then_some(())
        });
    };
    let backups = during_trades(&cluster, &staying, |counted| {
        std::thread::scope(|scope| {
            let restarts = scope.spawn(restart);
            let take = |at: usize| {
                let (file, counted_before) =
                    (cluster.dir().join(format!("backup{at}")), counted.load(SeqCst));
                let taken =
                    onetrip(&cluster, &staying[at % staying.len()], ["backup", "--to"], &file);
                assert_eq!(file.exists(), taken.is_ok(), "{taken:?}");
                taken.inspect_err(|error| eprintln!("backup {at} failed: {error}")).ok()?;
                Some((file, counted_before))
            };
            (0..).take_while(|_| !restarts.is_finished()).filter_map(take).collect()
        })
    });
    eprintln!("{} backups were taken", backups.len());
    assert!(!backups.is_empty(), "every backup failed");
    assert_each_restores_whole(&backups);
}

#[test]
fn a_damaged_backup_and_a_cluster_in_use_are_refused_with_nothing_changed() {
    let [old, new] = [(); 2].map(|()| TestCluster::on("single-node"));
    let node = &old.names()[0];
    pipeline(&old, node, (0..1000).map(|key| words(&format!("SET key{key} old"))));
    let (file, damaged) = (old.dir().join("backup"), old.dir().join("damaged"));
    onetrip(&old, node, ["backup", "--to"], &file).unwrap();
    assert!(onetrip(&old, node, ["backup", "--to"], &file).unwrap_err().contains("exists already"));

    let whole = fs::read(&file).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() - 40] ^= 1;
    for bytes in [&flipped, &whole[..whole.len() - 1]] {
        fs::write(&damaged, bytes).unwrap();
        assert!(
            onetrip(&new, node, ["restore", "--from"], &damaged).unwrap_err().contains("damaged")
        );
        assert_eq!(new.insist(node, &["DBSIZE"]).int(), Some(0));
    }

    onetrip(&new, node, ["restore", "--from"], &file).unwrap();
    assert_eq!(new.insist(node, &["DBSIZE"]).int(), Some(1000));
    new.insist(node, &["SET", "key1", "new"]);
    assert!(
        onetrip(&new, node, ["restore", "--from"], &file).unwrap_err().contains("already has keys")
    );
    assert_eq!(new.insist(node, &["GET", "key1"]).bytes().unwrap(), b"new");
}

#[test]
fn a_backup_restores_a_token_whose_reply_is_larger_than_any_request() {
    let [old, new] = [(); 2].map(|()| TestCluster::on("single-node"));
    let (node, letter) = (&old.names()[0], "x".repeat(1_000_000));
    for field in 0..8 {
        assert!(old.insist(node, &["HSET", "mail", &field.to_string(), &letter]).int().is_some());
    }
    // A script would do as well, but its processor time is limited, and so it may fail on a slow
    // machine.
    let claim = |cluster: &TestCluster| {
        let block = ["MULTI", "HVALS mail", "DEL mail", "ONCE claim EXEC"];
        eventually("the mail is claimed", || {
            pipeline(cluster, node, block.map(words).into_iter())
                .pop()
                .filter(|it| !is_unsettled(it))
        })
    };
    let mail = claim(&old);
    let Value::Array(replies) = &mail else { panic!("{mail}") };
    assert!(matches!(&replies[0], Value::Array(letters) if letters.len() == 8));

    let file = old.dir().join("backup");
    onetrip(&old, node, ["backup", "--to"], &file).unwrap();
    onetrip(&new, node, ["restore", "--from"], &file).unwrap();
    assert!(claim(&new) == mail, "the repeat did not get the first reply");
}

/// The fixture was written by a102b47, from seven shards that took slots in turn instead of in
/// ranges. That cluster's clock was set to the year 2127, so that its tokens and sessions never run
/// out.
#[test]
fn a_backup_in_the_first_format_restores_with_its_tokens_and_scripts() {
    let cluster = TestCluster::on("single-node");
    let (node, fixtures) =
        (&cluster.names()[0], Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures"));
    onetrip(&cluster, node, ["restore", "--from"], &fixtures.join("format-1.backup")).unwrap();
    let call = |line: String| cluster.insist(node, &line.split(' ').collect::<Vec<_>>());
    for player in 0..20 {
        let (gold, gift) = (gold(player), 100 + player as i64);
        assert_eq!(call(format!("ONCE gift-{player} INCRBY {gold} {gift}")).int(), Some(gift));
        assert_eq!(
            call(format!("EVALSHA d3c21d0c2b9ca22f82737626a27bcaf5d288f99f 1 {gold}")).int(),
            Some(gift)
        );
        assert_eq!(call(format!("HGET {} sword", items(player))).int(), Some(player as i64));
        assert!(call(format!("TTL session:{player}")).int().unwrap() > 0);
    }
    assert!(call("ONCE trade MSET {p0}:friend p1 {p1}:friend p0".into()).is_ok());
    assert_eq!(call("GET {p1}:friend".into()).bytes().unwrap(), b"nobody");
    assert_eq!(call("DBSIZE".into()).int(), Some(62));
}

#[test]
fn a_backup_replaces_no_file_that_takes_its_name_meanwhile() {
    let cluster = TestCluster::on("single-node");
    let (to, partial) = (cluster.dir().join("backup"), cluster.dir().join("backup.partial"));
    let name = to.clone();
    let at = relay(cluster.node("local-1").resp, move |_| {
        _ = partial.exists().then(|| fs::write(&name, "another").unwrap());
        false
    });
    let mut backup = Command::new(onetrip_lab::process::binary("onetrip").unwrap());
    let error = outcome(backup.args(["backup", "--at", &at, "--to"]).arg(&to)).unwrap_err();
    assert!(error.contains("the backup is in"), "{error}");
    assert_eq!(fs::read(to).unwrap(), b"another");
}

#[test]
fn a_backups_cursor_replaces_no_file() {
    let cluster = TestCluster::on("single-node");
    let (node, dir) = (&cluster.names()[0], cluster.dir().display());
    let backup = |to: &str, cursor: &str| {
        let (to, cursor) = (format!("{dir}/{to}"), format!("{dir}/{cursor}"));
        let output = cluster.onetrip(node, &["backup", "--to", &to, "--cursor", &cursor]);
        output.unwrap().status.success()
    };
    assert!(!backup("first", "./first") && !cluster.dir().join("first").exists());
    assert!(backup("cursor.new", "cursor"));
    let cursor = fs::read(cluster.dir().join("cursor")).unwrap();
    assert!(!backup("second", "cursor") && !backup("second", "cursor.new"));
    assert_eq!(fs::read(cluster.dir().join("cursor")).unwrap(), cursor);
    // Nor does the feed, when it saves that cursor by way of a draft.
    let mut feed = cluster.tool(&[node], &["feed", "--cursor", "cursor", "--exec", "cat"]);
    assert!(feed.status().unwrap().success());
    onetrip(&cluster, node, ["restore", "--from"], &cluster.dir().join("cursor.new")).unwrap();
}

/// The tool reads its file twice, so a pipe that runs dry the second time holds it halfway.
#[test]
fn a_restore_that_breaks_off_keeps_users_out_until_it_is_run_again() {
    let [old, new] = [(); 2].map(|()| TestCluster::on("single-node"));
    let node = &old.names()[0];
    let [file, other, pipe] = ["backup", "other", "pipe"].map(|name| old.dir().join(name));
    onetrip(&old, node, ["backup", "--to"], &other).unwrap();
    let value = "x".repeat(1_000_000);
    for key in 0..24 {
        assert!(old.insist(node, &["SET", &format!("key{key}"), &value]).is_ok());
    }
    onetrip(&old, node, ["backup", "--to"], &file).unwrap();

    let (whole, folder) = (fs::read(&file).unwrap(), old.dir());
    let make_pipe = |path: &Path| Command::new("mkfifo").arg(path).status().unwrap().success();
    assert!(make_pipe(&pipe) && make_pipe(&folder.join("next")));
    std::thread::scope(|scope| {
        let restore = scope.spawn(|| onetrip(&new, node, ["restore", "--from"], &pipe));
        let mut first = fs::File::options().write(true).open(&pipe).unwrap();
        fs::rename(folder.join("next"), &pipe).unwrap();
        first.write_all(&whole).unwrap();
        drop(first);
        scope.spawn(|| fs::write(&pipe, &whole[..20_000_000]));
        let broken = restore.join().unwrap().unwrap_err();
        // If the tool never came to it, the writer is still waiting for a reader.
        _ = fs::File::options().read(true).write(true).open(&pipe);
        assert!(broken.contains("broke off"), "{broken}");
    });

    let requests = ["GET key0", "INCR gold", "MGET key0 key1 key2 key3", "MSET a 1 b 2 c 3"];
    for request in requests.into_iter().chain(["ONCE t INCR gold", "DBSIZE", "SCAN 0", "FLUSHDB"]) {
        eventually(&format!("{request} is refused for the restore's sake"), || {
            let reply = new.client(node).call(&words(request)).unwrap();
            assert!(is_unsettled(&reply), "{request} was answered");
            (reply.is_error("TRYAGAIN") && reply.to_string().contains("restored")).then_some(())
        });
    }
    let half = onetrip(&new, node, ["backup", "--to"], &folder.join("half")).unwrap_err();
    assert!(half.contains("only a part"), "{half}");
    let mixed = onetrip(&new, node, ["restore", "--from"], &other).unwrap_err();
    assert!(mixed.contains("another backup"), "{mixed}");

    onetrip(&new, node, ["restore", "--from"], &file).unwrap();
    assert_eq!(new.insist(node, &["DBSIZE"]).int(), Some(24));
    assert_eq!(new.insist(node, &["ONCE", "t", "INCR", "gold"]).int(), Some(1));
}

#[test]
fn a_backup_that_fails_at_its_last_write_does_not_count_as_taken() {
    let cluster = TestCluster::on("single-node");
    let nodes = cluster.names();
    let is_noted = || {
        let page = crate::membership::get(&cluster, &nodes[0], "/metrics");
        let mut dates =
            page.lines().filter_map(|it| it.strip_prefix("onetrip_backup_timestamp_seconds "));
        dates.any(|seconds| seconds.parse::<f64>().unwrap() > 0.0)
    };
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let said = outcome(cluster.tool(&nodes, &["backup", "--to", "-"]).stdout(full)).unwrap_err();
    assert!(said.contains("not a whole backup") && !is_noted(), "{said}");
    outcome(&mut cluster.tool(&nodes, &["backup", "--to", "whole"])).unwrap();
    eventually("that one counts", || is_noted().then_some(()));
}
