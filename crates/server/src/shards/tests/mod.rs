//! One shard on one node or three, with real disks and real threads, and a client that speaks in
//! raw frames.

mod snapshots;
mod stuck;

use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use bytes::Bytes;
use onetrip_protocol::health::{Condition, Health};
use onetrip_protocol::ids::Region;
use onetrip_protocol::message::{ClientBody, ToClient, ToReplica};
use onetrip_protocol::settings::ReplicaSettings;
use onetrip_storage::DiskSettings;
use onetrip_transport::{Batch, Handler, IoPool, LinkEvents, NodeIdentity, Peer, Security};

use super::*;

/// Passes on the tickets of answered probes.
struct Probes(Sender<u64>);

impl LinkEvents for Probes {
    fn connected(&self, _: NodeId) {}

    fn frame(&self, _: NodeId, frame: Frame) {
        for (_, message) in frame.slices() {
            if let Some(ToClient { body: ClientBody::Probed { ticket, .. }, .. }) =
                ToClient::decode_short(message, 0)
            {
                self.0.send(ticket).unwrap();
            }
        }
    }
}

/// Only what is about shards gets through.
struct Peers(Arc<Shards>);

impl Handler for Peers {
    fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame) {
        self.0.peer_frame(from, lane, frame);
    }

    fn client_frame(&self, from: ClientId, frame: Frame) {
        self.0.client_frame(from, frame);
    }

    fn client_connected(&self, client: ClientId) {
        self.0.client_connected(client);
    }

    fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()> {
        self.0.stream(from, stream)
    }

    fn call(&self, _: Bytes, _: onetrip_pacing::Uptime) -> BoxFuture<Bytes> {
        Box::pin(async { Bytes::new() })
    }
}

/// Starts `node`, which is the only one of its region, with one thread and no replica.
fn start_empty(dir: &Path, node: NodeId, nodes: NodeId, shards: ShardId) -> Arc<Shards> {
    let disk =
        Disk::open(dir, DiskSettings::new(8 << 20), Arc::new(|error| panic!("{error}"))).unwrap();
    let region = node as Region;
    let identity = NodeIdentity { cluster: Some(1), node, region, boot: 1 };
    let endpoint = Endpoint::new(
        identity,
        Security::default(),
        IoPool::start(2, Duration::from_millis(2)).unwrap(),
        Default::default(),
    );
    let settings = ShardsSettings {
        node,
        region,
        disk: 0,
        shards,
        workers: 1,
        own_shards: shards.into(),
        budgets: crate::config::ReplicaBudgets {
            tail_bytes: 32 << 20,
            witness_bytes: 32 << 20,
            token_index_bytes: 32 << 20,
            in_flight_bytes: 2 << 20,
            retained_log_bytes: 32 << 20,
            outage_log_bytes: 0,
        },
        replica: ReplicaSettings::new(nodes.into()),
        ceiling_bytes: 1 << 30,
        inbox_bytes: 1 << 20,
        note_places: Vec::new(),
        snapshot_bytes_per_s: 1 << 30,
    };
    let shards = Shards::start(disk, settings, endpoint, Arc::new(|stop| panic!("{stop:?}")));
    // A background thread could otherwise close the store while the process exits, which aborts.
    std::mem::forget(shards.clone());
    shards
}

fn create_replica(shards: &Shards, shard: ShardId, nodes: NodeId) {
    let owners = vec![(0..nodes).collect(); shards.host.settings.shards.into()];
    shards.set_surroundings(Geography::default(), owners, [].into(), Arc::default());
    let voters = (0..nodes).map(|node| ReplicaId::new(node, node as Region, 1));
    shards.bootstrap(vec![(shard, voters.collect())], None, true).unwrap();
}

fn start_node(dir: &Path, node: NodeId, nodes: NodeId) -> Arc<Shards> {
    let shards = start_empty(dir, node, nodes, 1);
    create_replica(&shards, 0, nodes);
    shards
}

fn start(dir: &Path) -> (Arc<Shards>, Receiver<u64>) {
    let shards = start_node(dir, 0, 1);
    let (tell, probed) = mpsc::channel();
    shards.host.endpoint.host_client(Arc::new(Probes(tell)));
    eventually(|| serves(&shards));
    (shards, probed)
}

fn start_three(dir: &Path) -> ([Arc<Shards>; 3], Vec<Peer>) {
    let nodes = [0, 1, 2].map(|node| {
        let dir = dir.join(node.to_string());
        std::fs::create_dir(&dir).unwrap();
        start_node(&dir, node, 3)
    });
    let peers = connect(&nodes, |shards| Arc::new(Peers(shards)));
    (nodes, peers)
}

fn connect(
    nodes: &[Arc<Shards>],
    mut handler: impl FnMut(Arc<Shards>) -> Arc<dyn Handler>,
) -> Vec<Peer> {
    let listen = |(node, shards): (NodeId, &Arc<Shards>)| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        shards.host.endpoint.serve(listener, handler(shards.clone())).unwrap();
        Peer { node, region: node as Region, address, shares_shards: true }
    };
    let peers: Vec<_> = (0..).zip(nodes).map(listen).collect();
    nodes.iter().for_each(|shards| shards.host.endpoint.set_peers(&peers));
    peers
}

fn serves(shards: &Shards) -> bool {
    shards.statuses().iter().any(|replica| replica.status.serving)
}

/// By telling all that the other two are leaving. Not while nobody leads, since a majority that is
/// leaving elects nobody.
fn hand_off(nodes: &[Arc<Shards>; 3], to: NodeId) {
    eventually(|| {
        let is_led = nodes.iter().flat_map(|it| it.statuses()).any(|it| it.status.is_leader);
        for shards in nodes {
            let mut health = Health::default();
            (0..3)
                .filter(|&node| is_led && node != to)
                .for_each(|node| health.set_condition(node, Condition::Leaving));
            let owners = vec![vec![0, 1, 2]];
            shards.set_surroundings(Geography::default(), owners, [].into(), Arc::new(health));
        }
        (0..).zip(nodes).all(|(node, shards)| serves(shards) == (node == to))
    });
}

fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(60), "it never came true");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Has the node take itself for busy, until the result is dropped.
fn keep_in_rounds(shards: &Shards) -> Sender<()> {
    let (pacer, (keep, ended)) = (shards.host.endpoint.pool().pacer(), mpsc::channel());
    let (told, every) = (pacer.clone(), Duration::from_millis(10));
    thread::spawn(move || {
        while ended.recv_timeout(every) == Err(mpsc::RecvTimeoutError::Timeout) {
            told.count_listening(every);
        }
    });
    eventually(|| pacer.has_rounds());
    keep
}

/// Probes the last shard.
fn probe(shards: &Shards, ticket: u64) {
    shards.client_frame(
        shards.host.endpoint.client_id(),
        Batch::of(shards.host.settings.shards - 1, &ToReplica::<Bytes>::Probe { ticket }).into(),
    );
}

#[test]
fn a_worker_that_moves_to_an_extra_thread_and_back_loses_no_message() {
    let dir = tempfile::tempdir().unwrap();
    let shards = start_empty(dir.path(), 0, 1, 2);
    let (tell, probed) = mpsc::channel();
    shards.host.endpoint.host_client(Arc::new(Probes(tell)));
    create_replica(&shards, 1, 1);
    eventually(|| serves(&shards));

    let (mut sent, mut answered) = (Vec::new(), Vec::new());
    let mut rounds = None;
    for (step, seats) in [2, 1].repeat(20).into_iter().enumerate() {
        match step {
            20 => rounds = Some(keep_in_rounds(&shards)),
            30 => drop(rounds.take()),
            _ => {}
        }
        for number in 0..200 {
            if number == 100 {
                shards.threads.set_seats(seats);
            }
            probe(&shards, sent.len() as u64);
            sent.push(sent.len() as u64);
        }
        eventually(|| {
            answered.extend(probed.try_iter());
            answered.len() >= sent.len()
        });
        assert_eq!(answered, sent);
    }
    // The node stops with both threads running.
    shards.threads.set_seats(2);
    shards.stop();
}

#[test]
fn messages_that_do_not_decode_or_name_no_shard_are_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let (shards, probed) = start(dir.path());
    let mut batch = Batch::of(9, &ToReplica::<Bytes>::Probe { ticket: 1 });
    [&b""[..], b"\xff\xff\xff", b"\x01\x02"]
        .iter()
        .for_each(|garbage| batch.push_encoded(0, garbage));
    shards.peer_frame(1, Lane::Control, batch.clone().into());
    shards.client_frame(shards.host.endpoint.client_id(), batch.into());
    probe(&shards, 2);
    assert_eq!(probed.recv(), Ok(2));
    assert_eq!(shards.stats().malformed, 6);
    shards.stop();
}

#[tokio::test]
async fn a_marker_is_confirmed_only_if_its_leader_withheld_replies_until_told() {
    let dir = tempfile::tempdir().unwrap();
    let (shards, probed) = start(dir.path());

    // Nobody ends this pause, so the answer comes only when the leader gives up on the backup.
    let began = Instant::now();
    assert!(shards.host.backups.await_marker(1, &[0]) && shards.log_backup_marker(1, &[0]).await);
    probe(&shards, 1);
    assert_eq!(probed.recv(), Ok(1));
    assert!(began.elapsed() >= Duration::from_millis(900), "it replied during the pause");
    shards.resume_replies(1, true);

    assert!(shards.host.backups.await_marker(2, &[0]) && shards.log_backup_marker(2, &[0]).await);
    shards.resume_replies(2, true);
    eventually(|| !shards.confirmed_shards(2).is_empty());
    assert!(shards.read_page(2, 0, Bytes::new()).await.is_ok());
    assert!(
        shards.read_page(1, 0, Bytes::new()).await.is_err(),
        "a pause that timed out was confirmed"
    );
    shards.stop();
}

#[tokio::test]
async fn a_leader_commits_nothing_behind_a_marker_during_its_pause() {
    let dir = tempfile::tempdir().unwrap();
    let ((shards, _), began) = (start(dir.path()), Instant::now());
    assert!(shards.log_backup_marker(1, &[0]).await);
    while shards.log_fences(vec![0]).await.is_empty() {}
    assert!(began.elapsed() >= Duration::from_millis(900), "it committed during the pause");
    shards.stop();
}

/// On a machine too slow for two handoffs within the longest pause, the backup fails for that
/// reason.
#[tokio::test]
async fn a_marker_is_not_confirmed_if_its_leaders_term_went_away_and_came_back() {
    let dir = tempfile::tempdir().unwrap();
    let (nodes, _) = start_three(dir.path());
    let shards = &nodes[0];
    let backup = async |id| {
        assert!(
            shards.host.backups.await_marker(id, &[0]) && shards.log_backup_marker(id, &[0]).await
        );
    };
    hand_off(&nodes, 0);

    backup(1).await;
    hand_off(&nodes, 1);
    hand_off(&nodes, 0);
    shards.resume_replies(1, true);

    backup(2).await;
    shards.resume_replies(2, true);
    eventually(|| !shards.confirmed_shards(2).is_empty());
    assert!(
        shards.confirmed_shards(1).is_empty(),
        "another leader may have answered during that pause"
    );
    nodes.iter().for_each(|shards| shards.stop());
}
