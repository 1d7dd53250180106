//! Puts the services together: runs their lines, and hands each message to the one that it is for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onetrip_driver::Client;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_transport::{BoxFuture, Endpoint, Stream};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::line::{CLOSE_AFTER_SILENCE, Line, Receiver};
use crate::message::Message;
use crate::node::{Host, Node};
use crate::queues::{Queues, Ushers, keep_inquiring, run_relayed};
use crate::stale::Checkpoints;
use crate::streams::Lookout;
use crate::{PubSub, Readers, StaleReads, Waiters, relay};

/// A line that could not be connected stays open for this long, which spaces out the tries.
const REDIAL_AFTER: Duration = Duration::from_millis(200);

/// One node's part in all the services.
pub struct Services {
    /// The node's client.
    pub client: Client,
    /// Subscriptions and publications.
    pub pubsub: Arc<PubSub>,
    /// Blocking pops.
    pub waiters: Arc<Waiters>,
    /// Reads that wait for a stream's entries.
    pub readers: Readers,
    /// Reads in this region.
    pub stale_reads: Arc<StaleReads>,
    ushers: Arc<Ushers>,
    queues: Arc<Queues>,
    lookout: Lookout,
    checkpoints: Arc<Checkpoints>,
    endpoint: Endpoint,
    node: Arc<Node>,
}

impl Services {
    /// It asks each peer whether that has subscribers. Nothing else is connected or sent until a
    /// connection uses a service.
    pub fn start(endpoint: &Endpoint, client: Client, host: impl Host) -> Arc<Services> {
        let (dialer, mut new_lines) = mpsc::unbounded_channel();
        let (identity, host) = (endpoint.identity(), Box::new(host));
        let (is_removed, dialed) = Default::default();
        let node = Arc::new(Node { identity, client, host, is_removed, dialed, dialer });
        let checkpoints = Arc::new(Checkpoints::new(node.clone()));
        let waiters = Arc::new(Waiters::new(node.clone()));
        let services = Arc::new(Services {
            client: node.client.clone(),
            pubsub: Arc::new(PubSub::new(node.clone())),
            readers: Readers::new(node.clone(), waiters.clone()),
            waiters,
            lookout: Lookout::new(node.client.map().shards()),
            stale_reads: Arc::new(StaleReads::new(node.clone(), checkpoints.clone())),
            ushers: Arc::new(Ushers::new(node.clone())),
            queues: Arc::new(Queues::new(node.clone())),
            checkpoints,
            endpoint: endpoint.clone(),
            node,
        });
        let pool = endpoint.pool();
        pool.spawn(services.pubsub.clone().learn_interests());
        pool.spawn(services.pubsub.clone().keep_peers_informed());
        pool.spawn(services.pubsub.clone().keep_handing_out());
        pool.spawn(services.ushers.clone().keep_serving());
        pool.spawn(keep_inquiring(services.node.clone()));
        pool.spawn(services.queues.clone().keep_serving());
        pool.spawn(services.stale_reads.clone().keep_refreshing());
        pool.spawn(services.checkpoints.clone().keep_current());
        let (dialing, endpoint) = (services.clone(), endpoint.clone());
        pool.spawn(async move {
            while let Some(line) = new_lines.recv().await {
                endpoint.pool().spawn(dialing.clone().dial(line));
            }
        });
        services
    }

    /// Serves a connection that another node has dialed, until it ends.
    pub async fn accept(self: Arc<Self>, from: NodeId, mut stream: Stream) {
        let line = Line::new(from);
        if !self.endpoint.is_removed(from) {
            let Ok(first) = stream.recv_within(CLOSE_AFTER_SILENCE).await else { return };
            if let Ok(Message::Through(to)) = codec::decode(&first) {
                return tokio::select! {
                    _ = relay::serve(&self.endpoint, stream, to) => {}
                    () = self.endpoint.removal_of(from) => {}
                };
            }
            if line.receive(&first, &self.receiver()).await.is_err() {
                line.close();
            }
            return self.run(line, Some(stream), None).await;
        }
        line.send(&Message::Removed);
        let receiver: Receiver = Arc::new(move |line, message| {
            matches!(message, Message::Relay(..)).then(|| self.handle(line, message))?
        });
        line.run(Some(stream), &receiver).await
    }

    /// Must be given the data of each entry that a replica of this node adds to its log.
    pub fn note_entries<'a>(
        &self,
        shard: ShardId,
        entries: impl Iterator<Item = &'a [u8]> + Clone,
    ) {
        self.ushers.note_entries(shard, entries.clone());
        self.lookout.note_entries(shard, entries.clone());
        self.queues.note_entries(shard, entries);
    }

    async fn dial(self: Arc<Self>, line: Arc<Line>) {
        if line.peer == self.endpoint.identity().node {
            return self.run(line, None, None).await;
        }
        let map = self.client.map();
        let member = map.nodes.iter().find(|it| line.is_for_messages && it.id == line.peer);
        let relay = self.node.relays_for(&line).first().copied();
        let open = async {
            match relay {
                Some(relay) => relay::open(&self.endpoint, relay, line.peer).await,
                None => self.endpoint.open_services(line.peer, member.map(|it| &*it.address)).await,
            }
        };
        let opened = tokio::select! {
            opened = open => opened,
            () = self.node.better_way(&line, relay) => return line.close(),
        };
        match opened {
            Ok(stream) => self.run(line, Some(stream), relay).await,
            Err(error) => {
                tracing::debug!(peer = line.peer, %error, "could not dial a line");
                sleep(REDIAL_AFTER).await;
                line.close();
            }
        }
    }

    fn receiver(self: &Arc<Self>) -> Receiver {
        let services = self.clone();
        Arc::new(move |line, message| services.handle(line, message))
    }

    async fn run(self: Arc<Self>, line: Arc<Line>, stream: Option<Stream>, relay: Option<NodeId>) {
        let receiver = self.receiver();
        tokio::select! {
            () = line.run(stream, &receiver) => {}
            () = self.endpoint.removal_of(line.peer), if !line.is_for_messages => line.close(),
            () = self.node.better_way(&line, relay) => line.close(),
        }
        self.pubsub.handle_closed(&line);
        self.ushers.handle_closed(&line);
        self.queues.handle_closed(&line);
        self.lookout.handle_closed(&line);
    }

    fn handle(&self, line: &Arc<Line>, message: Message) -> Option<BoxFuture<()>> {
        match message {
            Message::Interest(topic, count) => self.pubsub.handle_interest(line, topic, count),
            Message::Sync(number) => self.pubsub.handle_sync(line, number),
            Message::Synced(number) => self.pubsub.handle_synced(line, number),
            Message::Publish(envelope) => return self.pubsub.handle_envelope(line, envelope, None),
            Message::PublishFrom(envelope, sender, age_us) => {
                let age = std::time::Duration::from_micros(age_us);
                return self.pubsub.handle_envelope(line, envelope, Some((sender, age)));
            }
            Message::Wait(..) | Message::Through(_) => {}
            Message::Join(number, wait) => self.queues.handle_wait(line, number, wait),
            Message::Accept(number) => self.queues.handle_accept(line, number),
            Message::Yield(number, sources, since) => {
                self.queues.handle_yield(line, number, sources, since)
            }
            Message::StandBy(number, standby) => self.queues.handle_standby(line, number, standby),
            Message::Attend(number, guest) => self.ushers.handle_attend(line, number, guest),
            Message::Expect(number, guest) => self.ushers.handle_expect(line, number, guest),
            Message::Ended(number) => self.ushers.handle_ended(line, number),
            Message::Settle(number, key) => {
                tokio::spawn(self.waiters.debts.clone().answer(line.clone(), number, key));
            }
            Message::Returning(key, is_late) => self.waiters.handle_returning(key, is_late),
            Message::Take(number, attempt) => self.ushers.handle_take(line, number, attempt),
            Message::Withdraw(number) => {
                self.ushers.handle_withdraw(line, number);
                self.queues.handle_withdraw(line, number);
                self.lookout.handle_withdraw(line, number);
            }
            Message::Follow(number, key) => self.lookout.handle_follow(line, number, key),
            Message::Refresh(asked_us) => self.checkpoints.handle_refresh(line, asked_us),
            Message::Fresh { asked_us, shard, index } => {
                self.stale_reads.handle_fresh(shard, line.instant(asked_us), index)
            }
            Message::Read(number, read) => self.checkpoints.handle_read(line, number, read),
            Message::Removed => {
                self.node.is_removed.store(true, Relaxed);
                self.waiters.stop();
            }
            Message::Relay(number, command) => {
                tokio::spawn(run_relayed(self.node.clone(), line.clone(), number, command));
            }
            Message::Ping(_) | Message::Pong(_) | Message::Answer(..) => {
                unreachable!("a line handles these itself")
            }
        }
        None
    }
}
