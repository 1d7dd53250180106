//! The handle that callers share.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use onetrip_repeats::{Cluster, Config, Patience, Profile, Repeater, Tls};
use tokio::sync::mpsc;

use crate::call::Room;
use crate::router::{Router, Submission};
use crate::{ClientSettings, ConnectError, Options};

/// A program may give the largest number for "never", which could not be added to a time.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(100 * 365 * 86_400);

/// A connection to a whole cluster. Make one for each process, and clone it freely.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub submissions: mpsc::UnboundedSender<Submission>,
    pub cluster: Cluster,
    /// One for each shard.
    pub rooms: Vec<Arc<Room>>,
    pub next_pipeline: AtomicU64,
    pub patience: Duration,
    settings: ClientSettings,
}

impl Client {
    /// Learns the cluster's nodes from a seed, and from then on follows them. The client runs on
    /// the caller's tokio runtime until its last clone is dropped and its commands have ended.
    pub async fn connect(options: Options) -> Result<Client, ConnectError> {
        let Options { seeds, region, login, tls_ca, settings } = options;
        let tls = tls_ca.as_deref().map(Tls::load).transpose().map_err(ConnectError::Tls)?;
        let mut profile = Profile::of_user(login.as_ref());
        let (login, follows_seeds) = (profile.clone(), false);
        let cluster =
            Cluster::new(Config { seeds, region: region.clone(), login, tls, follows_seeds });
        let view = cluster.wait_for(|view| view.is_settled).await;
        if view.shards == 0 {
            let problem = view.problem.as_ref().ok_or(ConnectError::NoSeeds)?;
            let source = io::Error::new(problem.kind, problem.text.clone());
            return Err(ConnectError::Unreachable { address: problem.address.to_string(), source });
        }
        if let Some(name) = region.filter(|name| !view.regions.contains(name)) {
            return Err(ConnectError::UnknownRegion { name, known: view.regions.join(", ") });
        }
        profile.note(&["HELLO", "3"].map(Bytes::from));
        // Pipelines share links, where their order is no concern of the node's. A batch says if its
        // own is.
        profile.note(&["CLIENT", "ORDER", "TAG"].map(Bytes::from));
        let wait = |us| Duration::from_micros(us).min(LONGEST_WAIT);
        let (patience, longest_pause) =
            (wait(settings.give_up_after_us), wait(settings.retry_after_us));
        let repeater = Repeater::new(
            &cluster,
            profile.into(),
            Patience { give_up_after: patience, longest_pause },
        );
        let (submissions, submitted) = mpsc::unbounded_channel();
        tokio::spawn(Router::new(repeater, patience).run(submitted));
        let (rooms, next_pipeline) = ((0..view.shards).map(|_| Arc::default()).collect(), 0.into());
        Ok(Client(Arc::new(Shared {
            submissions,
            cluster,
            rooms,
            next_pipeline,
            patience,
            settings,
        })))
    }

    /// The settings that it was made with.
    pub fn settings(&self) -> &ClientSettings {
        &self.0.settings
    }

    /// The cluster's `once_ttl_s`: for how long after its first send a command may be repeated
    /// under its ONCE token.
    pub fn once_ttl(&self) -> Duration {
        self.0.cluster.view().once_ttl
    }
}
