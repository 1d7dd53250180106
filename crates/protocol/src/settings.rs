//! The settings of the state machines.
//!
//! The leader logs what it decides, so replicas need not agree on them: all but `regions` may
//! differ between nodes without harm to safety.

use onetrip_commands::late;
use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::client::LONGEST_MARGIN_US;
use crate::ids::{NodeId, Regions};
use crate::lease::{LEAST_REQUEST_TIMEOUT_US, LONGEST_UNSEEN_US};
use crate::raise::Raise;
use crate::version::{ActiveVersion, Version};

/// How writes complete, so that designs can be compared on one build.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WritePath {
    /// The leader's commit alone.
    Raft,
    /// A superquorum of witnesses, else the leader's commit.
    Textbook,
    /// Direct acknowledgements alone.
    Direct,
    /// Named witnesses, raced against direct acknowledgements.
    #[default]
    Best,
}

/// Whether a tag's home region answers its reads, under a [lease](crate::lease).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LocalReads {
    /// Every read goes to the leader, and no clock bears on its answer.
    ///
    /// The other two make a read at home take about a millisecond in place of a wide-area round
    /// trip. They are not the default because a machine that is frozen with its clocks can then
    /// give a stale answer, and because commits wait for the furthest region. Turn one on where
    /// players wait for reads and such freezes are ruled out. See `journal/local-reads.md`.
    #[default]
    Off,
    /// A lease must be running by the holder's clock and by that of another node in its region.
    TwoClocks,
    /// The holder's own clock is enough.
    OneClock,
}

/// The settings that belong to the cluster, and so change while replicas and clients run. Nodes
/// hear of a change at different times, so nothing that is safe may rely on their being alike.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LiveSettings {
    /// How writes complete.
    pub write_path: WritePath,
    /// Whether a tag's home region answers its reads.
    pub local_reads: LocalReads,
    /// Where leaders should be.
    pub leader_regions: Regions,
    /// How long a request may take.
    pub request_timeout_us: u64,
    /// When this node took up a longer one, by its monotonic clock.
    pub raised_timeout: Option<Raise>,
    /// For how long an application may repeat a send that it first makes now.
    pub once_ttl_ms: u64,
    /// The life of new tokens: that, or more while a send from before a change may be repeated.
    pub longest_once_ttl_ms: u64,
    /// Until when tokens may have been given a shorter life, by cluster time.
    pub raised_once_ttl: Option<Raise>,
}

/// The host calls `tick` on replicas and clients this often.
pub const TICK_US: u64 = 50_000;

/// A sign that somebody waits for entries has them closed promptly for this long.
pub(crate) const HURRY_US: u64 = 1_000_000;

/// How long a request may take, by default.
const REQUEST_TIMEOUT_US: u64 = 10_000_000;

/// For how long an application may repeat a send under ONCE, by default.
const ONCE_TTL_MS: u64 = 600_000;

/// A message of entries may always be this large, however small the batches and the window are. A
/// link needs room for one beyond the window.
pub(crate) const FULL_MESSAGE_BYTES: usize = 256 << 10;

/// The [gap between entries](ReplicaSettings::entry_gap_us) on a node with so many shards. It is
/// longer where they are many, so that all of them together make no more than some 2,000 a second.
pub fn entry_gap_us(own_shards: usize) -> u64 {
    (600 * own_shards as u64).clamp(50_000, 150_000)
}

/// The settings of one replica. Sizes are for one shard.
#[derive(Clone, Debug)]
pub struct ReplicaSettings {
    /// Which forms may be sent and stored.
    pub version: ActiveVersion,
    /// How many regions the cluster has, and so how many voters a shard.
    pub regions: usize,
    /// How writes complete.
    pub write_path: WritePath,
    /// Whether a tag's home region answers its reads.
    pub local_reads: LocalReads,
    /// Where leaders should be. Empty means wherever clients are served best.
    pub leader_regions: Regions,
    /// Whether the sizes of messages must not tell whether any of a guess is right. It costs bytes,
    /// so it is for encrypted links. See `journal/safe-sizes.md`.
    pub hides_contents: bool,
    /// The unit of Raft's timeouts: about how long a follower does without its leader.
    pub election_timeout_us: u64,
    /// How long an entry stays open for more writes while none in it needs the ordered path.
    pub batch_delay_us: u64,
    /// That time begins only once the last entry is about this old, unless a witness is in doubt.
    pub entry_gap_us: u64,
    /// An entry is closed at this size, and messages of entries or records are cut to about it.
    pub batch_bytes: usize,
    /// Committed entries go to the store, as one apply batch, before they are this old.
    pub apply_delay_us: u64,
    /// They also go once they come to this many bytes.
    pub apply_batch_bytes: usize,
    /// Bound on the entries that are logged but not yet in the store.
    pub tail_bytes: usize,
    /// Bound on the entries sent to one follower and not yet confirmed. The link must have room for
    /// it.
    pub in_flight_bytes: usize,
    /// Bound on the leader's copies of cells.
    pub cache_bytes: usize,
    /// Bound on the witness's records, overhead included.
    pub witness_bytes: usize,
    /// A record is moved out of the node's stream once its worker has added this much behind it.
    pub stream_bytes: u64,
    /// Bound on the index of ONCE tokens. A leader whose index has reached it keeps new tokens
    /// loose.
    pub token_index_bytes: usize,
    /// How long a ONCE token is usually kept, with its grace. A leader keeps those that ask for
    /// longer loose.
    pub token_life_ms: u64,
    /// Log kept behind the store's durable point, so that a follower can catch up without a
    /// snapshot.
    pub retained_log_bytes: u64,
    /// The most log that is kept for a member that is away, while the disk has room.
    pub outage_log_bytes: u64,
    /// How long clients give a write. It decides how far ahead [cutoffs](crate::deadline) lie,
    /// and so only which requests may take the fast path.
    pub request_timeout_us: u64,
    /// A record this old is offered to the leader.
    pub orphan_after_us: u64,
    /// A write that waits this long for one that it follows has its session closed.
    pub hold_timeout_us: u64,
    /// A session idle for this long is forgotten.
    pub session_ttl_ms: u64,
    /// The least time that a leader waits before moving to a better region.
    pub placement_delay_us: u64,
    /// Bounds that only the simulator changes.
    pub bounds: Bounds,
}

/// The bounds of [`ReplicaSettings`] that a node divides among its shards.
#[derive(Clone, Copy, Debug)]
pub struct ShardMemory {
    /// See [`ReplicaSettings::tail_bytes`].
    pub tail_bytes: usize,
    /// See [`ReplicaSettings::witness_bytes`].
    pub witness_bytes: usize,
    /// See [`ReplicaSettings::token_index_bytes`].
    pub token_index_bytes: usize,
    /// See [`ReplicaSettings::apply_batch_bytes`].
    pub apply_batch_bytes: usize,
    /// See [`ReplicaSettings::in_flight_bytes`].
    pub in_flight_bytes: usize,
    /// See [`ReplicaSettings::retained_log_bytes`].
    pub retained_log_bytes: u64,
    /// See [`ReplicaSettings::outage_log_bytes`].
    pub outage_log_bytes: u64,
}

impl ReplicaSettings {
    /// Takes up the bounds that depend on how many shards its node holds.
    pub fn set_memory(&mut self, memory: ShardMemory) {
        ShardMemory {
            tail_bytes: self.tail_bytes,
            witness_bytes: self.witness_bytes,
            token_index_bytes: self.token_index_bytes,
            apply_batch_bytes: self.apply_batch_bytes,
            in_flight_bytes: self.in_flight_bytes,
            retained_log_bytes: self.retained_log_bytes,
            outage_log_bytes: self.outage_log_bytes,
        } = memory;
    }

    /// Takes up the cluster's settings.
    pub fn follow(&mut self, live: &LiveSettings) {
        self.request_timeout_us = live.request_timeout_us;
        self.write_path = live.write_path;
        self.local_reads = live.local_reads;
        self.leader_regions = live.leader_regions;
        self.token_life_ms = late::kept_ms(live.longest_once_ttl_ms);
    }

    /// Whether leases are asked for and granted. In one region, every read is local without them.
    pub(crate) fn uses_leases(&self) -> bool {
        self.local_reads != LocalReads::Off
            && self.regions > 1
            && self.request_timeout_us >= LEAST_REQUEST_TIMEOUT_US
    }

    /// The size of one page of witness records. Recovery must get somewhere however small batches
    /// are.
    pub(crate) fn page_bytes(&self) -> usize {
        self.batch_bytes.max(400)
    }

    /// How many records a witness lists in one page, if the leader has asked for `wanted`. All the
    /// witnesses answer at once, and neither end may spend long on one message.
    pub(crate) fn page_ids(&self, wanted: usize) -> usize {
        let most_bytes = (self.in_flight_bytes / 2).clamp(FULL_MESSAGE_BYTES, 2 << 20);
        let ids = |bytes| bytes / self.bounds.listed_id_bytes;
        wanted.min(ids(most_bytes)).max(ids(self.page_bytes())).max(1)
    }

    /// The usual settings for a cluster of so many regions.
    pub fn new(regions: usize) -> ReplicaSettings {
        ReplicaSettings {
            version: ActiveVersion::new(Version::NEWEST),
            regions,
            write_path: WritePath::Best,
            local_reads: LocalReads::Off,
            leader_regions: Regions::NONE,
            hides_contents: false,
            election_timeout_us: 500_000,
            batch_delay_us: 10_000,
            entry_gap_us: entry_gap_us(1),
            batch_bytes: FULL_MESSAGE_BYTES,
            apply_delay_us: 250_000,
            apply_batch_bytes: 1 << 20,
            tail_bytes: 32 << 20,
            in_flight_bytes: 2 << 20,
            cache_bytes: 32 << 20,
            witness_bytes: 32 << 20,
            stream_bytes: 32 << 20,
            token_index_bytes: 32 << 20,
            token_life_ms: late::kept_ms(ONCE_TTL_MS),
            retained_log_bytes: 32 << 20,
            outage_log_bytes: 0,
            request_timeout_us: REQUEST_TIMEOUT_US,
            orphan_after_us: 2_000_000,
            hold_timeout_us: 5_000_000,
            session_ttl_ms: 600_000,
            placement_delay_us: 1_000_000,
            bounds: Bounds::default(),
        }
    }
}

/// The settings of one client. Bounds are for one shard.
#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// The node whose process the client is part of.
    pub own_node: Option<NodeId>,
    /// Which forms may be sent and stored.
    pub version: ActiveVersion,
    /// How writes complete.
    pub write_path: WritePath,
    /// Whether a tag's home region answers its reads.
    pub local_reads: LocalReads,
    /// A request with no answer from the leader is sent again after this, then ever more slowly.
    pub retry_after_us: u64,
    /// The caller is told of failure after this. By then a write has taken effect or never will.
    pub give_up_after_us: u64,
    /// In a session that never gives up, the timeout by which its writes' deadlines were set.
    pub callers_timeout_us: Option<u64>,
    /// See [`LiveSettings::raised_timeout`].
    pub raised_timeout: Option<Raise>,
    /// The most requests that may be incomplete. Any more are refused unsent.
    pub max_pending: usize,
    /// The same bound, in bytes.
    pub max_pending_bytes: usize,
    /// A bound on the [credit](crate::credits) that is taken from any grant. Only the simulator has
    /// one, since its few requests would never use a real grant up.
    pub most_credit: Option<u64>,
    /// A session idle for this long is replaced. Well below the replicas' `session_ttl_ms`.
    pub rotate_idle_us: u64,
    /// For how long an application may repeat a send under ONCE.
    pub once_ttl_ms: u64,
    /// Slots in one shard's table of which tags are at home here, or hot. Two bytes each.
    pub hint_slots: usize,
    /// Whether to ask leaders to see transactions through among themselves. Otherwise every step
    /// comes from the client, as it does anyway when they cannot. Only tests turn it off.
    pub leaders_assist: bool,
    /// Whether they may decide on locks that are not committed yet, which saves a round trip. Only
    /// tests turn it off.
    pub leaders_stage: bool,
}

impl ClientSettings {
    /// Takes up the cluster's settings.
    pub fn follow(&mut self, live: &LiveSettings) {
        self.write_path = live.write_path;
        self.local_reads = live.local_reads;
        self.give_up_after_us = live.request_timeout_us;
        self.raised_timeout = live.raised_timeout;
        self.once_ttl_ms = live.longest_once_ttl_ms;
    }

    /// Whether reads are tried in the client's own region first.
    pub(crate) fn tries_local_reads(&self) -> bool {
        self.local_reads != LocalReads::Off
    }

    /// How long before a write's deadline a leader [stops running it](crate::lease::unseen_until).
    pub(crate) fn lead_for_leases_us(&self) -> u64 {
        let applies = self.tries_local_reads() && self.give_up_after_us >= LEAST_REQUEST_TIMEOUT_US;
        if applies { LONGEST_UNSEEN_US + LONGEST_MARGIN_US } else { 0 }
    }

    /// The [deadline](crate::deadline) of a command that arrived no earlier than `sent_us`. That
    /// time is negative if the command is older than this client.
    pub fn deadline_us(&self, sent_us: i64) -> u64 {
        let (sent_ms, present_ms) = (sent_us.max(0) as u64 / 1000, self.give_up_after_us / 1000);
        (Raise::limit_ms(self.raised_timeout, sent_ms, present_ms) * 1000)
            .saturating_add_signed(sent_us)
    }

    /// The reverse of [`ClientSettings::deadline_us`].
    pub(crate) fn sent_us(&self, deadline_us: u64) -> u64 {
        deadline_us.saturating_sub(self.timeout_us())
    }

    /// How long a caller waits, even in the session of transactions' steps, which never gives up.
    pub(crate) fn timeout_us(&self) -> u64 {
        self.callers_timeout_us.unwrap_or(self.give_up_after_us)
    }

    /// The [grace](late) of a token with the usual life.
    pub fn grace_ms(&self) -> u64 {
        late::grace_ms(late::kept_ms(self.once_ttl_ms))
    }
}

impl Default for ClientSettings {
    fn default() -> ClientSettings {
        ClientSettings {
            own_node: None,
            version: ActiveVersion::new(Version::NEWEST),
            write_path: WritePath::Best,
            local_reads: LocalReads::Off,
            retry_after_us: 700_000,
            give_up_after_us: REQUEST_TIMEOUT_US,
            callers_timeout_us: None,
            raised_timeout: None,
            max_pending: 32_768,
            max_pending_bytes: 16 << 20,
            most_credit: None,
            rotate_idle_us: 60_000_000,
            once_ttl_ms: ONCE_TTL_MS,
            hint_slots: 1 << 18,
            leaders_assist: true,
            leaders_stage: true,
        }
    }
}
