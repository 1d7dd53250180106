//! Snapshots whose streams the test holds, breaks or lets through.

use super::*;
use crate::shards::snapshot::{Offer, transfers};

/// Well short of the time after which a stream that stands still is given up.
const SOON: Duration = Duration::from_secs(45);
/// Several times what a leader takes to begin again after a failure. On a machine that is slower
/// still, the test passes without proving anything.
const TIME_TO_REPEAT: Duration = Duration::from_secs(3);

type Streams = Receiver<(NodeId, Stream)>;

/// Hands the test each stream, with its sender.
struct Intercepted(Peers, Sender<(NodeId, Stream)>);

impl Handler for Intercepted {
    fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame) {
        self.0.peer_frame(from, lane, frame);
    }

    fn client_frame(&self, _: ClientId, _: Frame) {}

    fn client_connected(&self, _: ClientId) {}

    fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()> {
        _ = self.1.send((from, stream));
        Box::pin(async {})
    }

    fn call(&self, request: Bytes, asked_after: onetrip_pacing::Uptime) -> BoxFuture<Bytes> {
        self.0.call(request, asked_after)
    }
}

/// Three nodes, of which the last has lost its disk. Each comes with the streams that it is sent.
fn start_with_one_empty(dir: &Path) -> ([Arc<Shards>; 3], [Streams; 3]) {
    let nodes = [0, 1, 2].map(|node| {
        let dir = dir.join(node.to_string());
        std::fs::create_dir(&dir).unwrap();
        if node < 2 { start_node(&dir, node, 3) } else { start_empty(&dir, node, 3, 1) }
    });
    let mut streams = Vec::new();
    connect(&nodes, |shards| {
        let (tell, told) = mpsc::channel();
        streams.push(told);
        Arc::new(Intercepted(Peers(shards), tell))
    });
    (nodes, streams.try_into().unwrap())
}

#[test]
fn the_failure_of_an_earlier_snapshot_does_not_begin_another_beside_the_present_one() {
    let dir = tempfile::tempdir().unwrap();
    let (nodes, [sources @ .., streams]) = start_with_one_empty(dir.path());
    let next_from = |node| loop {
        let (from, stream) = streams.recv_timeout(SOON).unwrap();
        if from == node {
            break stream;
        }
    };
    // Members do not change while a majority says that it is leaving.
    let stay = |shards: &Arc<Shards>| {
        shards.set_surroundings(
            Geography::default(),
            vec![vec![0, 1, 2]],
            [].into(),
            Arc::default(),
        )
    };
    hand_off(&nodes, 0);
    nodes.iter().for_each(stay);
    nodes[2].join(0).unwrap();
    let earlier = next_from(0);
    hand_off(&nodes, 1);
    hand_off(&nodes, 0);
    let mut present = next_from(0);

    let leads = || nodes[0].statuses().first().map(|it| (it.status.serving, it.status.term));
    let before = leads();
    drop(earlier);
    thread::sleep(TIME_TO_REPEAT);
    for (_, later) in streams.try_iter().filter(|&(from, _)| from == 0) {
        // On a crowded machine an election may come between, and the new leader must begin anew.
        assert_ne!(leads(), before, "two copies are being sent at once");
        present = later;
    }

    let receive = |from, stream| nodes[2].host.endpoint.pool().spawn(nodes[2].stream(from, stream));
    nodes.iter().for_each(stay);
    receive(0, present);
    eventually(|| {
        streams.try_iter().for_each(|(from, stream)| _ = receive(from, stream));
        for (source, requests) in nodes.iter().zip(&sources) {
            let serve =
                |(from, stream)| _ = source.host.endpoint.pool().spawn(source.stream(from, stream));
            requests.try_iter().for_each(serve);
        }
        nodes[2].statuses().iter().any(|replica| replica.status.is_voter)
    });
    nodes.iter().for_each(|shards| shards.stop());
}

#[test]
fn a_node_that_reads_no_snapshots_holds_up_none_to_another() {
    let dir = tempfile::tempdir().unwrap();
    let (nodes, [_, stuck, healthy]) = start_with_one_empty(dir.path());
    let host = &nodes[0].host;
    let transfers = Arc::new(transfers::Transfers::default());
    transfers.set_leading(Some(1));
    let send = |node: NodeId, serial| {
        let to = ReplicaId::new(node, node as Region, serial);
        let offer = Offer { shard: 0, from: ReplicaId::new(0, 0, 0), to, term: 1 };
        let (number, transfers) = (transfers.begin(to), transfers.clone());
        host.endpoint.pool().spawn(snapshot::send(host.clone(), offer, number, transfers));
    };
    (0..20).for_each(|serial| send(1, serial));
    let _unread = stuck.recv_timeout(SOON).unwrap();
    send(2, 0);
    healthy.recv_timeout(SOON).expect("it waits behind the other node's");
    nodes.iter().for_each(|shards| shards.stop());
}
