//! `onetrip serve`: puts a node together, and takes it apart again.
//!
//! ```text
//! Redis port -> gateway -> client ---> peer ports of the leader and the witnesses
//! peer port  -> switchboard -> shards (worker threads) -> disk
//!                           -> driver (one thread: heartbeats, the cluster map, joining)
//! HTTP port  -> metrics, health, the status page
//! ```

mod announce;
mod bad_sector;
mod check;
mod dispatcher;
mod driver;
mod fail_stop;
mod folder;
pub(crate) mod heap;
pub mod joining;
pub(crate) mod logging;
mod node_clock;
mod node_file;
mod own_files;
mod process;
mod quarantine;
mod reload;
mod reverts;
mod sampler;
mod services;
mod shutdown;
mod stopped;

pub(crate) use self::folder::NODE_FILE_VERSION;
pub use self::stopped::StoppedNode;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use onetrip_gateway::{Gateway, serve_while_starting};
use onetrip_protocol::ids::ReplicaId;
use onetrip_protocol::node::{DiskId, Node, NodeSettings, Phase, Record};
use onetrip_protocol::settings::ReplicaSettings;
use onetrip_protocol::version::ActiveVersion;
use onetrip_storage::{Disk, StorageError};
use onetrip_transport::{Endpoint, IoPool, NodeIdentity, Security};
use tokio::signal::unix::{SignalKind, signal};

use self::dispatcher::Dispatcher;
use self::driver::Driver;
use self::fail_stop::FailStop;
use self::folder::{DataFolder, Found};
use self::joining::Unlisted;
use crate::admin::{AdminCommands, Unformed};
use crate::config::{ClusterConfig, Config, Resources, Versions};
use crate::feed::Feed;
use crate::node::{FullDisks, LossyLinks, Server};
use crate::shards::{Shards, ShardsSettings, Stop};

/// Heartbeats beyond this are dropped; the next ones say it all again.
const MOST_WAITING_EVENTS: usize = 8192;
/// For this long, Redis clients of a node that is opening its disk wait instead of being turned
/// away.
const QUIET_START: Duration = Duration::from_secs(3);
/// The same for an empty node, which its cluster usually reaches sooner. No bootstrap could begin
/// any earlier.
const QUIET_LISTENING: Duration = Duration::from_secs(1);

/// Returns only if the node did not get as far as its log.
pub fn run(config: &Path) -> anyhow::Result<()> {
    onetrip_transport::inherit_pipes().context("cannot take over from before the restart")?;
    let config = Config::load(config)?;
    let runtime =
        onetrip_transport::start_runtime(&mut tokio::runtime::Builder::new_current_thread())?;
    logging::start(&config)?;
    process::raise_open_file_limit();
    process::make_new_files_private();
    if let Err(error) = runtime.block_on(serve(config)) {
        logging::print(format!("onetrip: {error:#}\n"));
        fail_stop::exit_now(1);
    }
    tracing::info!("stopped");
    fail_stop::exit_now(0)
}

/// Fails if a start would, as far as that can be told without the node's peers.
pub fn check(config: &Config) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    runtime.block_on(async { check::check(config) })
}

async fn serve(config: Config) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut told_to_stop =
        async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
    fail_stop::note_signals_to_stop()?;
    let (report_start, started) = tokio::sync::oneshot::channel();
    shutdown::enforce_signals(started)?;
    let (server, gateway) = tokio::select! {
        started = start(config) => started?,
        () = told_to_stop() => return Ok(()),
    };
    _ = report_start.send(());
    told_to_stop().await;
    tracing::info!("handing off before stopping; a second signal stops at once");
    let told_at = Instant::now();
    shutdown::hand_off(&server).await;
    gateway.drain(|| shutdown::may_yet_answer(&server, told_at)).await;
    shutdown::end_if_disk_hangs(server.clone());
    shutdown::stop_replicas(&server).await;
    Ok(())
}

async fn start(config: Config) -> anyhow::Result<(Arc<Server>, Gateway)> {
    let hangups = signal(SignalKind::hangup())?;
    let security = config.security()?;
    tokio::spawn(reload::reload_at_each(hangups, security.tls.clone()));
    let resp = listen("resp_listen", config.resp_listen)?;
    let resp_tls = security.tls.clone().filter(|_| config.resp_tls);
    let unlisted = Arc::new(Unlisted);
    let (server, feed) = tokio::select! {
        biased;
        started = start_node(config, &security) => started?,
        error = serve_while_starting(&resp, resp_tls.as_ref(), QUIET_START, unlisted) => {
            return Err(error.into());
        }
    };
    let quiet = if server.config.is_standalone { QUIET_START } else { QUIET_LISTENING };
    let unformed = Arc::new(Unformed(server.clone()));
    let client = tokio::select! {
        client = server.wait_for_client() => client,
        error = serve_while_starting(&resp, resp_tls.as_ref(), quiet, unformed) => {
            return Err(error.into());
        }
    };
    tokio::spawn(crate::feed::follow_while_wanted(feed.clone()));
    tokio::spawn(crate::backup::last_commit::keep_noting(server.clone()));
    let admin = Arc::new(AdminCommands { server: server.clone(), feed, backups: Arc::default() });
    let gateway = Gateway::new(
        services::start(&server, client.clone()),
        server.config.gateway_limits(&server.resources),
        resp_tls,
        server.in_force.users.clone(),
        server.in_force.lease.clone(),
        admin,
        server.directory.clone(),
    );
    // The first client to ask must find this node listed.
    announce::announce(&server);
    server.endpoint.pool().spawn(announce::keep_announcing(server.clone()));
    tokio::spawn(crate::admin::seed_if_lacking(server.clone()));
    tokio::spawn(crate::admin::keep_spreading_stored_map(server.clone()));
    tokio::spawn(FullDisks::keep_watching(server.clone()));
    tokio::spawn(LossyLinks::keep_watching(server.clone()));
    tokio::spawn(crate::balance::keep_balancing(server.clone()));
    crate::node::erasure::start(server.clone())?;
    crate::node::pulses::start(server.clone())?;
    let sampled = server.clone();
    tokio::spawn(async move { sampled.recent.keep_sampling(&client).await });
    gateway.serve(resp, server.endpoint.pool())?;
    Ok((server, gateway))
}

async fn start_node(
    mut config: Config,
    security: &Security,
) -> anyhow::Result<(Arc<Server>, Arc<Feed>)> {
    let peer = listen("peer_listen", config.peer_listen)?;
    // At once, since the kernel completes peers' connections long before we accept them.
    onetrip_transport::widen_first_window(&peer);
    let site = crate::http::serve(listen("http_listen", config.http_listen)?, joining::WAITING)?;
    let folder = Arc::new(DataFolder::open(&config)?);
    let fail_stop = Arc::new(FailStop::new(folder.clone(), config.regions.len())?);
    reverts::heed_hypervisor(fail_stop.clone());
    let (saved_id, saved) = match folder.load()? {
        Found::Nothing => (None, None),
        Found::Saved(id, record) => (Some(id), Some(*record)),
        Found::Damaged => fail_stop.set_aside("the node file is damaged"),
    };
    config.check_users(saved.as_ref().and_then(Record::map))?;
    let versions = ClusterConfig::versions_in(saved.as_ref().and_then(Record::map));
    let required_of_peers = Versions::required_of_peers(saved.as_ref().and_then(Record::map));
    if required_of_peers != versions.required {
        tracing::warn!(
            "this cluster was never finalized at version 0.5, so this node works only with nodes \
             of its own release. Start them all with it, or go back to 0.5.0 and finalize first"
        );
    }
    let saved_map = saved.as_ref().and_then(Record::map);
    // Only the map can say which region an added node is in.
    let (id, learned_map) = match config.bootstrap_id().or(saved_map.and(saved_id)) {
        Some(id) => (id, None),
        None => {
            joining::learn_id(&config, security, &peer).await.map(|(id, map)| (id, Some(map)))?
        }
    };
    if let Some(own) = learned_map.as_ref().or(saved_map).and_then(|map| map.node(id)) {
        config.settle_in(own.region);
    }
    let mut resources = Resources::of_this_machine(&config);
    resources.disk.version = ActiveVersion::new(versions.active);
    resources.disk.seed = seed()?;
    announce(&config, &resources);
    heap::fit_to(resources.memory_bytes);
    onetrip_commands::job::ROOM.resize(resources.job_bytes);
    if resources.is_alone {
        onetrip_pacing::keep_threads_to_cores();
    }

    folder.drop_earlier_releases_stop_note()?;
    let disk = open_disk(&resources, &folder, &fail_stop);
    let settings = NodeSettings {
        version: disk.version().clone(),
        has_lost_data: !folder.copies_aside()?.is_empty(),
        shards_on_disk: disk.replicas().into_iter().map(|(shard, _)| shard).collect(),
        stop_note: folder.load_stop_note()?,
        ..config.node_settings(id)
    };
    let mut actions = Vec::new();
    let mut node = Node::open(settings, saved, disk.lsn(), rand::random(), 0, &mut actions);
    // Peers judge a log by the disk that the node file names, and would miss that it is another's.
    let is_foreign = |&(_, replica): &(_, ReplicaId)| !replica.is_of_disk(node.boot().disk);
    if node.phase() != Phase::Stopped && disk.replicas().iter().any(is_foreign) {
        fail_stop.set_aside("the log and the node file are from different disks");
    }

    let cluster = node.map().map(|map| map.cluster);
    let identity =
        NodeIdentity { cluster, node: id, region: config.region(), boot: node.boot().id };
    let pool = IoPool::start(resources.io_threads, config.batch_interval())?;
    let endpoint = Endpoint::new(identity, security.clone(), pool, resources.queues);
    endpoint.require_version(required_of_peers);
    // A config of 0.5.0 may name a port whose UDP side is another program's.
    if let Err(error) = endpoint.serve_quic(peer.local_addr()?, config.quic) {
        tracing::warn!(%error, "cannot open `peer_listen` for UDP, so lossy links stay on TCP");
    }
    let told = reverts::heed_peers(&endpoint, disk.clone(), fail_stop.clone());
    if let Some(map) = learned_map {
        // The id means nothing in another cluster, so the endpoint must admit only this one.
        endpoint.set_map(&map);
        node.handle_map(0, map, &mut actions);
    }
    let shards =
        start_shards(&config, &resources, &disk, node.boot().disk, &endpoint, fail_stop.clone());
    let (events, waiting_events) = mpsc::sync_channel(MOST_WAITING_EVENTS);
    let server = Arc::new(Server::new(config, resources, disk, endpoint, shards, events));

    server.in_force.users.allow_repairs(&folder.new_repair_password());
    let feed = Feed::start(server.clone())?;
    server
        .endpoint
        .serve(peer, Arc::new(Dispatcher { server: server.clone(), feed: feed.clone() }))?;
    site.show(server.clone(), feed.clone());
    let node_file =
        node_file::NodeFileWriter::start(server.clone(), folder.clone(), fail_stop.clone())?;
    server.endpoint.pool().spawn(quarantine::give_way_to_copies(server.clone(), folder.clone()));
    let driver = Driver {
        server: server.clone(),
        folder,
        node_file,
        trusted_at_ms: None,
        clock: node_clock::NodeClock::start(&server, fail_stop.clone()),
        fail_stop,
        node,
        told,
        actions,
    };
    std::thread::Builder::new().name("node".into()).spawn(move || driver.run(waiting_events))?;
    Ok((server, feed))
}

/// It decides when the store flushes and how tokens are indexed, so users must not know it. The lab
/// sets it, so that a run can be repeated.
fn seed() -> anyhow::Result<u64> {
    let Ok(given) = std::env::var("ONETRIP_SEED") else { return Ok(rand::random()) };
    given.parse().with_context(|| format!("ONETRIP_SEED is {given:?}; give a number, or unset it"))
}

fn listen(key: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() {
            tokio::net::TcpSocket::new_v4()
        } else {
            tokio::net::TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(4096)?.into_std()
    };
    bind().with_context(|| {
        format!("cannot listen on {address}; free that address, or change `{key}`")
    })
}

fn announce(config: &Config, resources: &Resources) {
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        name = config.name,
        region = config.region_name(),
        redis = %config.resp_listen,
        http = %config.http_listen,
        workers = resources.workers,
        io_threads = resources.io_threads,
        memory_mb = resources.memory_bytes >> 20,
        "starting"
    );
    if !config.peer_listen.ip().is_loopback() {
        onetrip_transport::host_warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
    }
}

fn open_disk(resources: &Resources, folder: &DataFolder, fail_stop: &Arc<FailStop>) -> Arc<Disk> {
    // A panic at damage would come again at every start.
    let is_opening = Arc::new(AtomicBool::new(true));
    let (usual_hook, is_armed, on_panic) =
        (std::panic::take_hook(), is_opening.clone(), fail_stop.clone());
    std::panic::set_hook(Box::new(move |panic| {
        if let Some(error) = StorageError::of_panic(panic, is_armed.load(Ordering::Acquire)) {
            on_panic.storage_failed(error);
        }
        usual_hook(panic)
    }));
    let on_failure = fail_stop.clone();
    let disk = Disk::open(
        folder.path(),
        resources.disk.clone(),
        Arc::new(move |error| on_failure.storage_failed(error)),
    );
    is_opening.store(false, Ordering::Release);
    disk.unwrap_or_else(|error| fail_stop.storage_failed(error))
}

fn start_shards(
    config: &Config,
    resources: &Resources,
    disk: &Arc<Disk>,
    disk_id: DiskId,
    endpoint: &Endpoint,
    fail_stop: Arc<FailStop>,
) -> Arc<Shards> {
    let settings = ShardsSettings {
        node: endpoint.identity().node,
        region: config.region(),
        disk: disk_id,
        shards: config.shards(),
        workers: resources.workers,
        own_shards: resources.own_shards,
        budgets: resources.replicas,
        replica: ReplicaSettings {
            version: disk.version().clone(),
            ..config.replica_settings(resources)
        },
        ceiling_bytes: resources.ceiling_bytes,
        inbox_bytes: resources.inbox_bytes,
        note_places: config.note_places(),
        snapshot_bytes_per_s: config.snapshot_mb_per_s << 20,
    };
    let on_stop = move |stop| match stop {
        Stop::DiskIsStale => {
            fail_stop.set_aside("the disk is an old copy: it lacks entries that it once confirmed")
        }
        Stop::NoteIsStale(error) => fail_stop.fail(error),
        Stop::Diverged { shard, index } => fail_stop.fail(format_args!(
            "LOGS HAVE DIVERGED: the leader of shard {shard} has committed another entry {index} \
             than this node, so some node ran on an old disk. This node's data may hold \
             acknowledged writes that the cluster has lost, and was left as it is. See \"Logs \
             that have diverged\" in docs/operating.md"
        )),
    };
    Shards::start(disk.clone(), settings, endpoint.clone(), Arc::new(on_stop))
}
