//! Keeps writes safe, unordered, until the log has committed them.
//!
//! A client may finish a write that is in no log but the leader's. If that leader dies, the
//! witnesses' records are all that is left of it, and the next leader runs them again. So a witness
//! says that it has a record only once the record is on disk. Records are saved in numbered
//! batches, and a batch is deleted once all its records are gone.
//!
//! Invariant: within a term, all records on one key belong to one session. A new leader replays
//! records without knowing in what order they ran. A session's own order is in its sequence
//! numbers, but two sessions' writes to a key could swap places and contradict a reply that a
//! client has seen.
//!
//! A record goes only when the committed log has made it needless: never on a timer, a change of
//! term or a client's word. Memory and disk are bounded by refusing, which only sends a write by
//! the ordered path.

mod arena;
mod pool;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use onetrip_commands::Key;

use self::arena::Arena;
use self::pool::{Pool, Record};
use super::Damaged;
use crate::codec;
use crate::ids::{Now, RequestId, SessionId, Term};
use crate::message::{ListedRecord, RequestView};
use crate::sabotage::{Break, broken};
use crate::settings::ReplicaSettings;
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
/// What the open batch keeps of the room that a burst has given it.
const KEPT_BATCH_BYTES: usize = 64 << 10;

/// Why a write was not recorded. Its client is told nothing, and waits for the ordered path.
pub enum Refusal {
    /// Another session has a record on one of its keys.
    Conflict,
    /// The records have reached the bound on their memory, or their batches that on the disk.
    Full,
}

/// One replica's records of writes that it does not yet know to be committed.
pub struct Witness {
    /// The records, by the term in which each was accepted.
    pools: BTreeMap<Term, Pool>,
    records: usize,
    arena: Arena,
    max_bytes: usize,
    key_hashes: Option<u32>,
    /// The saved batches from `first_batch` on, and last the one that is being filled.
    batches: VecDeque<Batch>,
    first_batch: u64,
    /// Of those batches. They are deleted in order, so one record that stays keeps all later ones.
    saved_bytes: usize,
    /// The disk has been told to drop the batches below this.
    freed_below: u64,
    /// The open batch: a run of (term, body).
    unsaved: Vec<u8>,
    offer_orphans_at_us: u64,
}

#[derive(Default)]
struct Batch {
    /// How many of its records are still held.
    live: u32,
    saved_at_us: u64,
    bytes: usize,
}

impl Witness {
    /// Records that had been dropped may come back here, and may even conflict with later ones.
    /// That is harmless: they are committed, so recovery passes over them, and they go again as the
    /// log replays.
    pub fn open(
        saved: Vec<(u64, Bytes)>,
        state: &State,
        settings: &ReplicaSettings,
        now: Now,
    ) -> Result<Witness, Damaged> {
        let first_batch = saved.first().map_or(1, |&(number, _)| number);
        let mut witness = Witness {
            pools: BTreeMap::new(),
            records: 0,
            arena: Arena::new(settings.witness_bytes),
            max_bytes: settings.witness_bytes,
            key_hashes: settings.bounds.key_hashes,
            batches: VecDeque::from([Batch::default()]),
            first_batch,
            saved_bytes: 0,
            freed_below: first_batch,
            unsaved: Vec::new(),
            offer_orphans_at_us: 0,
        };
        for (number, batch) in saved {
            let damaged = || Damaged(format!("witness batch {number} cannot be read"));
            if number != witness.open_batch() {
                return Err(Damaged(format!("witness batch {} is missing", witness.open_batch())));
            }
            let mut rest = &batch[..];
            while !rest.is_empty() {
                let (term, body): (Term, &[u8]);
                ((term, body), rest) = codec::decode_prefix(rest).map_err(|_| damaged())?;
                let request = RequestView::parse(body).ok_or_else(damaged)?;
                let is_repeat =
                    witness.pools.get(&term).is_some_and(|pool| pool.get(request.id).is_some());
                if term >= state.barrier_term
                    && state.is_new(request.id)
                    && !is_repeat
                    && !broken(Break::DropOnRestart)
                {
                    witness.insert(term, request.id, request.keys(), body);
                }
            }
            witness.close_batch(now, batch.len());
        }
        Ok(witness)
    }

    /// How many records it holds.
    pub fn len(&self) -> usize {
        self.records
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        let claims: usize = self.pools.values().map(Pool::claims).sum();
        let index_bytes = claims.saturating_sub(FREE_KEYS * self.records) * CLAIM_BYTES;
        self.arena.bytes() + self.records * RECORD_OVERHEAD + index_bytes
    }

    /// Whether a record may be taken from this session. A record ends only once its session is in
    /// the state, so records must not bring in more sessions than a leader would let in.
    pub fn admits(&self, session: SessionId, committed: &State) -> bool {
        let has_room = committed.sessions().len() <= MAX_SESSIONS / 4
            && self.pools.values().map(Pool::sessions).sum::<usize>() < MANY_SESSIONS;
        has_room || committed.knows(session)
    }

    /// Records a write, whose encoding is `body`. The client may finish on our answer, so the
    /// caller may say "accepted" only once the next save is synced. That holds for a repeat too,
    /// since its first copy may not be on disk yet.
    pub fn record(
        &mut self,
        term: Term,
        id: RequestId,
        keys: &[Key],
        body: &[u8],
    ) -> Result<(), Refusal> {
        if let Some(pool) = self.pools.get(&term) {
            if pool.get(id).is_some() {
                return Ok(());
            }
            if pool.conflicts_with(id.session, keys) && !broken(Break::WitnessIgnoresConflicts) {
                return Err(Refusal::Conflict);
            }
        }
        if self.saved_bytes > self.max_bytes.saturating_mul(2).max(LEAST_SAVED_BYTES) {
            return Err(Refusal::Full);
        }
        if self.bytes() + body.len() + RECORD_OVERHEAD > self.max_bytes {
            if !broken(Break::EvictWhenFull) {
                return Err(Refusal::Full);
            }
            self.list(term, None, 1).0.into_iter().for_each(|it| self.drop_request(it.id));
        }
        codec::encode_into(&(term, body.len()), &mut self.unsaved);
        self.unsaved.extend_from_slice(body);
        self.insert(term, id, keys, body);
        Ok(())
    }

    fn open_batch(&self) -> u64 {
        self.first_batch + self.batches.len() as u64 - 1
    }

    fn close_batch(&mut self, now: Now, bytes: usize) {
        let batch = self.batches.back_mut().expect("one is always open");
        (batch.saved_at_us, batch.bytes) = (now.mono_us, bytes);
        self.saved_bytes += bytes;
        self.batches.push_back(Batch::default());
    }

    fn insert(&mut self, term: Term, id: RequestId, keys: &[Key], body: &[u8]) {
        let record = Record::new(self.arena.put(body), self.open_batch() as u32);
        let pool = self.pools.entry(term).or_insert_with(|| Pool::new(self.key_hashes));
        pool.insert(id, keys, record);
        self.batches.back_mut().expect("one is always open").live += 1;
        self.records += 1;
    }

    /// Closes the open batch if it has records, and returns its number and bytes to be saved.
    pub fn take_unsaved(&mut self, now: Now) -> Option<(u64, Bytes)> {
        (!self.unsaved.is_empty()).then(|| {
            let number = self.open_batch();
            self.close_batch(now, self.unsaved.len());
            // One copy of the right size costs less than growing a new buffer in every round.
            let batch = Bytes::copy_from_slice(&self.unsaved);
            self.unsaved.clear();
            self.unsaved.shrink_to(KEPT_BATCH_BYTES);
            (number, batch)
        })
    }

    /// The number below which batches are no longer needed, if that has moved.
    pub fn take_freed(&mut self) -> Option<u64> {
        while self.batches.len() > 1
            && let Some(batch) = self.batches.pop_front_if(|batch| batch.live == 0)
        {
            self.saved_bytes -= batch.bytes;
            self.first_batch += 1;
        }
        (std::mem::replace(&mut self.freed_below, self.first_batch) < self.first_batch)
            .then_some(self.first_batch)
    }

    /// Drops the request's records of every term. Call it only when the request is committed, since
    /// until then a record may be its only copy.
    pub fn drop_request(&mut self, id: RequestId) {
        self.drop_from(.., id);
    }

    fn drop_from(&mut self, terms: impl std::ops::RangeBounds<Term>, id: RequestId) {
        for pool in self.pools.range_mut(terms).map(|(_, pool)| pool) {
            if let Some(record) = pool.remove(&self.arena, id) {
                let batch = record.batch.wrapping_sub(self.first_batch as u32) as usize;
                let live = &mut self.batches[batch].live;
                // A count that is too low would delete a batch that still has a needed record.
                *live = live.checked_sub(1).expect("a batch counts each of its records");
                self.records -= 1;
                self.arena.free(record.body);
            }
        }
    }

    /// Call only when `term`'s barrier is committed: all that completed earlier is in the log
    /// before it.
    pub fn drop_terms_before(&mut self, term: Term) {
        let old = self.pools.range(..term).flat_map(|(_, pool)| pool.iter(None));
        for id in old.map(|(id, _)| id).collect::<Vec<_>>() {
            self.drop_from(..term, id);
        }
        self.pools = self.pools.split_off(&term);
    }

    /// Drops all that the `committed` state has logged or would refuse.
    pub fn drop_decided(&mut self, committed: &State) {
        self.drop_terms_before(committed.barrier_term);
        let ids = self.pools.values().flat_map(|pool| pool.iter(None)).map(|(id, _)| id);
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
        let records = self.pools.get(&term).into_iter().flat_map(|pool| pool.iter(after));
        let page = Vec::from_iter(records.take(limit).map(|(id, record)| ListedRecord {
            id,
            bytes: self.arena.get(record.body).len() as u32,
        }));
        let is_full = page.len() == limit;
        (page, is_full)
    }

    /// The encoded request, if it was recorded in `term`.
    pub fn body_of_term(&self, term: Term, id: RequestId) -> Option<&[u8]> {
        self.pools.get(&term)?.get(id).map(|record| self.arena.get(record.body))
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
        let open = self.batches.len() - 1;
        let old = self
            .batches
            .range(..open)
            .take_while(|batch| batch.saved_at_us + age_us <= now.mono_us);
        let (batches, live) =
            old.fold((0, 0), |(batches, live), batch| (batches + 1, live + batch.live as usize));
        let records = self.pools.get(&term).into_iter().flat_map(|pool| pool.iter(None));
        let orphans = records
            .filter(|(_, record)| record.batch.wrapping_sub(self.first_batch as u32) < batches);
        orphans.map(|(id, _)| id).take(live.min(ORPHANS_PER_OFFER)).collect()
    }
}

#[cfg(test)]
mod tests {
    use onetrip_commands::Command;

    use super::*;
    use crate::entry::Op;
    use crate::message::Request;

    fn empty() -> Witness {
        let settings = ReplicaSettings { witness_bytes: 4 << 20, ..ReplicaSettings::new(3) };
        Witness::open(Vec::new(), &State::default(), &settings, Now::default()).unwrap()
    }

    fn first_of(client: u64) -> RequestId {
        RequestId { session: SessionId { client, born_ms: 1 }, seq: 1 }
    }

    #[test]
    fn records_of_many_short_keys_are_charged_for_their_index() {
        let mut witness = empty();
        let is_taken = |&client: &u64| {
            let names = (0..10_000).map(|name| (client << 16 | name).to_be_bytes());
            let keys = Vec::from_iter(names.map(|name| Key::user(&name)));
            witness.record(1, first_of(client), &keys, &[0; 40_000]).is_ok()
        };
        let records = (0..100).take_while(is_taken).count();
        assert!((1..16).contains(&records), "{records}");
    }

    #[test]
    fn a_record_that_stays_keeps_only_so_many_later_ones_on_the_disk() {
        let (mut witness, id, follows) = (empty(), first_of(0), Default::default());
        let command = Command { read_only: true, program: vec![0; 100_000].into(), keys: vec![] };
        let body = codec::encode(&Request {
            id,
            completed_below: 0,
            follows,
            region: 0,
            origin: None,
            command,
            deadline: Default::default(),
        });
        let passes = |witness: &mut Witness, client| {
            let is_taken = witness.record(1, first_of(client), &[], &body).is_ok();
            witness.take_unsaved(Now::default());
            witness.drop_request(first_of(client));
            witness.take_freed();
            is_taken
        };
        assert!((1..500).all(|client| passes(&mut witness, client)));
        assert!(witness.record(1, id, &[], &body).is_ok());
        let taken = (1..500).filter(|&client| passes(&mut witness, client)).count();
        assert!((40..100).contains(&taken), "{taken}");

        witness.drop_request(id);
        assert!(witness.take_freed().is_some() && passes(&mut witness, 1));
    }

    #[test]
    fn a_crowded_witness_admits_only_sessions_that_the_shard_knows() {
        let (mut witness, mut state) = (empty(), State::default());
        let [known, new] = [0, u64::MAX].map(|client| first_of(client).session);
        state.apply(1, 1, Op::CloseSession(known));
        assert!(witness.admits(new, &state));
        for client in 1..=MANY_SESSIONS as u64 {
            assert!(witness.record(1, first_of(client), &[], b"body").is_ok());
        }
        assert!(witness.admits(known, &state) && !witness.admits(new, &state));

        for client in 0..=MAX_SESSIONS as u64 / 4 {
            state.apply(1, 1, Op::CloseSession(first_of(client).session));
        }
        assert!(empty().admits(known, &state) && !empty().admits(new, &state));
    }
}
