//! One shard on one node, with a real disk and real threads, and a client that speaks in raw frames.

use std::sync::mpsc::{self, Receiver, Sender};

use bytes::Bytes;
use onetrip_protocol::message::{ClientBody, ToClient, ToReplica};
use onetrip_storage::DiskSettings;
use onetrip_transport::{Batch, IoPool, LinkEvents, Membership, Security};

use super::*;

const CLIENT: ClientId = 7;

/// Passes on the tickets of answered probes.
struct Probes(Sender<u64>);

impl LinkEvents for Probes {
    fn connected(&self, _: NodeId) {}

    fn frame(&self, _: NodeId, frame: Frame) {
        for (_, message) in frame.slices() {
            if let Ok(ToClient { body: ClientBody::Probed { ticket, .. }, .. }) = codec::decode(message) {
                self.0.send(ticket).unwrap();
            }
        }
    }
}

fn start(dir: &std::path::Path) -> (Arc<Shards>, Receiver<u64>) {
    let disk = Disk::open(dir, DiskSettings::new(8 << 20), Arc::new(|error| panic!("{error}"))).unwrap();
    let membership = Membership { cluster: Some(1), node: 0, region: 0, boot: 1 };
    let endpoint =
        Endpoint::new(membership, Security::default(), IoPool::start(1, Duration::ZERO).unwrap(), 1 << 20);
    let (tell, probed) = mpsc::channel();
    endpoint.local_link(CLIENT, Arc::new(Probes(tell)));
    let settings = ShardsSettings {
        node: 0,
        region: 0,
        shards: 1,
        workers: 1,
        slot: Duration::ZERO,
        replica: ReplicaSettings::new(1),
        inbox_bytes: 1 << 20,
        snapshot_bytes_per_s: 1 << 30,
    };
    let shards = Shards::start(disk, settings, endpoint, Arc::new(|stop| panic!("{stop:?}")));
    shards.set_surroundings(Geography::default(), vec![vec![0]], Vec::new());
    shards.found(vec![(0, vec![ReplicaId::new(0, 0, 1)])]).unwrap();
    eventually(|| shards.statuses().iter().any(|replica| replica.status.serving));
    (shards, probed)
}

fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(60), "it never came true");
        thread::sleep(Duration::from_millis(5));
    }
}

fn probe(shards: &Shards, ticket: u64) {
    shards.client_frame(CLIENT, Batch::of(0, &ToReplica::Probe { ticket }).into());
}

#[test]
fn messages_that_do_not_decode_or_name_no_shard_are_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let (shards, probed) = start(dir.path());
    let mut batch = Batch::of(9, &ToReplica::Probe { ticket: 1 });
    [&b""[..], b"\xff\xff\xff", b"\x01\x02"].iter().for_each(|garbage| batch.push_encoded(0, garbage));
    shards.peer_frame(1, Lane::Control, batch.clone().into());
    shards.client_frame(CLIENT, batch.into());
    probe(&shards, 2);
    assert_eq!(probed.recv(), Ok(2));
    assert_eq!(shards.stats().malformed, 6);
    shards.stop();
}

#[tokio::test]
async fn a_cut_is_sealed_only_if_its_leader_kept_silent_until_told() {
    let dir = tempfile::tempdir().unwrap();
    let (shards, probed) = start(dir.path());

    // Nobody ends this silence, so the answer comes only when the leader gives up on the cut.
    let began = Instant::now();
    assert!(shards.await_cut(1, &[0]) && shards.cut(1, &[0]).await);
    probe(&shards, 1);
    assert_eq!(probed.recv(), Ok(1));
    assert!(began.elapsed() >= Duration::from_millis(900), "it spoke during the silence");
    shards.end_silence(1, true);

    assert!(shards.await_cut(2, &[0]) && shards.cut(2, &[0]).await);
    shards.end_silence(2, true);
    eventually(|| !shards.sealed_shards(2).is_empty());
    assert!(shards.read_cut(2, 0, Bytes::new()).await.is_ok());
    assert!(shards.read_cut(1, 0, Bytes::new()).await.is_err(), "a broken silence was sealed");
    shards.stop();
}
