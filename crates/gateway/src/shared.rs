//! What all connections of a gateway share, and what it needs from its node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::Reply;
use onetrip_commands::activity::Report;
use onetrip_driver::{Client, Sent, Uptime, UserId};
use onetrip_services::Services;
use onetrip_transport::{BoxFuture, LogLimiter, NodeTls};
use tokio::sync::{Notify, Semaphore};

use crate::budget::{Account, Budget};
use crate::command_counts::CommandCounts;
use crate::cursors::Cursors;
use crate::directory::Directory;
use crate::door::RefusedTokens;
use crate::earlier_releases::EarlierReleases;
use crate::error_counts::ErrorCounts;
use crate::key_count::KeyCounter;
use crate::lease::Lease;
use crate::pasted::LibrariesCopies;
use crate::refusal_marks::{RefusalMark, RefusalMarks};
use crate::roster::Roster;
use crate::scripts::Scripts;
use crate::tracking::Tracking;
use crate::users::Users;
use crate::watch_turns::{WatchClaim, WatchTurns};

/// The gateway's settings.
#[derive(Clone, Debug)]
pub struct Limits {
    /// How many connections the operator would take.
    pub max_connections: usize,
    /// As many of those as the limit on open files allows. Further ones are refused.
    pub places: usize,
    /// Bound on what all connections make the node hold. One user gets half of it at most.
    pub buffer_bytes: usize,
    /// Bound on what TLS may hold for connections that have not logged in.
    pub stranger_bytes: usize,
    /// Under overload it takes so much to remember which commands it has refused.
    pub refusals_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        let max_connections = 18_000;
        Limits {
            max_connections,
            places: max_connections,
            buffer_bytes: 1 << 30,
            stranger_bytes: 4 << 30,
            refusals_bytes: 4 << 20,
        }
    }
}

/// What the gateway asks of its node. Of `ONETRIP`, all but `STATUS` and `TOP` is for admins.
pub trait Admin: Send + Sync + 'static {
    /// `args` starts with the subcommand. The future runs on an IO thread, so it must not block,
    /// and it is dropped if the connection breaks.
    fn call(&self, args: Vec<Bytes>, sent: Sent) -> BoxFuture<Reply>;

    /// The same for `FEED <subcommand> ...`, which is for any user. Its replies are large, so they
    /// come encoded already, in parts, and alike for both versions of the protocol.
    fn feed(&self, user: UserId, args: Vec<Bytes>) -> BoxFuture<Result<Vec<Bytes>, Reply>>;

    /// Whether the cluster map is one with which a release before 0.5.0 could still run.
    fn has_map_of_earlier_release(&self) -> bool;

    /// Once it is not, a cluster time by which no such release served. Zero if none ever did.
    fn earlier_releases_ended_by_ms(&self) -> u64;

    /// Whether the cluster was created unasked, and has yet to be written to or restored into.
    fn is_unused(&self) -> bool;

    /// Ends that. False if it could not.
    fn begin_empty(&self) -> BoxFuture<bool>;

    /// The timeout, or a longer one by which requests from before its change may still go.
    fn longest_request_timeout(&self) -> Duration;

    /// For INFO. It runs on an IO thread too.
    fn memory(&self) -> Memory;

    /// What each node's leaders have been running.
    fn activity(&self) -> BoxFuture<Vec<Report>>;

    /// The cursors that this node has given out.
    fn cursors(&self) -> &Cursors;

    /// Where in its shard another node's cursor goes on from.
    fn find_cursor(&self, cursor: u64) -> BoxFuture<Option<Bytes>>;

    /// The table to which the node passes the names of changed keys.
    fn tracking(&self) -> Arc<Tracking>;

    /// This node's copies of scripts.
    fn scripts(&self) -> Arc<Scripts>;

    /// Has every node that answers [keep](Scripts::keep) this script.
    fn share_script(&self, source: Bytes) -> BoxFuture<()>;

    /// This node's copies of the libraries of functions.
    fn libraries(&self) -> Arc<LibrariesCopies>;

    /// Whether any node [uses such a copy](LibrariesCopies::uses_one_older_than), or does not say.
    fn may_use_libraries_older_than(&self, age: Duration) -> BoxFuture<bool>;

    /// The claims that this node has heard of.
    fn watch_turns(&self) -> &WatchTurns;

    /// Has every node hear of the claim, this one included.
    fn spread_claim(&self, claim: WatchClaim);

    /// The marks of refusals that this node has heard of.
    fn refusal_marks(&self) -> &RefusalMarks;

    /// Has every node hear of the mark, this one included.
    fn spread_refusal_mark(&self, mark: RefusalMark);
}

/// The whole node's.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// What the process holds now.
    pub resident_bytes: u64,
    /// What it is meant to stay within.
    pub budget_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GatewayStats {
    pub connections: u64,
    /// These are totals since the start.
    pub accepted_connections: u64,
    pub refused_connections: u64,
}

pub(crate) struct Shared {
    pub client: Client,
    pub services: Arc<Services>,
    pub limits: Limits,
    pub tls: Option<NodeTls>,
    pub users: Arc<Users>,
    pub lease: Arc<Lease>,
    pub admin: Arc<dyn Admin>,
    pub directory: Arc<Directory>,
    pub scripts: Arc<Scripts>,
    pub libraries: Arc<LibrariesCopies>,
    /// Held while this node changes the libraries.
    pub change_of_libraries: tokio::sync::Mutex<()>,
    pub earlier_releases: EarlierReleases,
    pub roster: Roster,
    pub command_counts: CommandCounts,
    pub key_count: Arc<KeyCounter>,
    pub errors: ErrorCounts,
    pub started: Uptime,
    pub draining: AtomicBool,
    /// Each connection that is owed a reply holds a clone, so that a drain can count them.
    pub debts: Arc<()>,
    /// The same for each connection that is a bulk load.
    pub bulk_loads: Arc<()>,
    pub refused_tokens: RefusedTokens,
    /// Set when a drain can wait no longer. `last_call` then wakes every connection.
    pub is_out_of_time: AtomicBool,
    pub last_call: Notify,
    pub budget: Arc<Budget>,
    /// For all connections that have not logged in.
    pub unauthenticated: Arc<Account>,
    pub buffer_warnings: LogLimiter,
    pub refusal_warnings: LogLimiter,
    pub connections: AtomicUsize,
    /// A connection takes one of these when a user who may not write logs in.
    pub readers_places: Arc<Semaphore>,
    pub accepted: AtomicU64,
    pub refused: AtomicU64,
}

impl Shared {
    pub fn is_draining(&self) -> bool {
        self.draining.load(Relaxed)
    }

    pub fn stats(&self) -> GatewayStats {
        GatewayStats {
            connections: self.connections.load(Relaxed) as u64,
            accepted_connections: self.accepted.load(Relaxed),
            refused_connections: self.refused.load(Relaxed),
        }
    }
}
