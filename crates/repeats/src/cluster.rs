//! What all of a process's repeaters share: the view of the nodes, and the idle links.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::clock::Freezes;
use crate::link::{Address, Link, Tls};
use crate::profile::Profile;
use crate::view::View;
use crate::watcher::{Hint, Watcher};

/// A link that has been idle for longer is closed, and so is any beyond that many.
const IDLE_FOR: Duration = Duration::from_secs(60);
const MOST_IDLE_LINKS: usize = 2048;
/// A link is given another profile only if its node has so many idle ones. Two kinds of client
/// would otherwise keep taking each other's.
const SPARE_LINKS: usize = 32;

pub(crate) const OTHER_CLUSTER: &str =
    "ERR the nodes now belong to another cluster, as after a restore; connect a new client";

/// How to reach a cluster.
pub struct Config {
    /// The Redis addresses of some nodes. The others are learned.
    pub seeds: Vec<String>,
    /// The region whose nodes to use, or else that of the first seed that has ever answered.
    pub region: Option<String>,
    /// The login for watching the nodes. Without one, that of a repeater is borrowed.
    pub login: Profile,
    /// Turns TLS on.
    pub tls: Option<Tls>,
    /// Whether to go on with a new cluster that the seeds have joined, as after a restore.
    pub follows_seeds: bool,
}

/// What a process's repeaters have done.
#[derive(Default)]
pub struct Counts {
    /// First sends.
    pub batches: AtomicU64,
    /// All others.
    pub repeats: AtomicU64,
    /// Sends to a node in another region.
    pub far_sends: AtomicU64,
    /// Requests that were given up, and may have been applied.
    pub unknown: AtomicU64,
    /// Requests that were given up, and were not applied.
    pub refused: AtomicU64,
    /// Links that were opened.
    pub dials: AtomicU64,
}

/// The nodes are watched, on the runtime that made this, until its last clone is dropped.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) shared: Arc<Shared>,
    pub(crate) views: watch::Receiver<Arc<View>>,
    hints: mpsc::UnboundedSender<Hint>,
}

pub(crate) struct Shared {
    pub tls: Mutex<Option<Tls>>,
    follows_seeds: bool,
    pub freezes: Freezes,
    pub counts: Counts,
    pool: Mutex<Pool>,
}

#[derive(Default)]
struct Pool {
    /// Each list has the latest last.
    links: HashMap<Address, VecDeque<IdleLink>>,
    count: usize,
}

struct IdleLink {
    link: Box<Link>,
    since: Instant,
    /// Of its profile, which is quicker to compare.
    hash: u64,
}

fn hash_of(profile: &Profile) -> u64 {
    FixedState::default().hash_one(profile)
}

impl Cluster {
    /// Begins to look for the nodes.
    pub fn new(mut config: Config) -> Cluster {
        let (tls, (freezes, counts, pool)) = (config.tls.take().into(), Default::default());
        let follows_seeds = config.follows_seeds;
        let shared = Arc::new(Shared { tls, follows_seeds, freezes, counts, pool });
        let ((hints, hinted), (publisher, views)) =
            (mpsc::unbounded_channel(), watch::channel(Arc::default()));
        tokio::spawn(Watcher::new(config, shared.clone(), publisher).run(hinted));
        Cluster { shared, views, hints }
    }

    /// What is known now.
    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    /// Waits for a view that `is_wanted`.
    pub async fn wait_for(&self, is_wanted: impl Fn(&View) -> bool) -> Arc<View> {
        let found = self.views.clone().wait_for(|view| is_wanted(view)).await.map(|it| it.clone());
        found.unwrap_or_else(|_| self.view())
    }

    /// Since it was made.
    pub fn counts(&self) -> &Counts {
        &self.shared.counts
    }

    /// Has new links trust this authority.
    pub fn set_tls(&self, tls: Tls) {
        *self.shared.tls.lock() = Some(tls);
    }

    /// Whether the node at this address serves a client that has not logged in.
    pub async fn needs_no_login(&self, address: &str) -> io::Result<bool> {
        Ok(self.shared.dial(address, Arc::default()).await?.info.is_some())
    }

    pub(crate) fn hint(&self, hint: Hint) {
        _ = self.hints.send(hint);
    }

    /// Gets a link to a node, which must be of this cluster. Clients that come and go each set up
    /// a link as they connect, so one that an earlier client has left is set up anew.
    pub(crate) async fn dial(self, address: Address, profile: Arc<Profile>) -> io::Result<Link> {
        let link = match self.shared.take(&address, None) {
            Some(spare) => spare.reset(profile, &self.shared.freezes).await?,
            None => self.shared.dial(&address, profile).await?,
        };
        match link.info.as_ref().zip(self.view().cluster) {
            Some((info, cluster)) if info.cluster != cluster => match self.shared.follows_seeds {
                true => Err(io::Error::other("the node belongs to another cluster")),
                false => Err(io::Error::new(ErrorKind::PermissionDenied, OTHER_CLUSTER)),
            },
            _ => Ok(link),
        }
    }
}

impl Shared {
    pub async fn dial(&self, address: &str, profile: Arc<Profile>) -> io::Result<Link> {
        let tls = self.tls.lock().clone();
        let link = Link::dial(address, tls.as_ref(), profile, &self.freezes).await?;
        self.counts.dials.fetch_add(1, Relaxed);
        Ok(link)
    }

    /// The latest with this profile. With none, it is the oldest of many.
    fn take(&self, address: &Address, profile: Option<&Arc<Profile>>) -> Option<Box<Link>> {
        let hash = profile.map(|profile| hash_of(profile));
        loop {
            let mut pool = self.pool.lock();
            let links = pool.links.get_mut(address)?;
            let is_fit = |it: &IdleLink| Some(it.hash) == hash && Some(&it.link.profile) == profile;
            let place = match profile {
                Some(_) => links.iter().rposition(is_fit)?,
                None => (links.len() >= SPARE_LINKS).then_some(0)?,
            };
            let mut link = links.remove(place)?.link;
            pool.count -= 1;
            drop(pool);
            if link.is_usable() {
                return Some(link);
            }
        }
    }

    pub fn take_idle(&self, address: &Address, profile: &Arc<Profile>) -> Option<Box<Link>> {
        self.take(address, Some(profile))
    }

    /// It must owe no reply, and have no state beyond its profile.
    pub fn put_idle(&self, address: Address, mut link: Box<Link>, now: Instant) {
        link.shrink();
        let (hash, mut pool) = (hash_of(&link.profile), self.pool.lock());
        if pool.count < MOST_IDLE_LINKS {
            pool.count += 1;
            pool.links.entry(address).or_default().push_back(IdleLink { link, since: now, hash });
        }
    }

    /// Closes the links that have been idle for long, and those whose node `is_gone`. A machine
    /// that has lost power closes none itself.
    pub fn close_idle(&self, now: Instant, is_gone: impl Fn(&Address) -> bool) {
        let mut pool = self.pool.lock();
        pool.links.retain(|address, links| {
            links.drain(..links.partition_point(|it| it.since + IDLE_FOR < now));
            !links.is_empty() && !is_gone(address)
        });
        pool.count = pool.links.values().map(VecDeque::len).sum();
    }
}
