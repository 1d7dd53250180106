//! `onetrip proxy`.

use std::io::{ErrorKind, IsTerminal};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use onetrip_proxy::{Proxy, Settings};
use onetrip_repeats::{Cluster, Config, Patience, Profile, Tls};
use onetrip_transport::{Secret, prepare_listener};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use super::connection::read_password;
use crate::serve::heap;

const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A client's connection needs a file for itself, and as a rule up to two for the nodes.
const FILES_A_CONNECTION: u64 = 3;
const MOST_CONNECTIONS: u64 = 50_000;

#[derive(clap::Args)]
pub struct Args {
    /// Where Redis clients connect, such as 127.0.0.1:6379
    #[arg(long, value_name = "HOST:PORT", env = "ONETRIP_LISTEN")]
    listen: String,
    /// The Redis addresses of some nodes, those of this region first. The others are learned
    #[arg(
        long,
        value_name = "HOST:PORT",
        env = "ONETRIP_TO",
        value_delimiter = ',',
        required = true
    )]
    to: Vec<String>,
    /// The region whose nodes to use [default: that of the first node in --to that answers]
    #[arg(long, value_name = "NAME", env = "ONETRIP_REGION")]
    region: Option<String>,
    /// The user to log in as, if there is a password
    #[arg(long, env = "ONETRIP_USER", default_value = "default")]
    user: String,
    /// A file that holds the password, which may instead be in the variable ONETRIP_PASSWORD. On
    /// loopback, clients that send no password are served as this user
    #[arg(long, value_name = "FILE", env = "ONETRIP_PASSWORD_FILE")]
    password_file: Option<PathBuf>,
    /// Connects to the nodes with TLS, and trusts the authority in this file. SIGHUP reads it again
    #[arg(long, value_name = "FILE", env = "ONETRIP_TLS_CA")]
    tls_ca: Option<PathBuf>,
    /// Serves clients that send no password beyond loopback too
    #[arg(long)]
    allow_no_password: bool,
    /// Serves /metrics, /healthz and /readyz there
    #[arg(long, value_name = "HOST:PORT", env = "ONETRIP_HTTP")]
    http: Option<String>,
    /// A command is given up after so many seconds without a reply
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    repeat_for: u32,
    /// What all connections' buffers may take
    #[arg(long, value_name = "MB", default_value_t = 512, value_parser = clap::value_parser!(u32).range(64..))]
    memory_mb: u32,
    /// How many threads serve the clients
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let log = tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false);
    log.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false).init();
    let mut builder = match args.threads {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    builder.worker_threads(args.threads.into()).enable_all().build()?.block_on(serve(args))
}

async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    let bind = || {
        let listener = std::net::TcpListener::bind(address)?;
        prepare_listener(&listener)?;
        TcpListener::from_std(listener)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let [mut interrupt, mut terminate, mut hang_up] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()]
            .map(|kind| signal(kind).expect("these signals can be caught"));
    let seeds = Vec::from_iter(args.to.iter().map(|seed| seed.trim().to_owned()));
    for seed in &seeds {
        let port =
            seed.rsplit_once(':').filter(|it| !it.0.is_empty()).map(|it| it.1.parse::<u16>());
        ensure!(matches!(port, Some(Ok(1..))), "--to takes HOST:PORT, and {seed:?} is not that");
    }
    let password = read_password(args.password_file.as_deref())?;
    let password = password.map(|text| Secret::new(super::password::first_line(&text)));
    let login = Profile::of_user(password.map(|it| (args.user.clone(), it)).as_ref());
    let tls = args.tls_ca.as_deref().map(Tls::load).transpose()?;
    let listener = listen(&args.listen).await?;
    let address = listener.local_addr()?;
    let resolved = |seed: &String| Vec::from_iter(seed.to_socket_addrs().into_iter().flatten());
    ensure!(
        !seeds.iter().flat_map(resolved).any(|it| it == address),
        "--to names the proxy itself"
    );

    let (region, has_login) = (args.region.clone(), login != Profile::default());
    let config =
        Config { seeds: seeds.clone(), region, login: login.clone(), tls, follows_seeds: true };
    let cluster = Cluster::new(config);
    check_cluster(&cluster, &args, has_login).await?;
    let lends_login = is_loopback(address) || args.allow_no_password;
    for seed in seeds.iter().filter(|it| !lends_login && resolved(it).into_iter().any(is_loopback))
    {
        ensure!(
            matches!(cluster.needs_no_login(seed).await, Ok(false)),
            "{seed} serves only this machine, and has not shown that it needs a password, so --listen \
             {address} could open it to the network; listen on 127.0.0.1, or pass --allow-no-password"
        );
    }
    let settings = Settings {
        profile: if lends_login { login } else { Profile::default() }.into(),
        patience: Patience {
            give_up_after: Duration::from_secs(args.repeat_for.into()),
            longest_pause: LONGEST_PAUSE,
        },
        memory_bytes: (args.memory_mb as usize) << 20,
        max_connections: max_connections(args.memory_mb)?,
    };
    let Settings { max_connections, memory_bytes, .. } = settings;
    let proxy = Proxy::new(cluster.clone(), settings);
    let watched = proxy.clone();
    tokio::spawn(heap::keep_small(move || {
        watched.counts.buffer_bytes.load(Relaxed) > memory_bytes / 8
    }));
    if let Some(http) = &args.http {
        let listener = listen(http).await?;
        tracing::info!("its metrics are at http://{}/metrics", listener.local_addr()?);
        crate::http::serve_proxy(listener, proxy.clone());
    }
    match (has_login, lends_login) {
        (true, true) => {
            tracing::warn!("whoever reaches {address} is served as the user {}", args.user)
        }
        (true, false) => {
            tracing::info!("{address} is beyond loopback, so each client must log in by itself")
        }
        (false, _) => {}
    }
    tracing::info!(max_connections, "the proxy serves at {address}");
    let stop = async {
        loop {
            tokio::select! {
                _ = interrupt.recv() => break,
                _ = terminate.recv() => break,
                _ = hang_up.recv() => match args.tls_ca.as_deref().map(Tls::load) {
                    Some(Ok(tls)) => cluster.set_tls(tls),
                    Some(Err(error)) => tracing::warn!("keeping the old authority: {error}"),
                    None => {}
                },
            }
        }
        tracing::info!("stopping, once the commands under way are answered");
    };
    proxy.serve(listener, stop).await?;
    Ok(())
}

/// Fails on a mistake that no wait would mend. A cluster that is down may come back.
async fn check_cluster(cluster: &Cluster, args: &Args, has_login: bool) -> anyhow::Result<()> {
    let view = cluster.wait_for(|view| view.is_settled).await;
    if let Some(name) =
        args.region.as_ref().filter(|it| view.shards > 0 && !view.regions.contains(it))
    {
        bail!("the cluster has no region named {name}; it has {}", view.regions.join(", "));
    }
    let Some(problem) = view.problem.as_ref().filter(|_| view.shards == 0) else { return Ok(()) };
    let (address, text) = (&problem.address, &problem.text);
    match problem.kind {
        ErrorKind::PermissionDenied if !has_login && text.starts_with("NOAUTH") => {
            tracing::info!("the nodes need a password, so each client must log in by itself")
        }
        ErrorKind::PermissionDenied | ErrorKind::InvalidData => {
            bail!("{address} cannot be used: {text}")
        }
        _ => tracing::warn!("no node answers yet, so commands will wait; {address}: {text}"),
    }
    Ok(())
}

/// Also raises the limit on open files as far as it may. Idle connections take a quarter of the
/// memory at most.
fn max_connections(memory_mb: u32) -> anyhow::Result<usize> {
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let files = setrlimit(Resource::RLIMIT_NOFILE, hard, hard).map_or(soft, |()| hard);
    Ok((files / FILES_A_CONNECTION).min(u64::from(memory_mb) * 16).min(MOST_CONNECTIONS) as usize)
}
