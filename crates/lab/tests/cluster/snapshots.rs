//! Machines whose hypervisor says that they were loaded from a snapshot.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use onetrip_lab::UpOptions;
use onetrip_lab::check::nemesis::disks;

use crate::harness::{TestCluster, preload};

const COUNTER_AT: u64 = 104;

#[test]
fn nodes_say_nothing_more_once_they_are_loaded_from_a_snapshot_and_start_again() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("page");
    let page = File::create(&path).unwrap();
    page.set_len(4096).unwrap();
    for (at, bytes) in [(0, &b"VCLK"[..]), (4, &4096u32.to_le_bytes()), (24, &256u64.to_le_bytes())]
    {
        page.write_all_at(bytes, at).unwrap();
    }
    let env = vec![preload("vmclock", dir.path()), format!("VMCLOCK={}", path.display())];
    let topology = Some("three-regions".into());
    let cluster = TestCluster::with(|options| UpOptions { env, topology, ..options });
    assert!(cluster.insist("eu-1", &["ONCE", "1", "SET", "gold", "7"]).is_ok());
    let mut client = cluster.client("eu-1");
    assert!(client.call(&["PING"]).is_ok());

    page.write_all_at(&[1], COUNTER_AT).unwrap();
    let reply = client.call(&["PING"]);
    assert!(reply.is_err(), "the old process answered {reply:?}");

    assert_eq!(cluster.insist("eu-1", &["GET", "gold"]).int(), Some(7));
    cluster.assert_settles();
    for node in cluster.cluster().unwrap().nodes {
        let log = fs::read_to_string(&node.log).unwrap();
        assert_eq!(log.matches("was loaded from a snapshot; starting again").count(), 1, "{log}");
        assert!(!disks::take_set_aside(&node.data));
    }
}
