//! How much work a replica does in one step, and other bounds that no operator sets.
//!
//! A server always has the defaults. They are values rather than constants because a schedule of a
//! few hundred requests would reach none of them: the simulator draws tiny ones, and so runs the
//! code that takes up where a step left off.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::Key;

use crate::state::MAX_SESSIONS;

/// Correctness and progress must hold for any values above zero.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Recovered requests whose keys a new leader indexes in one flush.
    pub indexed_per_flush: usize,
    /// How far a chain of recovered requests on overlapping keys is traced, before settling for the
    /// first of all.
    pub max_descent: usize,
    /// What a record is charged in a page of a witness's list.
    pub listed_id_bytes: usize,
    /// Records that a new leader asks for in one message.
    pub ids_per_fetch: usize,
    /// The messages of its first round, and the fewest of any other.
    pub fetches_per_round: usize,
    /// Requests that waited for a leader are taken in slices, so that the thread's shards keep up
    /// their heartbeats and the first answers leave before the last request has run.
    pub queued_per_flush: usize,
    /// Replays that nobody waits for only fill a slice up to this.
    pub replays_per_flush: usize,
    /// But there are always this many, so that replay ends even under overload. Clients shed no
    /// load until then.
    pub min_replays_per_flush: usize,
    /// Requests that were woken, or that the rate limiter lets through, run in slices, so that
    /// other shards get the thread too.
    pub resumed_per_flush: usize,
    /// Entries of the expiry index that one sweep looks at.
    pub swept_per_step: usize,
    /// The small cells that one step of a [job](onetrip_commands::job) reads or writes.
    pub job_step_cells: usize,
    /// A pack of ONCE tokens is sealed at this size. A repeat reads one pack, and an apply batch
    /// rewrites the open one.
    pub pack_bytes: usize,
    /// An entry refers to a witness's record for a value of this size or more.
    pub referred_bytes: usize,
    /// A reply above this size counts against the shard's rate of long reads.
    pub long_read_bytes: usize,
    /// That rate.
    pub read_bytes_per_ms: usize,
    /// Users who may not write begin no session in a shard that has this many, so they have
    /// nobody's session forgotten.
    pub readers_sessions: usize,
    /// A learner that is silent for this many election timeouts is dropped.
    pub learner_timeouts: u64,
    /// A voter that is silent for this many is [fenced](crate::fence), even if only cut off.
    pub silent_voter_timeouts: u64,
    /// An idle shard logs a [cutoff](crate::deadline) no more often than this. If its cutoff
    /// lapses, the next read renews it.
    pub idle_cutoff_gap_ms: u64,
    /// If set, keys have only this many different hashes in the index of a recovery.
    pub key_hashes: Option<u32>,
}

impl Default for Bounds {
    fn default() -> Bounds {
        Bounds {
            indexed_per_flush: 1024,
            max_descent: 16,
            listed_id_bytes: 32,
            ids_per_fetch: 256,
            fetches_per_round: 16,
            queued_per_flush: 128,
            replays_per_flush: 32,
            min_replays_per_flush: 8,
            resumed_per_flush: 256,
            swept_per_step: 64,
            job_step_cells: 1_024,
            pack_bytes: 16 << 10,
            referred_bytes: 32,
            long_read_bytes: 16 << 10,
            read_bytes_per_ms: 256_000,
            readers_sessions: MAX_SESSIONS / 2,
            learner_timeouts: 16,
            silent_voter_timeouts: 60,
            idle_cutoff_gap_ms: 250,
            key_hashes: None,
        }
    }
}

/// The key's hash by `hasher`, or else one of the few that [`Bounds::key_hashes`] allows. Those are
/// the same in every run, so that a seed replays its collisions.
pub(crate) fn hash_key(hasher: &impl BuildHasher, key_hashes: Option<u32>, key: &Key) -> u32 {
    match key_hashes {
        None => hasher.hash_one(key) as u32,
        Some(hashes) => FixedState::default().hash_one(key) as u32 % hashes,
    }
}
