//! The parts of a running node, for whatever has to report on it or steer it.

use std::sync::mpsc::SyncSender;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use onetrip_client::Client;
use onetrip_commands::{Command, Reply};
use onetrip_protocol::geography::Geography;
use onetrip_protocol::ids::{MAX_REGIONS, NodeId, Regions};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{ClusterMap, Phase};
use onetrip_storage::Disk;
use onetrip_transport::{Batch, Endpoint, NODE_CHANNEL};
use tokio::sync::watch;

use super::driver::Event;
use super::switchboard::NodeMessage;
use crate::admin::Polls;
use crate::config::{Config, Resources};
use crate::shards::Shards;

/// What the node's state machine last knew.
#[derive(Debug, PartialEq)]
pub struct Outlook {
    pub phase: Phase,
    pub waiting_for: Option<String>,
    pub map: Option<Arc<ClusterMap>>,
    pub geography: Geography,
    pub leaving: Vec<NodeId>,
    /// This node among them.
    pub up: Vec<NodeId>,
}

impl Outlook {
    pub fn longest_round_trip(&self) -> Duration {
        let regions = || Regions::all(MAX_REGIONS).iter();
        let all = regions().flat_map(|a| regions().filter_map(move |b| self.geography.rtt_us(a, b)));
        Duration::from_micros(all.max().unwrap_or(0).into())
    }
}

pub struct Server {
    pub config: Config,
    pub resources: Resources,
    pub id: NodeId,
    pub disk: Arc<Disk>,
    pub endpoint: Endpoint,
    pub shards: Arc<Shards>,
    pub polls: Polls,
    /// The gateway's. Set before the first outlook with a map is published.
    client: OnceLock<Client>,
    /// Written by the driver alone.
    pub(super) outlook: watch::Sender<Arc<Outlook>>,
    events: SyncSender<Event>,
}

impl Server {
    pub(super) fn new(
        config: Config,
        resources: Resources,
        disk: Arc<Disk>,
        endpoint: Endpoint,
        shards: Arc<Shards>,
        events: SyncSender<Event>,
    ) -> Server {
        let id = endpoint.membership().node;
        let outlook = watch::Sender::new(Arc::new(Outlook {
            phase: Phase::Unformed,
            waiting_for: None,
            map: None,
            geography: Geography::default(),
            leaving: Vec::new(),
            up: vec![id],
        }));
        let (polls, client) = Default::default();
        Server { config, resources, id, disk, endpoint, shards, polls, client, outlook, events }
    }

    pub fn outlook(&self) -> Arc<Outlook> {
        self.outlook.borrow().clone()
    }

    pub fn client(&self) -> Option<&Client> {
        self.client.get()
    }

    /// Runs a command as the gateway would.
    pub async fn run(&self, command: Command) -> anyhow::Result<Reply> {
        Ok(Reply::decode(&self.wait_for_client().await.submit(command).await?.reply))
    }

    /// May be lost.
    pub fn send(&self, to: NodeId, message: &NodeMessage) {
        self.endpoint.send(to, Lane::Control, &Batch::of(NODE_CHANNEL, message));
    }

    /// Returns once this node has saved the map, from where it spreads by itself.
    pub async fn spread_map(&self, map: ClusterMap) {
        let version = map.version;
        self.notify_surely(|| Event::Map(map.clone())).await;
        self.wait_for(|outlook| outlook.map.as_ref().is_some_and(|map| map.version >= version)).await;
    }

    pub(super) async fn wait_for_client(&self) -> Client {
        self.wait_for(|outlook| outlook.map.is_some()).await;
        self.client.get().expect("set with the first map").clone()
    }

    async fn wait_for(&self, condition: impl Fn(&Outlook) -> bool) {
        let _ = self.outlook.subscribe().wait_for(|outlook| condition(outlook)).await;
    }

    /// Drops the event if the driver is far behind.
    pub(super) fn notify(&self, event: Event) {
        let _ = self.events.try_send(event);
    }

    pub(super) async fn notify_surely(&self, event: impl Fn() -> Event) {
        while self.events.try_send(event()).is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub(super) fn take_map(&self, map: &Arc<ClusterMap>) {
        self.endpoint.set_map(map);
        let embed =
            || Client::embedded(&self.endpoint, map.clone(), self.config.client_settings(&self.resources));
        self.client.get_or_init(embed).set_map(map.clone());
    }
}
