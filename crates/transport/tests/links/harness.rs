use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_protocol::ids::{ClientId, NodeId};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{ClusterMap, Member, MemberState};
use onetrip_transport::*;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

pub const CLUSTER: u64 = 7;
pub const SHARDS: u16 = 4;

#[derive(Debug, PartialEq)]
pub enum Heard {
    Peer(NodeId, Lane, u16, Bytes),
    Node(NodeId, Bytes),
    Client(ClientId, u16),
}

struct Recorder(UnboundedSender<Heard>, UnboundedSender<NodeId>);

impl Handler for Recorder {
    fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame) {
        frame
            .items()
            .for_each(|(shard, message)| _ = self.0.send(Heard::Peer(from, lane, shard, message)));
    }

    fn node_message(&self, from: NodeId, message: Bytes) {
        let _ = self.0.send(Heard::Node(from, message));
    }

    fn client_frame(&self, from: ClientId, frame: Frame) {
        frame.items().for_each(|(shard, _)| _ = self.0.send(Heard::Client(from, shard)));
    }

    fn peer_hung_up(&self, node: NodeId) {
        _ = self.1.send(node);
    }

    fn client_connected(&self, _client: ClientId) {}

    fn stream(&self, _from: NodeId, mut stream: Stream) -> BoxFuture<()> {
        Box::pin(async move {
            while let Ok(chunk) = stream.recv().await {
                let _ = stream.send(&chunk).await;
            }
        })
    }

    fn call(&self, request: Bytes, asked_after: onetrip_pacing::Uptime) -> BoxFuture<Bytes> {
        let age_ms = asked_after.elapsed().as_millis().to_string();
        Box::pin(async move { if request == "age" { age_ms.into() } else { request } })
    }
}

/// An endpoint that records messages, and echoes streams and calls.
pub struct TestNode {
    pub endpoint: Endpoint,
    pub address: String,
    pub heard: UnboundedReceiver<Heard>,
    pub hang_ups: UnboundedReceiver<NodeId>,
}

impl TestNode {
    pub fn start(node: NodeId, security: Security) -> TestNode {
        let pool = IoPool::start(1, Duration::from_micros(200)).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let identity = NodeIdentity { cluster: Some(CLUSTER), node, region: node as u8, boot: 1 };
        let endpoint = Endpoint::new(identity, security, pool, Default::default());
        let (sender, heard) = unbounded_channel();
        let (tell_hang_up, hang_ups) = unbounded_channel();
        endpoint.serve(listener, Arc::new(Recorder(sender, tell_hang_up))).unwrap();
        endpoint.set_map(&map(&address));
        TestNode { endpoint, address, heard, hang_ups }
    }

    pub fn link_to(&self, node: NodeId, address: &str) {
        self.endpoint.set_peers(&[Peer {
            node,
            region: node as u8,
            address: address.into(),
            shares_shards: false,
        }]);
    }

    pub async fn next(&mut self) -> Heard {
        tokio::time::timeout(Duration::from_secs(30), self.heard.recv())
            .await
            .expect("nothing arrived")
            .unwrap()
    }
}

pub fn map(address: &str) -> ClusterMap {
    let member = Member {
        id: 0,
        name: "a".into(),
        region: 0,
        address: address.into(),
        state: MemberState::Active,
    };
    ClusterMap::initial(CLUSTER, vec!["here".into()], SHARDS, vec![member])
}

pub fn raw(shard: u16, message: &[u8]) -> Batch {
    let mut batch = Batch::default();
    batch.push_encoded(shard, message);
    batch
}

/// A node's TLS with a certificate from `issuer`, that trusts `trusted` too. Also a client's.
pub fn tls(issuer: &Authority, trusted: &Authority) -> (NodeTls, ClientTls) {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, bytes: &[u8]| {
        let path = folder.path().join(name);
        std::fs::write(&path, bytes).unwrap();
        path
    };
    let authorities =
        [issuer, trusted].map(|authority| authority.certificate().unwrap().pem).concat();
    let (ca, own) = (write("ca", authorities.as_bytes()), issuer.issue("node", &[]).unwrap());
    let node =
        NodeTls::load(&ca, &write("cert", own.pem.as_bytes()), &write("key", own.key.expose()));
    (node.unwrap(), ClientTls::load(&ca).unwrap())
}
