//! The parts of a running node, for whatever has to report on it or steer it.
//!
//! One thread, the driver, owns the node's state machine. Other threads send it [`Event`]s, and
//! read the [`NodeState`] that it publishes. So a reader never waits for the driver, even while
//! that waits for the disk.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use onetrip_commands::{Command, Reply};
use onetrip_driver::{Client, ClientSettings, Sent};
use onetrip_gateway::{Cursors, Directory, RefusalMarks, Tracking, WatchTurns};
use onetrip_protocol::geography::Geography;
use onetrip_protocol::ids::{NodeId, Region};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{Bootstrap, BootstrapRequest, ClusterMap, LostData, Phase, Vitals};
use onetrip_protocol::version::ActiveVersion;
use onetrip_storage::Disk;
use onetrip_transport::{Batch, Endpoint, NODE_CHANNEL};
use tokio::sync::{mpsc, watch};

use super::cluster_note::ClusterNote;
use super::event::Event;
use super::full_disks::FullDisks;
use super::in_force::InForce;
use super::lossy_links::LossyLinks;
use super::message::NodeMessage;
use super::polls::Polls;
use super::pulses::PulseWatch;
use super::recent::Recent;
use super::state::NodeState;
use crate::config::{Config, Resources};
use crate::shards::Shards;

pub struct Server {
    pub config: Config,
    pub in_force: InForce,
    pub cluster_note: ClusterNote,
    pub version: ActiveVersion,
    pub resources: Resources,
    pub id: NodeId,
    pub disk: Arc<Disk>,
    pub endpoint: Endpoint,
    pub shards: Arc<Shards>,
    pub directory: Arc<Directory>,
    pub cursors: Cursors,
    pub full_disks: FullDisks,
    pub lossy_links: LossyLinks,
    pub tracking: Arc<Tracking>,
    pub watch_turns: WatchTurns,
    pub refusal_marks: RefusalMarks,
    pub libraries: Arc<onetrip_gateway::LibrariesCopies>,
    pub scripts: Arc<onetrip_gateway::Scripts>,
    pub polls: Polls,
    pub(super) pulses: PulseWatch,
    pub recent: Recent,
    /// Written by the driver alone.
    pub node_state: watch::Sender<Arc<NodeState>>,
    /// The version of the map in the node file. The one in force may be newer.
    saved_map: watch::Sender<u64>,
    events: SyncSender<Event>,
}

impl Server {
    pub fn new(
        config: Config,
        resources: Resources,
        disk: Arc<Disk>,
        endpoint: Endpoint,
        shards: Arc<Shards>,
        events: SyncSender<Event>,
    ) -> Server {
        let id = endpoint.identity().node;
        let node_state = watch::Sender::new(Arc::new(NodeState {
            phase: Phase::Unformed,
            waiting_for: None,
            map: None,
            geography: Geography::default(),
            health: Arc::default(),
            up: vec![id],
            spared_owners: Vec::new(),
            is_too_slow_for_clients: false,
            down_since: Default::default(),
            starts: Default::default(),
        }));
        let directory = Arc::new(Directory::new(id));

        let (polls, recent) = Default::default();
        let cluster_note = ClusterNote::open(&config);
        cluster_note.problems().for_each(|problem| tracing::error!("{problem}"));
        Server {
            in_force: InForce::new(&config),
            pulses: PulseWatch::new(config.election_timeout_ms * 1000),
            cluster_note,
            version: disk.version().clone(),
            config,
            resources,
            id,
            disk,
            endpoint,
            shards,
            directory,
            cursors: Cursors::default(),
            full_disks: FullDisks::default(),
            lossy_links: LossyLinks::default(),
            tracking: Arc::default(),
            watch_turns: WatchTurns::default(),
            refusal_marks: RefusalMarks::default(),
            libraries: Arc::default(),
            scripts: Arc::default(),
            polls,
            recent,
            node_state,
            saved_map: watch::Sender::new(0),
            events,
        }
    }

    pub fn node_state(&self) -> Arc<NodeState> {
        self.node_state.borrow().clone()
    }

    /// This node's region, or if that has only gateways, the nearest in which a node has data.
    pub fn nearest_copy(&self) -> Region {
        let (here, state) = (self.config.region(), self.node_state());
        let Some(map) = state.map.as_ref().filter(|map| !map.has_data(here)) else { return here };
        let regions = map.seats_of(state.up.iter().copied()).iter();
        regions.min_by_key(|&region| state.geography.distance_us(here, region)).unwrap_or(here)
    }

    /// Measured now, without waiting for any thread that may be stuck.
    pub fn vitals(&self) -> Vitals {
        Vitals { stuck_us: self.disk.stuck_for().max(self.shards.stuck_for()).as_micros() as u64 }
    }

    /// The gateway's. It is there before the first node state with a map is published.
    pub fn client(&self) -> Option<&Client> {
        self.shards.client()
    }

    /// Runs a command as the gateway would.
    pub async fn run(&self, command: Command, sent: Sent) -> anyhow::Result<Reply> {
        Ok(Reply::decode(&self.wait_for_client().await.submit_sent_at(command, sent).await?.reply))
    }

    /// The same for a read.
    pub async fn read(&self, command: Command) -> anyhow::Result<Reply> {
        Ok(Reply::decode(&self.wait_for_client().await.submit(command).await?.reply))
    }

    /// May be lost.
    pub fn send(&self, to: NodeId, message: &NodeMessage) {
        self.endpoint.send(to, Lane::Control, &Batch::of(NODE_CHANNEL, message));
    }

    /// Sends it to every other node that is up.
    pub fn tell_others(&self, message: &NodeMessage) {
        let node_state = self.node_state();
        let others = node_state.up.iter().filter(|&&node| node != self.id);
        others.for_each(|&node| self.send(node, message));
    }

    /// Returns once this node has saved the map, from where it spreads by itself. If the disk
    /// hangs, the saving is left to the others.
    pub async fn spread_map(&self, map: ClusterMap) {
        let version = map.version;
        self.notify_surely(|| Event::Map(map.clone())).await;
        tokio::select! {
            () = self.wait_for_map(version) => {}
            () = self.wait_for(|it| it.has_map(version) && !it.health.can_work(self.id)) => {}
        }
    }

    /// Call once the node file has the map. It may wait for the disk.
    pub fn note_saved(&self, map: &ClusterMap) {
        self.cluster_note.update(map);
        self.saved_map.send_replace(map.version);
    }

    pub fn has_saved_its_map(&self) -> bool {
        self.node_state().map.as_ref().is_some_and(|map| map.version <= *self.saved_map.borrow())
    }

    /// Until it is both saved and in force.
    pub(super) async fn wait_for_map(&self, version: u64) {
        _ = self.saved_map.subscribe().wait_for(|&saved| saved >= version).await;
        self.wait_for(|node_state| node_state.has_map(version)).await;
    }

    /// Asks for a new cluster. The request lapses unless it is repeated.
    pub async fn request_bootstrap(&self, request: BootstrapRequest) -> Bootstrap {
        self.ask_driver(|answer| Event::Bootstrap(request, answer)).await
    }

    /// See [`crate::config::ClusterConfig::longest_request_timeout_ms`].
    pub fn longest_request_timeout(&self) -> Duration {
        let date_ms = self.client().map_or(0, |client| client.date_ms());
        Duration::from_millis(self.cluster_config().longest_request_timeout_ms(date_ms))
    }

    /// Ends this node's wait for peers to confirm its disk. False if it was not waiting.
    pub async fn trust_disk(&self, date_ms: Option<u64>, lost: &[LostData]) -> bool {
        self.ask_driver(|answer| Event::TrustDisk { date_ms, lost: lost.to_vec(), answer }).await
    }

    pub async fn ask_driver<T>(&self, event: impl Fn(mpsc::Sender<T>) -> Event) -> T {
        let (sender, mut answer) = mpsc::channel(1);
        self.notify_surely(|| event(sender.clone())).await;
        answer.recv().await.expect("a sender is kept here")
    }

    pub async fn wait_for_client(&self) -> Client {
        self.wait_for(|node_state| node_state.map.is_some()).await;
        self.shards.client().expect("set with the first map").clone()
    }

    async fn wait_for(&self, condition: impl Fn(&NodeState) -> bool) {
        let _ = self.node_state.subscribe().wait_for(|node_state| condition(node_state)).await;
    }

    /// Drops the event if the driver is far behind.
    pub fn notify(&self, event: Event) {
        let _ = self.events.try_send(event);
    }

    pub async fn notify_surely(&self, event: impl Fn() -> Event) {
        while self.events.try_send(event()).is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn take_map(&self, map: &Arc<ClusterMap>) {
        self.endpoint.set_map(map);
        self.take_cluster_config(map);
        let settings = self.config.client_settings(&self.resources);
        self.shards.start_client(map, ClientSettings { version: self.version.clone(), ..settings });
        self.follow_settings();
    }
}
