//! `onetrip serve`: puts a node together, and takes it apart again.
//!
//! ```text
//! Redis port -> gateway -> client ---> peer ports of the leader and the witnesses
//! peer port  -> switchboard -> shards (worker threads) -> disk
//!                           -> driver (one thread: heartbeats, the cluster map, joining)
//! HTTP port  -> metrics, health, the status page
//! ```

mod driver;
mod fate;
mod folder;
pub mod growth;
mod heap;
mod newcomer;
mod process;
mod server;
mod shutdown;
mod switchboard;

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use driver::Driver;
use fate::Fate;
use folder::{DataFolder, Found};
use onetrip_gateway::Gateway;
use onetrip_protocol::node::{Node, NodeSettings};
use onetrip_storage::Disk;
use onetrip_transport::{Endpoint, IoPool, Membership, NodeTls, Security, Socket};
pub use process::Usage;
pub use server::{Outlook, Server};
use switchboard::Switchboard;
pub use switchboard::{NodeCall, NodeMessage};
use tokio::io::AsyncWriteExt;
use tokio::signal::unix::{SignalKind, signal};

use crate::admin::AdminCommands;
use crate::config::{Config, Resources};
use crate::shards::{Shards, ShardsSettings, Stop};

/// Heartbeats beyond this are dropped; the next ones say it all again.
const MOST_WAITING_EVENTS: usize = 8192;
/// For this long, Redis clients of a node with no cluster wait instead of being turned away.
const QUIET_START: Duration = Duration::from_secs(3);

/// Returns only if the node could not start.
pub fn run(config: Config) -> anyhow::Result<()> {
    process::start_logging(&config);
    process::raise_open_file_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(serve(config))?;
    tracing::info!("stopped");
    fate::exit_now(0)
}

async fn serve(config: Config) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut told_to_stop = async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
    let (server, gateway) = tokio::select! {
        started = start(config) => started?,
        () = told_to_stop() => return Ok(()),
    };
    told_to_stop().await;
    tracing::info!("handing over before stopping; a second signal stops at once");
    let leave = async {
        shutdown::hand_over(&server).await;
        gateway.drain().await;
    };
    tokio::select! {
        () = leave => server.shards.stop(),
        () = told_to_stop() => {}
    }
    Ok(())
}

async fn start(config: Config) -> anyhow::Result<(Arc<Server>, Gateway)> {
    let mut security = config.security()?;
    let resp = listen("resp_listen", config.resp_listen)?;
    let resp_tls = security.tls.clone().filter(|_| config.resp_tls);
    let server = tokio::select! {
        biased;
        server = start_node(config, &security) => server?,
        error = turn_clients_away(&resp, &resp_tls, || newcomer::WAITING.into()) => return Err(error.into()),
    };
    let why = || server.outlook().waiting_for.clone().unwrap_or_default();
    let client = tokio::select! {
        client = server.wait_for_client() => client,
        error = turn_clients_away(&resp, &resp_tls, why) => return Err(error.into()),
    };
    security.tls = resp_tls;
    let admin = Arc::new(AdminCommands(server.clone()));
    let gateway = Gateway::new(client, server.config.gateway_limits(&server.resources), security, admin);
    gateway.serve(resp, server.endpoint.pool())?;
    Ok((server, gateway))
}

async fn start_node(config: Config, security: &Security) -> anyhow::Result<Arc<Server>> {
    let peer = listen("peer_listen", config.peer_listen)?;
    let site = crate::http::serve(listen("http_listen", config.http_listen)?, newcomer::WAITING)?;
    let folder = Arc::new(DataFolder::open(&config)?);
    let fate = Arc::new(Fate::new(folder.clone(), config.regions.len())?);
    let (saved_id, saved) = match folder.load()? {
        Found::Nothing => (None, None),
        Found::Saved(id, record) => (Some(id), Some(*record)),
        Found::Damaged => fate.set_aside("the node file is damaged"),
    };
    let resources = Resources::of_this_machine(&config);
    announce(&config, &resources);
    process::choose_cores(&config);
    heap::fit_to(resources.memory_bytes)?;
    onetrip_pacing::follow_load()?;
    onetrip_pacing::rest_links_for(config.link_rest_us);
    let (id, hearsay) = match config.founder_id().or(saved_id) {
        Some(id) => (id, None),
        None => newcomer::learn_id(&config, security, &peer).await.map(|(id, map)| (id, Some(map)))?,
    };

    let disk = open_disk(&resources, &folder, &fate);
    let settings = NodeSettings {
        has_lost_data: !folder.copies_aside()?.is_empty(),
        has_seen_growth: growth::is_noted(&config)?,
        ..config.node_settings(id)
    };
    let mut actions = Vec::new();
    let mut node = Node::open(settings, saved, disk.stamp(), rand::random(), 0, &mut actions);

    let cluster = node.map().map(|map| map.cluster);
    let membership = Membership { cluster, node: id, region: config.region(), boot: node.boot().id };
    let pool = IoPool::start(resources.io_threads, Duration::from_micros(config.io_pace_us))?;
    let endpoint = Endpoint::new(membership, security.clone(), pool, resources.link_bytes);
    if let Some(map) = hearsay {
        // The id means nothing in another cluster, so the endpoint must admit only this one.
        endpoint.set_map(&map);
        node.handle_map(0, map, &mut actions);
    }
    let shards = start_shards(&config, &resources, &disk, &endpoint, fate.clone());
    let (events, waiting_events) = mpsc::sync_channel(MOST_WAITING_EVENTS);
    let server = Arc::new(Server::new(config, resources, disk, endpoint, shards, events));

    server.endpoint.serve(peer, Arc::new(Switchboard(server.clone())))?;
    site.show(server.clone());
    let driver = Driver { server: server.clone(), folder, fate, node, actions, started: Instant::now() };
    std::thread::Builder::new().name("node".into()).spawn(move || driver.run(waiting_events))?;
    Ok(server)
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
    bind().with_context(|| format!("cannot listen on {address}; free that address, or change `{key}`"))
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

fn open_disk(resources: &Resources, folder: &DataFolder, fate: &Arc<Fate>) -> Arc<Disk> {
    let on_failure = fate.clone();
    Disk::open(folder.path(), resources.disk.clone(), Arc::new(move |error| on_failure.storage_failed(error)))
        .unwrap_or_else(|error| fate.storage_failed(error))
}

fn start_shards(
    config: &Config,
    resources: &Resources,
    disk: &Arc<Disk>,
    endpoint: &Endpoint,
    fate: Arc<Fate>,
) -> Arc<Shards> {
    let settings = ShardsSettings {
        node: endpoint.membership().node,
        region: config.region(),
        shards: config.shards(),
        workers: resources.workers,
        slot: Duration::from_micros(config.worker_pace_us),
        replica: config.replica_settings(resources),
        inbox_bytes: resources.inbox_bytes,
        snapshot_bytes_per_s: config.snapshot_mb_per_s << 20,
    };
    let on_stop = move |stop| match stop {
        Stop::DiskIsStale => {
            fate.set_aside("the disk is an old copy: it lacks entries that it once confirmed")
        }
    };
    Shards::start(disk.clone(), settings, endpoint.clone(), Arc::new(on_stop))
}

/// Tells Redis clients why there is no service yet, rather than leaving them to time out.
async fn turn_clients_away(
    listener: &TcpListener,
    tls: &Option<NodeTls>,
    why: impl Fn() -> String,
) -> std::io::Error {
    tokio::time::sleep(QUIET_START).await;
    let listener = match listener.try_clone().and_then(tokio::net::TcpListener::from_std) {
        Ok(listener) => listener,
        Err(error) => return error,
    };
    loop {
        let Ok((tcp, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (why, tls) = (why(), tls.clone());
        // Reading on makes the close an orderly one, which a reset would not be.
        tokio::spawn(tokio::time::timeout(Duration::from_secs(2), async move {
            let mut socket = match tls {
                Some(tls) => tls.accept_redis_client(tcp).await?,
                None => Socket::Plain(tcp),
            };
            socket.write_all(format!("-TRYAGAIN this node is starting: {why}\r\n").as_bytes()).await?;
            socket.shutdown().await?;
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
        }));
    }
}
