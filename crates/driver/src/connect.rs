//! Finding a cluster from outside.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_protocol::codec;
use onetrip_protocol::ids::Region;
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::ClusterMap;
use onetrip_transport::{
    ClientKey, ClientTls, Dialer, Error, Frame, NODE_CHANNEL, Refusal, Secret, Welcome,
};

use crate::shards::Network;
use crate::{Client, ClientSettings, Clock, ConnectError};

/// How long a seed may take to send the map, or to find its cluster if it is still looking.
const MAP_TIMEOUT: Duration = Duration::from_secs(3);
const STARTING_POLL: Duration = Duration::from_millis(100);
/// A client that has not learnt the date by then is handed over all the same, and goes on asking.
const DATE_TIMEOUT: Duration = Duration::from_secs(2);
const DATE_POLL: Duration = Duration::from_millis(5);
/// A hundred years.
const LONGEST_WAIT_US: u64 = 100 * 365 * 86_400_000_000;

/// How to reach a cluster.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Peer addresses (not Redis addresses) of some nodes, tried in order. The rest are learned.
    pub seeds: Vec<String>,
    /// Where this program runs, which decides which witnesses it uses. If unset, it is taken to be
    /// in the region of the first seed that answers.
    pub region: Option<String>,
    /// A user's name and password.
    pub login: Option<(String, Secret)>,
    /// The PEM file of the cluster's certificate authority. Turns TLS on.
    pub tls_ca: Option<PathBuf>,
    /// Timeouts, and bounds on the commands under way. The life of tokens is the cluster's.
    pub settings: ClientSettings,
}

impl Options {
    /// Connects through these peer addresses, with no login, no TLS and the default settings.
    pub fn new(seeds: impl IntoIterator<Item = impl Into<String>>) -> Options {
        Options { seeds: seeds.into_iter().map(Into::into).collect(), ..Options::default() }
    }
}

impl Client {
    /// Learns the cluster's map from a seed, and from then on follows it. It waits up to 2 s more
    /// for the cluster's date. The client runs on the caller's tokio runtime until its last clone,
    /// and the last answer that it owes, are dropped.
    pub async fn connect(options: Options) -> Result<Client, ConnectError> {
        let tls = options.tls_ca.as_deref().map(ClientTls::load).transpose()?;
        let dialer = Dialer::user(options.login, tls);
        let mut failure = ConnectError::NoSeeds;
        for address in options.seeds {
            match fetch_map(&dialer, &address).await {
                Ok((map, Welcome { from: seed, access, once_ttl_ms, .. })) => {
                    let region =
                        options.region.map_or(Ok(seed.region), |name| region_named(&map, name))?;
                    let network =
                        Network::outside(dialer.for_cluster(map.cluster, region), region, access);
                    let settings = ClientSettings { once_ttl_ms, ..bounded(options.settings) };
                    let clock = Arc::<Clock>::default();
                    let client = Client::start(network, clock.clone(), map, &settings);
                    _ = tokio::time::timeout(DATE_TIMEOUT, learn_date(&clock)).await;
                    return Ok(client);
                }
                Err(source) => failure = ConnectError::Unreachable { address, source },
            }
        }
        Err(failure)
    }
}

/// A program may give the largest number for "never", which could not be added to a time.
fn bounded(settings: ClientSettings) -> ClientSettings {
    ClientSettings {
        retry_after_us: settings.retry_after_us.min(LONGEST_WAIT_US),
        give_up_after_us: settings.give_up_after_us.min(LONGEST_WAIT_US),
        rotate_idle_us: settings.rotate_idle_us.min(LONGEST_WAIT_US),
        ..settings
    }
}

/// Without the date a client can only hold commands back, and far fewer than its shards would take.
async fn learn_date(clock: &Clock) {
    while clock.error_ms().is_none() {
        tokio::time::sleep(DATE_POLL).await;
    }
}

fn region_named(map: &ClusterMap, name: String) -> Result<Region, ConnectError> {
    map.region_named(&name)
        .ok_or_else(|| ConnectError::UnknownRegion { name, known: map.regions.join(", ") })
}

async fn fetch_map(dialer: &Dialer, address: &str) -> Result<(Arc<ClusterMap>, Welcome), Error> {
    let dialer = dialer.clone().with_client_key(ClientKey::random());
    let began = Instant::now();
    let (mut stream, welcome) = loop {
        match dialer.open(address, None, Lane::Client as u8).await {
            Err(Error::Refused(Refusal::Starting)) if began.elapsed() < MAP_TIMEOUT => {
                tokio::time::sleep(STARTING_POLL).await
            }
            opened => break opened?,
        }
    };
    let first_map = async {
        loop {
            let frame = Frame::parse(stream.recv().await?)?;
            if let Some((_, map)) = frame.slices().find(|&(shard, _)| shard == NODE_CHANNEL) {
                return Ok((codec::decode(map)?, welcome));
            }
        }
    };
    tokio::time::timeout(MAP_TIMEOUT, first_map).await?
}
