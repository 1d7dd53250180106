//! Keeps writes safe, unordered, until the log has committed them.
//!
//! A client may finish a write that is in no log but the leader's. If that leader dies, the
//! witnesses' records are all that is left of it, and the next leader runs them again. So a witness
//! says that it has a record only once the record is on disk.
//!
//! Invariant: within a term, all records on one key belong to one session. A new leader replays
//! records without knowing in what order they ran. A session's own order is in its sequence
//! numbers, but two sessions' writes to a key could swap places and contradict a reply that a
//! client has seen.
//!
//! A record goes only when the committed log has made it needless: never on a timer, a change of
//! term or a client's word. Memory and disk are bounded by refusing, which only sends a write by
//! the ordered path.
//!
//! A record is saved in the node's [`stream`], and nearly always goes within a second. One that
//! lingers would keep all shards' later records on the disk. So it is *moved*: saved again, in a
//! numbered batch of the replica's own.

mod arena;
mod batches;
mod disk;
mod pool;
mod refused;
mod stream;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use onetrip_commands::Key;
use smallvec::SmallVec;

use self::arena::Arena;
use self::disk::OnDisk;
pub use self::disk::STAMP_TERM;
use self::pool::{Place, Pool};
pub use self::refused::Refused;
pub use self::stream::{
    Accepted, RecordStream, StreamBatch, StreamIndex, StreamedRecord, StreamedRecords, split_stream,
};
use crate::ids::{Now, RequestId, SessionId, Term};
use crate::message::ListedRecord;
use crate::sabotage::{Break, broken};
use crate::state::{MAX_SESSIONS, State};

/// What a record is charged beyond its body, for its place in the maps.
const RECORD_OVERHEAD: usize = 128;
/// That covers so many keys a record. Each further one is charged its place in the index.
const FREE_KEYS: usize = 4;
const CLAIM_BYTES: usize = 64;
/// Once so many sessions have records, those that the shard has yet to hear of get none.
const MANY_SESSIONS: usize = 1024;
/// Saved batches may take twice as many bytes as the records' memory, or this if it is more.
const LEAST_SAVED_BYTES: usize = 1 << 20;
const ORPHANS_PER_OFFER: usize = 256;

/// Why a write was not recorded. Its client is told nothing, and waits for the ordered path.
pub enum Refusal {
    /// Another session has a record on one of its keys.
    Conflict,
    /// The records have reached the bound on their memory, or their batches that on the disk.
    Full,
}

/// One replica's records of writes that it does not yet know to be committed.
pub struct Witness {
    /// The records, by the term in which each was accepted, oldest first.
    pools: SmallVec<[Pool; 1]>,
    records: usize,
    arena: Arena,
    pub max_bytes: usize,
    seed: u64,
    disk: OnDisk,
    offer_orphans_at_us: u64,
}

impl Witness {
    /// How many records it holds.
    pub fn len(&self) -> usize {
        self.records
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        let claims: usize = self.pools.iter().map(Pool::claims).sum();
        let index_bytes = claims.saturating_sub(FREE_KEYS * self.records) * CLAIM_BYTES;
        self.arena.bytes() + self.records * RECORD_OVERHEAD + index_bytes
    }

    /// Whether a record may be taken from this session. A record ends only once its session is in
    /// the state, so records must not bring in more sessions than a leader would let in.
    pub fn admits(&self, session: SessionId, committed: &State) -> bool {
        let has_room = committed.sessions().len() <= MAX_SESSIONS / 4
            && self.pools.iter().map(Pool::sessions).sum::<usize>() < MANY_SESSIONS;
        has_room || committed.knows(session)
    }

    /// Starts to fetch what recording a write on these keys, of about so many bytes, will need.
    pub fn prefetch(&self, keys: &[Key], bytes: usize) {
        self.pools.last().inspect(|pool| pool.prefetch(keys));
        self.disk.prefetch();
        self.arena.prefetch(bytes);
    }

    /// Records a write. The client may finish on our answer, so the caller may say "accepted" only
    /// once the stream's open batch is synced. That holds for a repeat too, since its first copy
    /// may not be on disk yet.
    pub fn record(
        &mut self,
        record: &StreamedRecord,
        (id, keys): (RequestId, &[Key]),
        stream: &mut RecordStream,
        now: Now,
    ) -> Result<(), Refusal> {
        let at = self.pool_for(record.term);
        let pool = &self.pools[at];
        if pool.get(id).is_some() {
            return Ok(());
        }
        let hashes = pool.hashes(keys);
        if pool.conflicts_with(id.session, &hashes) && !broken(Break::WitnessIgnoresConflicts) {
            return Err(Refusal::Conflict);
        }
        if self.disk.saved_bytes() > self.max_bytes.saturating_mul(2).max(LEAST_SAVED_BYTES) {
            return Err(Refusal::Full);
        }
        if self.bytes() + record.body.len() + RECORD_OVERHEAD > self.max_bytes {
            if !broken(Break::EvictWhenFull) {
                return Err(Refusal::Full);
            }
            self.list(record.term, None, 1).0.into_iter().for_each(|it| self.drop_request(it.id));
        }
        let place = self.disk.append(record, stream, now);
        self.insert(at, id, &hashes, record.body, place);
        Ok(())
    }

    fn pool(&self, term: Term) -> Option<&Pool> {
        self.pools.iter().rfind(|pool| pool.term == term)
    }

    /// Where the term's pool is. It is made if need be.
    fn pool_for(&mut self, term: Term) -> usize {
        self.pools.binary_search_by_key(&term, |pool| pool.term).unwrap_or_else(|at| {
            self.pools.insert(at, Pool::new(term, self.seed));
            at
        })
    }

    fn insert(&mut self, pool: usize, id: RequestId, hashes: &[u32], body: &[u8], place: Place) {
        self.pools[pool].insert(id, hashes, self.arena.put(body), place);
        self.records += 1;
    }

    /// Drops the request's records of every term. Call it only when the request is committed, since
    /// until then a record may be its only copy.
    pub fn drop_request(&mut self, id: RequestId) {
        (0..self.pools.len()).for_each(|pool| self.drop_from(pool, id));
    }

    fn drop_from(&mut self, pool: usize, id: RequestId) {
        if let Some(record) = self.pools[pool].remove(&self.arena, id) {
            self.disk.release(record.place);
            self.arena.free(record.body);
            self.records -= 1;
        }
    }

    /// Call only when `term`'s barrier is committed: all that completed earlier is in the log
    /// before it.
    pub fn drop_terms_before(&mut self, term: Term) {
        for pool in self.pools.drain(..self.pools.partition_point(|pool| pool.term < term)) {
            for (_, record) in pool.iter(None) {
                self.disk.release(record.place);
                self.arena.free(record.body);
                self.records -= 1;
            }
        }
        self.pools.shrink_to_fit();
    }

    /// Drops all that the `committed` state has logged or would refuse.
    pub fn drop_decided(&mut self, committed: &State) {
        self.drop_terms_before(committed.barrier_term);
        let ids = self.pools.iter().flat_map(|pool| pool.iter(None)).map(|(id, _)| id);
        for id in ids.filter(|&id| !committed.is_new(id)).collect::<Vec<_>>() {
            self.drop_request(id);
        }
    }

    /// A page of the records of `term`, synced or not, and whether there may be more.
    pub fn list(
        &self,
        term: Term,
        after: Option<RequestId>,
        limit: usize,
    ) -> (Vec<ListedRecord>, bool) {
        let records = self.pool(term).into_iter().flat_map(|pool| pool.iter(after));
        let page = Vec::from_iter(records.take(limit).map(|(id, record)| ListedRecord {
            id,
            bytes: self.arena.get(record.body).len() as u32,
        }));
        let is_full = page.len() == limit;
        (page, is_full)
    }

    /// How many records, of any term, are on `key` or on another with its hash.
    pub fn records_on(&self, key: &Key) -> usize {
        self.pools.iter().map(|pool| pool.records_on(key)).sum()
    }

    /// The encoded request, if it was recorded in `term`.
    pub fn body_of_term(&self, term: Term, id: RequestId) -> Option<&[u8]> {
        self.pool(term)?.get(id).map(|record| self.arena.get(record.body))
    }

    /// Those of `ids` that were recorded in `term`, until `max_bytes` is reached.
    pub fn bodies(&self, term: Term, ids: &[RequestId], max_bytes: usize) -> Vec<Bytes> {
        let mut bytes = 0;
        let fits = |body: &&[u8]| {
            let had_room = bytes < max_bytes;
            bytes += body.len();
            had_room
        };
        let body = |&id| self.body_of_term(term, id);
        ids.iter().filter_map(body).take_while(fits).map(Bytes::copy_from_slice).collect()
    }

    /// Now and then, returns a few of `term`'s records that are older than `age_us`. Their clients
    /// may have died before they reached the leader, and only the log can free their keys.
    pub fn orphans(&mut self, term: Term, now: Now, age_us: u64) -> Vec<RequestId> {
        if self.records == 0 || now.mono_us < self.offer_orphans_at_us {
            return Vec::new();
        }
        self.offer_orphans_at_us = now.mono_us + age_us / 8;
        let Some(by_us) = now.mono_us.checked_sub(age_us) else { return Vec::new() };
        let records = self.pool(term).into_iter().flat_map(|pool| pool.iter(None));
        let orphans = records.filter(|(_, record)| self.disk.since_us(record.place) <= by_us);
        orphans.map(|(id, _)| id).take(self.disk.records_by(by_us).min(ORPHANS_PER_OFFER)).collect()
    }
}
