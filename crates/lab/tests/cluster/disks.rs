//! Disks that forget, lie or fail.

use std::fs::{self, File};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use onetrip_lab::check::health::{self, Status, Verdict};
use onetrip_lab::check::nemesis::disks;
use onetrip_lab::process::{binary, spawn_tied};
use onetrip_lab::{Fault, NodeState, UpOptions};
use tempfile::TempDir;

use crate::failures::{assert_all_there_once, with_unordered_writes};
use crate::harness::{TestCluster, eventually, is_unsettled};
use crate::load::{Load, under_load};

/// Once eu-1 has caught up it must be a full member: a majority that needs it has to serve.
fn rely_on_eu(cluster: &TestCluster, load: &Load) {
    cluster.apply(Fault::start(["eu-1"]));
    cluster.wait_until("eu-1 has caught up", Status::is_whole);
    cluster.apply(Fault::kill(["us-east-1", "us-west-1"]));
    load.wait_for_progress();
    cluster.apply(Fault::start(["us-east-1", "us-west-1"]));
}

#[test]
fn a_node_with_an_empty_disk_catches_up() {
    let cluster = TestCluster::start();
    under_load(&cluster, |load| {
        cluster.apply(Fault::wipe(["eu-1"]));
        rely_on_eu(&cluster, load);
    });
}

#[test]
fn a_node_with_an_old_disk_notices_and_catches_up() {
    let cluster = TestCluster::start();
    let (data, copy) = (cluster.node("eu-1").data, cluster.dir().join("copy"));
    under_load(&cluster, |load| {
        cluster.apply(Fault::pause(["eu-1"]));
        disks::copy(&data, &copy).unwrap();
        cluster.apply(Fault::resume(["eu-1"]));
        (0..3).for_each(|_| load.wait_for_progress());
        cluster.apply(Fault::kill(["eu-1"]));
        disks::copy(&copy, &data).unwrap();
        rely_on_eu(&cluster, load);
    });
    assert!(disks::take_set_aside(&data));
}

/// The first record of a key is long since committed, so the node may never read it again.
#[test]
fn damage_to_an_old_record_does_no_harm() {
    let cluster = TestCluster::start();
    under_load(&cluster, |load| {
        cluster.apply(Fault::kill(["eu-1"]));
        flip_in_log(&cluster.node("eu-1").data, b"{player0}:count", |places| places.first());
        rely_on_eu(&cluster, load);
    });
}

#[test]
fn a_witness_with_a_corrupt_record_notices_and_catches_up() {
    let (cluster, keys) = with_unordered_writes();
    let data = cluster.node("eu-1").data;
    cluster.apply(Fault::kill(["eu-1", "us-east-1"]));
    flip_in_log(&data, b"eu-1:0", |places| places.last());
    cluster.apply(Fault::Heal);
    cluster.apply(Fault::start(["eu-1"]));
    assert_all_there_once(&cluster, "eu-1", &keys);

    cluster.apply(Fault::start(["us-east-1"]));
    cluster.assert_settles();
    assert!(disks::take_set_aside(&data));
}

/// No machine has room for such stacks, so every attempt to start a thread fails.
#[test]
fn a_node_that_can_start_no_thread_leaves_its_data_alone() {
    let cluster = TestCluster::on("three-regions");
    let node = cluster.node(&cluster.names()[0]);
    cluster.apply(Fault::kill([&node.name]));
    let mut serve = Command::new(binary("onetrip").unwrap());
    serve.args(["serve", "--config"]).arg(cluster.dir().join(format!("{}.toml", node.name)));
    let ended = serve.env("RUST_MIN_STACK", (1u64 << 50).to_string()).output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(said.contains("raft-engine") && !node.data.join("set-aside").exists(), "{said}");
}

/// A pipe in place of the node file holds the start up, and then reads as a damaged file.
#[test]
fn a_node_that_is_told_to_stop_does_not_start_again_to_set_its_data_aside() {
    let cluster = TestCluster::on("three-regions");
    let node = cluster.node(&cluster.names()[0]);
    cluster.apply(Fault::kill([&node.name]));
    let node_file = node.data.join("node");
    fs::remove_file(&node_file).unwrap();
    assert!(Command::new("mkfifo").arg(&node_file).status().unwrap().success());
    let mut serve = Command::new(binary("onetrip").unwrap());
    serve.args(["serve", "--config"]).arg(&node.config).stderr(Stdio::null());
    let mut process = spawn_tied(serve).unwrap();
    let pipe = eventually("it reads its node file", || {
        File::options().write(true).custom_flags(libc::O_NONBLOCK).open(&node_file).ok()
    });
    // SAFETY: `kill` has no preconditions.
    unsafe { libc::kill(process.id() as i32, libc::SIGTERM) };
    drop(pipe);
    assert!(eventually("it has ended", || process.try_wait().unwrap()).success());

    cluster.apply(Fault::start([&node.name]));
    cluster.assert_settles();
    assert!(disks::take_set_aside(&node.data));
}

fn places(bytes: &[u8], of: &[u8]) -> Vec<usize> {
    bytes
        .windows(of.len())
        .enumerate()
        .filter(|(_, window)| *window == of)
        .map(|(at, _)| at)
        .collect()
}

/// Flips a bit in one of the places where a short write-ahead log holds `text`.
fn flip_in_log(data: &Path, text: &[u8], choose: fn(&[usize]) -> Option<&usize>) {
    let path = data.join("log/0000000000000001.raftlog");
    let mut bytes = fs::read(&path).unwrap();
    let at = *choose(&places(&bytes, text)).expect("the log holds the text");
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn nodes_that_forgot_do_not_make_a_majority() {
    let (cluster, keys) = with_unordered_writes();
    // Of the three witnesses of us-east's players, only eu-1 now remembers, and it is down.
    cluster.apply(Fault::kill(["eu-1"]));
    cluster.apply(Fault::wipe(["us-east-1", "us-west-1"]));
    cluster.apply(Fault::Heal);
    cluster.apply(Fault::start(["us-east-1", "us-west-1"]));
    for node in ["asia-1", "sa-1", "us-east-1"] {
        cluster.assert_silent(node, &keys[0]);
    }

    cluster.apply(Fault::start(["eu-1"]));
    assert_all_there_once(&cluster, "us-east-1", &keys);
    cluster.assert_settles();
}

#[test]
fn verify_fails_on_a_replica_that_was_tampered_with() {
    let cluster = TestCluster::start();
    assert!(cluster.insist("eu-1", &["ONCE", "1", "SET", "gold", "1000001"]).is_ok());
    cluster.assert_settles();
    cluster.apply(Fault::term(["sa-1"]));
    assert!(matches!(health::verify(&cluster).unwrap(), Verdict::NotCompared(_)));

    tamper(&cluster.node("sa-1").data.join("store"), b"1000001", b"9000001");
    cluster.apply(Fault::start(["sa-1"]));
    cluster.wait_until("sa-1 is back", Status::is_whole);
    let verdict = health::verify(&cluster).unwrap();
    assert!(matches!(&verdict, Verdict::Differ(report) if report.contains("sa-1")), "{verdict:?}");
}

/// Edits the store through RocksDB, so that every checksum is right.
fn tamper(store: &Path, from: &[u8], to: &[u8]) {
    let options = rust_rocksdb::Options::default();
    let families = rust_rocksdb::DB::list_cf(&options, store).unwrap();
    let db = rust_rocksdb::DB::open_cf(&options, store, &families).unwrap();
    let mut edits = 0;
    for family in families.iter().map(|name| db.cf_handle(name).unwrap()) {
        for (key, mut value) in
            db.iterator_cf(&family, rust_rocksdb::IteratorMode::Start).map(Result::unwrap)
        {
            if let Some(&at) = places(&value, from).first() {
                value[at..at + to.len()].copy_from_slice(to);
                db.put_cf(&family, key, value).unwrap();
                edits += 1;
            }
        }
        db.flush_cf(&family).unwrap();
    }
    assert!(edits > 0, "the value is not in the store");
}

/// A cluster whose nodes run with `bad_disk.c`.
struct BadDisks {
    cluster: TestCluster,
    flags: TempDir,
}

impl BadDisks {
    fn start() -> BadDisks {
        let flags = tempfile::tempdir().unwrap();
        let library = flags.path().join("bad_disk.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/bad_disk.c");
        let built = Command::new("cc")
            .args(["-shared", "-fPIC", source, "-ldl", "-o"])
            .arg(&library)
            .status();
        assert!(built.unwrap().success());
        let env = vec![
            format!("LD_PRELOAD={}", library.display()),
            format!("BAD_DISK={}", flags.path().display()),
        ];
        BadDisks { cluster: TestCluster::with(|options| UpOptions { env, ..options }), flags }
    }

    /// Gives three regions the fault, which leaves too few good disks for any write.
    fn spoil_majority(&self, fault: &str) -> Vec<PathBuf> {
        assert!(self.cluster.insist("us-east-1", &["ONCE", "1", "SET", "gold", "1"]).is_ok());
        self.cluster.assert_settles();
        let flag = |name| {
            self.flags.path().join(format!("{}.{fault}", self.cluster.node(name).pid.unwrap()))
        };
        let flags = Vec::from(SPOILED.map(flag));
        flags.iter().for_each(|flag| fs::write(flag, "").unwrap());
        flags
    }

    /// Writes the key whose witnesses are known, and a new one, and expects no acknowledgement.
    fn assert_acknowledges_nothing(&self) {
        for key in ["gold", "silver"] {
            let mut client = self.cluster.client("us-east-1");
            client.set_timeout(Duration::from_secs(2)).unwrap();
            let reply = client.call(&["ONCE", key, "INCR", key]).ok();
            assert!(reply.as_ref().is_none_or(is_unsettled), "{reply:?}");
        }
    }

    fn assert_recovers(&self) {
        assert_eq!(self.cluster.insist("sa-1", &["ONCE", "gold", "INCR", "gold"]).int(), Some(2));
        assert_eq!(
            self.cluster.insist("sa-1", &["ONCE", "silver", "INCR", "silver"]).int(),
            Some(1)
        );
        self.cluster.assert_settles();
    }

    fn assert_nodes_stop_and_say(&mut self, fault: &str, complaint: &str) {
        self.cluster.expect_to_end(&SPOILED);
        self.spoil_majority(fault);
        self.assert_acknowledges_nothing();
        for name in SPOILED {
            eventually("the node stops", || {
                (self.cluster.node(name).state == NodeState::Exited).then_some(())
            });
            let log = fs::read_to_string(self.cluster.node(name).log).unwrap();
            assert!(log.contains(complaint) && !log.contains("panicked"), "{log}");
        }
        self.cluster.apply(Fault::start(SPOILED));
        self.assert_recovers();
        assert!(!SPOILED.iter().any(|name| disks::take_set_aside(&self.cluster.node(name).data)));
    }
}

/// The leaders' regions are spared, so that it is the witnesses and followers who must hold back.
const SPOILED: [&str; 3] = ["eu-1", "asia-1", "sa-1"];

#[test]
fn no_write_is_acknowledged_before_a_majority_has_synced() {
    let disks = BadDisks::start();
    let flags = disks.spoil_majority("sync-hangs");
    disks.assert_acknowledges_nothing();
    flags.iter().for_each(|flag| fs::remove_file(flag).unwrap());
    disks.assert_recovers();
}

#[test]
fn a_failed_fsync_is_never_acknowledged() {
    BadDisks::start().assert_nodes_stop_and_say("sync-fails", "Input/output error");
}

#[test]
fn a_full_disk_is_never_acknowledged() {
    BadDisks::start().assert_nodes_stop_and_say("full", "No space left on device");
}

#[test]
fn a_bad_sector_is_damage_but_a_disk_that_fails_everywhere_keeps_its_data() {
    let BadDisks { mut cluster, flags: _flags } = BadDisks::start();
    assert!(cluster.insist("eu-1", &["ONCE", "1", "SET", "gold", "1"]).is_ok());
    cluster.assert_settles();
    cluster.expect_to_end(&["eu-1"]);
    cluster.apply(Fault::kill(["eu-1"]));
    let data = cluster.node("eu-1").data;
    let spoil = |ending: &str| {
        for file in fs::read_dir(data.join("store")).unwrap().map(|it| it.unwrap().path()) {
            let mode = if file.to_string_lossy().ends_with(ending) { 0o1600 } else { 0o600 };
            fs::set_permissions(file, fs::Permissions::from_mode(mode)).unwrap();
        }
    };
    spoil("");
    cluster.apply(Fault::start(["eu-1"]));
    eventually("it stops", || (cluster.node("eu-1").state == NodeState::Exited).then_some(()));
    assert!(!disks::take_set_aside(&data));

    // One that it has tried to read. A kill during a flush leaves a table that nothing reads.
    let log = fs::read_to_string(cluster.node("eu-1").log).unwrap();
    let table = log.split([' ', ':']).rfind(|word| word.ends_with(".sst")).expect(&log);
    spoil(table);
    cluster.apply(Fault::start(["eu-1"]));
    cluster.assert_settles();
    assert!(disks::take_set_aside(&data));
}

#[test]
fn a_routine_save_of_the_node_file_waits_for_room() {
    let disks = BadDisks::start();
    for flag in disks.spoil_majority("drafts-full") {
        eventually("the node has tried again", || {
            disks.cluster.insist("us-east-1", &["SET", "junk", "1"]);
            (flag.metadata().unwrap().len() > 1).then_some(())
        });
    }
    disks.assert_recovers();
}
