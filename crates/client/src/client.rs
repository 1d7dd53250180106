//! The handle that callers share.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use onetrip_transport::ClientTls;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::clock::Freezes;
use crate::connection::Address;
use crate::dialer::{Dialer, Greeting};
use crate::nodes::Nodes;
use crate::request::Room;
use crate::router::{Router, Submission};
use crate::{ClientSettings, ConnectError, Options};

/// How long a seed may take to find its cluster, if it is still looking.
const STARTING_TIMEOUT: Duration = Duration::from_secs(3);
const STARTING_POLL: Duration = Duration::from_millis(100);

/// A connection to a whole cluster. Make one for each process, and clone it freely.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub submissions: mpsc::UnboundedSender<Submission>,
    /// One for each shard.
    pub rooms: Vec<Arc<Room>>,
    pub freezes: Arc<Freezes>,
    settings: ClientSettings,
    once_ttl_ms: Arc<AtomicU64>,
}

impl Client {
    /// Learns the cluster's nodes from a seed, and from then on follows them. The client runs on
    /// the caller's tokio runtime until its last clone is dropped and its commands have ended.
    pub async fn connect(options: Options) -> Result<Client, ConnectError> {
        let Options { seeds, region, login, tls_ca, settings } = options;
        let tls = tls_ca.as_deref().map(ClientTls::load).transpose()?;
        let freezes = Arc::<Freezes>::default();
        let dialer = Dialer { login, tls, cluster: None, freezes: freezes.clone() };
        let seeds: Vec<Address> = seeds.into_iter().map(Address::from).collect();
        let (seed, greeting) = greet_any(&dialer, &seeds).await?;
        let region = region.unwrap_or_else(|| greeting.region.clone());
        let Some(region) = greeting.regions.iter().position(|name| *name == region) else {
            let known = greeting.regions.join(", ");
            return Err(ConnectError::UnknownRegion { name: region, known });
        };
        let dialer = Dialer { cluster: Some(greeting.cluster.clone()), ..dialer };
        let rooms = (0..greeting.shards).map(|_| Arc::default()).collect();
        let ((submissions, submitted), (events, heard)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let nodes = Nodes::new(dialer, events, seeds, region, (seed, greeting));
        let once_ttl_ms = nodes.once_ttl_ms.clone();
        let router = Router::new(nodes, Duration::from_micros(settings.retry_after_us));
        tokio::spawn(router.run(submitted, heard));
        Ok(Client(Arc::new(Shared { submissions, rooms, freezes, settings, once_ttl_ms })))
    }

    /// The settings that it was made with.
    pub fn settings(&self) -> &ClientSettings {
        &self.0.settings
    }

    /// The cluster's `once_ttl_s`: for how long after its first send a command may be repeated
    /// under its ONCE token.
    pub fn once_ttl(&self) -> Duration {
        Duration::from_millis(self.0.once_ttl_ms.load(Relaxed))
    }
}

async fn greet_any(
    dialer: &Dialer,
    seeds: &[Address],
) -> Result<(Address, Greeting), ConnectError> {
    let mut failure = ConnectError::NoSeeds;
    for seed in seeds {
        match greet(dialer, seed).await {
            Ok(greeting) => return Ok((seed.clone(), greeting)),
            Err(source) => {
                failure = ConnectError::Unreachable { address: seed.to_string(), source }
            }
        }
    }
    Err(failure)
}

async fn greet(dialer: &Dialer, seed: &str) -> io::Result<Greeting> {
    let until = Instant::now() + STARTING_TIMEOUT;
    loop {
        match dialer.dial(seed, false).await {
            Err(error) if error.kind() == ErrorKind::ResourceBusy && Instant::now() < until => {
                sleep(STARTING_POLL).await
            }
            dialed => return dialed.map(|(_, greeting)| greeting),
        }
    }
}
