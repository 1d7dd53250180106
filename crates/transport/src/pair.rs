//! The one link between two nodes' clients and replicas.
//!
//! Every node is both a client of the others and their server. All of that traffic shares one link
//! for each pair of nodes, so that a node's requests, its answers and TCP's acknowledgements travel
//! in the same packets. The node with the lower id dials. Each item says whom it is for (see
//! [`Addressee`]).
//!
//! Between regions the link has [spare connections](crate::turns). Within a region it has one: a
//! lost packet is soon sent again there, and forwarded requests that overtook each other would be
//! turned away. The link ends when any of its connections does, so that both clients learn that
//! messages may have been lost.

use std::sync::Arc;

use onetrip_protocol::ids::{ClientId, NodeId};
use onetrip_protocol::message::Lane;
use tokio::task::AbortHandle;

use crate::dial::Backoff;
use crate::{
    Addressee, Batch, Dialer, Endpoint, Error, Frame, IoThread, Link, LinkEvents, NODE_CHANNEL,
    Stream, connection,
};

/// The first, and its spares. Four have carried a node's peak load with 1% of its packets lost.
const CONNECTIONS_BETWEEN_REGIONS: usize = 4;

impl Endpoint {
    /// The id of this node's own client. It differs each time the node starts.
    pub fn client_id(&self) -> ClientId {
        self.0.client_id
    }

    /// Gives `events` all that nodes send to this node's client. Until then they are turned away.
    /// Call it once.
    pub fn host_client(&self, events: Arc<dyn LinkEvents>) {
        assert!(self.0.own_client.set(events).is_ok(), "a node has one client");
        // A queue even to ourselves, so that neither end runs under the other's locks.
        let (link, thread) = (self.new_pair_link(), self.0.pool.pick());
        let (endpoint, node, client) = (self.clone(), self.identity().node, self.client_id());
        let receive = move |frame| endpoint.pair_frame(node, client, frame);
        thread.spawn(connection::run_local(link.add_writer(thread.clone()), receive));
        self.add_pair(node, client, link);
    }

    /// Keeps a connection to `node`, if it is for this node to dial, until the returned task is
    /// aborted.
    pub fn pair_with(&self, node: NodeId, address: &str) -> Option<AbortHandle> {
        if node <= self.identity().node {
            return None;
        }
        let (endpoint, address, thread) =
            (self.clone(), address.to_owned(), self.0.pool.pick().clone());
        let dialing_thread = thread.clone();
        let dial = async move {
            let (dialer, mut backoff) =
                (endpoint.dialer().with_client(endpoint.client_id()), Backoff::new());
            loop {
                let outcome = async {
                    let (stream, welcome) =
                        dialer.open(&address, Some(node), Lane::Client as u8).await?;
                    backoff.note_connected();
                    let pair = endpoint.begin_pair(node, welcome.client);
                    if welcome.from.region != endpoint.identity().region {
                        (1..CONNECTIONS_BETWEEN_REGIONS)
                            .for_each(|_| pair.widen(&dialer, &address));
                    }
                    pair.run(thread.clone(), stream).await
                };
                let error = outcome.await.err().unwrap_or(Error::Closed);
                backoff.pause(node, &address, Lane::Client, &error).await;
            }
        };
        Some(dialing_thread.spawn(dial).abort_handle())
    }

    /// Call when a pair's first connection is up, whichever end dialed it. It gets a new link, so
    /// that nothing that was queued for one process of the other node reaches the next.
    pub(crate) fn begin_pair(&self, node: NodeId, client: ClientId) -> Pair {
        let link = self.new_pair_link();
        self.add_pair(node, client, link.clone());
        Pair { endpoint: self.clone(), node, client, link }
    }

    /// The pair that a further connection from this process of `node` belongs to.
    pub(crate) fn find_pair(&self, node: NodeId, client: ClientId) -> Option<Pair> {
        let (known, link) = self.0.clients.read().by_node.get(&node)?.clone();
        (known == client).then(|| Pair { endpoint: self.clone(), node, client, link })
    }

    fn new_pair_link(&self) -> Link {
        Link::new(self.0.dialer.queue_bound_bytes(Lane::Client))
    }

    /// Whether the connection with `node` is up now.
    pub fn is_paired_with(&self, node: NodeId) -> bool {
        self.0.clients.read().by_node.contains_key(&node)
    }

    /// Sends from this node's client. False if any of it was dropped.
    pub fn send_to_node(&self, node: NodeId, batch: &Batch) -> bool {
        self.0.clients.read().by_node.get(&node).is_some_and(|(_, link)| link.send_answers(batch))
    }

    /// See [`Link::is_congested`].
    pub fn is_congested(&self, node: NodeId) -> bool {
        self.0.clients.read().by_node.get(&node).is_some_and(|(_, link)| link.is_congested())
    }

    /// Call about once a second. A connection is found dead only by sending on it, and until the
    /// dialing end has found that, a node that has lost power and come back has no connection at
    /// all.
    pub fn ping_pairs(&self) {
        for (_, link) in self.0.clients.read().by_node.values() {
            link.send_one(Addressee::Client, NODE_CHANNEL, &());
        }
    }

    fn pair_frame(&self, node: NodeId, client: ClientId, frame: Frame) {
        if let Some(handler) = self.0.handler.get() {
            handler.client_frame(client, frame.clone());
        }
        self.own_client().frame(node, frame);
    }

    fn add_pair(&self, node: NodeId, client: ClientId, link: Link) {
        let old = self.0.clients.write().by_node.insert(node, (client, link.clone()));
        if let Some((old_client, old_link)) = old {
            self.remove_client(old_client, &old_link);
            old_link.close();
            self.own_client().disconnected(node);
        }
        self.add_client(client, link);
        self.own_client().connected(node);
    }

    fn remove_pair(&self, node: NodeId, link: &Link) {
        let mut links = self.0.clients.write();
        if links.by_node.get(&node).is_some_and(|(_, current)| current.is_same(link)) {
            let (client, _) = links.by_node.remove(&node).expect("it was just found");
            links.by_client.remove(&client);
            drop(links);
            self.own_client().disconnected(node);
        }
    }

    fn own_client(&self) -> &dyn LinkEvents {
        &**self.0.own_client.get().expect("no node is paired with before that")
    }
}

/// What one connection holds of its pair. Dropping it ends the link and all its connections, be it
/// because this one has failed or because its task was aborted.
#[derive(Clone)]
pub(crate) struct Pair {
    endpoint: Endpoint,
    node: NodeId,
    client: ClientId,
    link: Link,
}

impl Pair {
    /// Serves one connection. The calling task must be on `thread`.
    pub async fn run(self, thread: IoThread, mut stream: Stream) -> Result<(), Error> {
        stream.expects_bursts = self.endpoint.shares_shards_with(self.node);
        let receive = |frame| {
            self.endpoint.pair_frame(self.node, self.client, frame);
            Ok(())
        };
        let writer = self.link.add_writer(thread);
        tokio::select! {
            outcome = connection::run(stream, Lane::Client, &writer, receive) => outcome,
            () = self.endpoint.removal_of(self.node) => Err(Error::Closed),
        }
    }

    /// Dials one more connection, and serves it on the next thread.
    fn widen(&self, dialer: &Dialer, address: &str) {
        let (pair, dialer, address) =
            (self.clone(), dialer.clone().joining_pair(), address.to_owned());
        let thread = self.endpoint.0.pool.pick().clone();
        thread.clone().spawn(async move {
            let (stream, welcome) =
                dialer.open(&address, Some(pair.node), Lane::Client as u8).await?;
            // The node may have restarted since the first connection was made.
            if welcome.client != pair.client {
                return Err(Error::Closed);
            }
            pair.run(thread, stream).await
        });
    }
}

impl Drop for Pair {
    fn drop(&mut self) {
        self.endpoint.remove_pair(self.node, &self.link);
        self.link.close();
    }
}
