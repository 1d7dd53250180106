//! What all requests for the feed share on one node.

use std::sync::Arc;
use std::time::Instant;

use onetrip_driver::UserId;
use onetrip_gateway::FairSemaphore;
use onetrip_protocol::ids::NodeId;
use onetrip_transport::Stream;
use parking_lot::Mutex;

use super::retention::Retention;
use crate::node::Server;
use crate::shards::Pool;

/// Each holds a page in memory. Further readers wait their turn.
const READERS_AT_ONCE: usize = 8;

/// Each `FEED NOW` adds entries to every shard's log.
const FINDERS_AT_ONCE: usize = 16;

const THREADS: usize = 4;

/// A third of a share of the cores, and a lower priority on the disk. No player waits for these
/// threads.
const NICER_BY: i32 = 5;

/// A node's part in the feed.
pub struct Feed {
    pub(super) server: Arc<Server>,
    pub retention: Arc<Retention>,
    pub(super) readers: FairSemaphore<UserId>,
    pub(super) finders: FairSemaphore<UserId>,
    /// They read old entries and encode changes.
    pub(super) threads: Pool<Background>,
    /// The connections to other nodes that are not in use, each with when it last was.
    pub(super) connections: Mutex<Vec<(NodeId, Instant, Stream)>>,
}

impl Feed {
    pub fn hides_contents(&self) -> bool {
        self.server.config.hides_contents()
    }

    /// Call before any replica runs, so that the log is held as it was before the restart.
    pub fn start(server: Arc<Server>) -> std::io::Result<Arc<Feed>> {
        Ok(Arc::new(Feed {
            retention: Retention::start(server.clone())?,
            readers: FairSemaphore::new(READERS_AT_ONCE),
            finders: FairSemaphore::new(FINDERS_AT_ONCE),
            threads: Pool::new("feed", THREADS),
            connections: Mutex::default(),
            server,
        }))
    }
}

/// What each of the feed's threads does as it starts.
pub struct Background;

impl Default for Background {
    fn default() -> Background {
        onetrip_pacing::lower_priority(NICER_BY);
        Background
    }
}
