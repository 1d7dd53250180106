//! The records of one term, with an index of their keys.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use hashbrown::HashTable;
use onetrip_commands::Key;
use smallvec::SmallVec;

use super::arena::{Arena, Span};
use crate::bounds::hash_key;
use crate::by_seq::BySeq;
use crate::ids::{RequestId, Seq, SessionId};
use crate::message::RequestView;
use crate::replica::spread;

const INLINE_HASHES: usize = 3;

// A witness may hold millions of these, each beside its sequence number.
const _: () = assert!(size_of::<(Seq, Record)>() == 40);

/// One write that the witness has accepted.
#[derive(Clone, Copy)]
pub struct Record {
    /// An encoded [`Request`].
    pub body: Span,
    /// The low bits of the number of the batch that it was saved in.
    pub batch: u32,
    /// The short hashes of its keys, so that it can be dropped without reading its body, which has
    /// long left the processor's cache. With fewer than three keys the last hash is repeated. With
    /// more, or with two that are equal, there is `None`. A purchase has three: two keys and a ONCE
    /// token.
    hashes: Option<[u32; INLINE_HASHES]>,
}

impl Record {
    pub fn new(body: Span, batch: u32) -> Record {
        Record { body, batch, hashes: None }
    }

    pub fn keys(&self, arena: &Arena) -> Vec<Key> {
        let request = RequestView::parse(arena.get(self.body));
        request.expect("it was decoded before it was recorded").command.keys.into_vec()
    }
}

/// Stands for a key. Two keys with one of these would only send a write by the ordered path.
#[derive(Clone, Copy, PartialEq)]
struct Digest {
    short: u32,
    long: u64,
}

/// Counts a session's records on one key.
///
/// Invariant: it is there for as long as any of them is. They need not go in order, since a client
/// may withhold from the leader a write that it has given to the witnesses.
struct Claim {
    key: Digest,
    session: u32,
    records: u32,
}

impl Claim {
    fn place(&self) -> u64 {
        spread(self.key.short)
    }
}

/// The records that were accepted in one term.
#[derive(Default)]
pub struct Pool {
    /// A short number for each session that has records, which keeps a claim small.
    numbers: BTreeMap<SessionId, u32>,
    sessions: HashMap<u32, BySeq<Record>>,
    last_number: u32,
    claims: HashTable<Claim>,
    hasher: RandomState,
    key_hashes: Option<u32>,
}

impl Pool {
    pub fn new(key_hashes: Option<u32>) -> Pool {
        Pool { key_hashes, ..Pool::default() }
    }

    fn digest(&self, key: &Key) -> Digest {
        let long = self.hasher.hash_one(key);
        let short = self.key_hashes.map(|_| hash_key(&self.hasher, self.key_hashes, key));
        Digest { short: short.unwrap_or(long as u32), long }
    }

    pub fn get(&self, id: RequestId) -> Option<&Record> {
        self.sessions[self.numbers.get(&id.session)?].get(id.seq)
    }

    /// How many sessions have records.
    pub fn sessions(&self) -> usize {
        self.numbers.len()
    }

    /// How many entries the index of keys has.
    pub fn claims(&self) -> usize {
        self.claims.len()
    }

    /// Whether another session has a record on one of the keys.
    pub fn conflicts_with(&self, session: SessionId, keys: &[Key]) -> bool {
        let own = self.numbers.get(&session);
        keys.iter().map(|key| self.digest(key)).any(|key| {
            let is_rival = |claim: &Claim| claim.key == key && Some(&claim.session) != own;
            self.claims.find(spread(key.short), is_rival).is_some()
        })
    }

    /// Adds the record of a request that has none here, and claims its keys.
    pub fn insert(&mut self, id: RequestId, keys: &[Key], mut record: Record) {
        let session = *self.numbers.entry(id.session).or_insert_with(|| {
            while self.sessions.contains_key(&self.last_number) {
                self.last_number = self.last_number.wrapping_add(1);
            }
            self.last_number
        });
        let mut keys: SmallVec<[_; 4]> = keys.iter().map(|key| self.digest(key)).collect();
        if (1..=INLINE_HASHES).contains(&keys.len()) {
            keys.sort_unstable_by_key(|key| key.short);
            let are_distinct = keys.is_sorted_by(|left, right| left.short < right.short);
            let hashes = std::array::from_fn(|at| keys[at.min(keys.len() - 1)].short);
            record.hashes = are_distinct.then_some(hashes);
        }
        let replaced = self.sessions.entry(session).or_default().insert(id.seq, record);
        assert!(replaced.is_none(), "a repeat is not recorded again");
        for key in keys {
            let is_ours = |claim: &Claim| (claim.key, claim.session) == (key, session);
            let entry = self.claims.entry(spread(key.short), is_ours, Claim::place);
            entry.or_insert(Claim { key, session, records: 0 }).get_mut().records += 1;
        }
    }

    /// Takes a record out, along with its part in the claims.
    pub fn remove(&mut self, arena: &Arena, id: RequestId) -> Option<Record> {
        let session = *self.numbers.get(&id.session)?;
        let records = self.sessions.get_mut(&session).expect("a numbered session has records");
        let record = records.remove(id.seq)?;
        if records.is_empty() {
            self.sessions.remove(&session);
            self.numbers.remove(&id.session);
        }
        let keys = self
            .digests_of(session, &record)
            .unwrap_or_else(|| record.keys(arena).iter().map(|key| self.digest(key)).collect());
        for key in keys {
            let is_ours = |claim: &Claim| (claim.key, claim.session) == (key, session);
            let found = self.claims.find_entry(spread(key.short), is_ours).ok();
            let mut claim = found.expect("a record has claimed its keys");
            claim.get_mut().records -= 1;
            if claim.get().records == 0 {
                claim.remove();
            }
        }
        // A claim that outlived its record would keep its key off the fast path for the whole term.
        assert!(!self.sessions.is_empty() || self.claims.is_empty());
        if self.claims.capacity() > 4096.max(16 * self.claims.len()) {
            self.claims.shrink_to(2 * self.claims.len(), Claim::place);
        }
        Some(record)
    }

    /// Those of the record's keys, if its short hashes are enough to tell them.
    fn digests_of(&self, session: u32, record: &Record) -> Option<SmallVec<[Digest; 4]>> {
        let mut hashes = SmallVec::from(record.hashes?);
        hashes.dedup();
        let digest = |short| {
            let near = self.claims.iter_hash(spread(short));
            let mut alike = near.filter(|it| (it.key.short, it.session) == (short, session));
            let key = alike.next()?.key;
            alike.all(|other| other.key == key).then_some(key)
        };
        hashes.into_iter().map(digest).collect()
    }

    /// The records beyond `after`, in the order of their ids.
    pub fn iter(&self, after: Option<RequestId>) -> impl Iterator<Item = (RequestId, &Record)> {
        let first_session = after.map_or(Bound::Unbounded, |after| Bound::Included(after.session));
        self.numbers.range((first_session, Bound::Unbounded)).flat_map(move |(&session, number)| {
            let after = after.filter(|after| after.session == session).map(|after| after.seq);
            self.sessions[number]
                .iter(after)
                .map(move |(seq, record)| (RequestId { session, seq }, record))
        })
    }
}

#[cfg(test)]
mod tests {
    use onetrip_commands::Command;

    use super::*;
    use crate::codec;
    use crate::message::Request;

    fn request(client: u64, seq: Seq, keys: &[&Key]) -> Request {
        let mut keys: Vec<_> = keys.iter().copied().cloned().collect();
        keys.sort();
        let id = RequestId { session: SessionId { client, born_ms: 0 }, seq };
        let command = Command { keys, read_only: false, program: Default::default() };
        Request {
            id,
            completed_below: 0,
            follows: SmallVec::new(),
            region: 0,
            origin: None,
            deadline: Default::default(),
            command,
        }
    }

    fn record(pool: &mut Pool, arena: &mut Arena, request: Request) {
        let body = arena.put(&codec::encode(&request));
        pool.insert(request.id, request.keys(), Record::new(body, 0));
    }

    fn conflicts(pool: &Pool, request: Request) -> bool {
        pool.conflicts_with(request.id.session, request.keys())
    }

    fn keys_with_one_hash(pool: &Pool) -> (Key, Key) {
        let mut seen = HashMap::default();
        let mut keys = (0u64..).map(|n| Key::user(n.to_string().as_bytes()));
        keys.find_map(|key| Some((seen.insert(pool.digest(&key).short, key.clone())?, key)))
            .expect("hashes are few")
    }

    #[test]
    fn keys_with_one_hash_do_not_conflict() {
        let (mut pool, mut arena) = (Pool::default(), Arena::new(usize::MAX));
        let (a, b) = keys_with_one_hash(&pool);
        record(&mut pool, &mut arena, request(1, 1, &[&a]));
        assert!(conflicts(&pool, request(2, 1, &[&a])));
        assert!(!conflicts(&pool, request(2, 1, &[&b])));
    }

    #[test]
    fn writing_one_key_again_does_not_uncover_another_with_its_hash() {
        let (mut pool, mut arena) = (Pool::default(), Arena::new(usize::MAX));
        let (a, b) = keys_with_one_hash(&pool);
        record(&mut pool, &mut arena, request(1, 1, &[&a, &b]));
        record(&mut pool, &mut arena, request(1, 2, &[&a]));
        record(&mut pool, &mut arena, request(1, 3, &[&a]));
        assert!(conflicts(&pool, request(2, 1, &[&b])));
        for seq in 1..=3 {
            pool.remove(&arena, request(1, seq, &[]).id);
        }
        assert!(pool.claims.is_empty());
    }

    #[test]
    fn a_record_keeps_its_key_when_a_newer_one_goes_first() {
        let (mut pool, mut arena, key) = (Pool::default(), Arena::new(usize::MAX), Key::user(b"k"));
        record(&mut pool, &mut arena, request(1, 1, &[&key]));
        record(&mut pool, &mut arena, request(1, 2, &[&key]));
        pool.remove(&arena, request(1, 2, &[]).id);
        assert!(conflicts(&pool, request(2, 1, &[&key])));
        pool.remove(&arena, request(1, 1, &[]).id);
        assert!(!conflicts(&pool, request(2, 1, &[&key])));
    }

    /// Decoding one for each key would take time in the square of their number.
    #[test]
    fn recording_decodes_no_earlier_record() {
        let (mut pool, mut arena) = (Pool::default(), Arena::new(usize::MAX));
        let keys = Vec::from_iter((0..8).map(|name| Key::user(&[name])));
        for (seq, half) in (1..).zip(keys.chunks(4)) {
            pool.insert(request(1, seq, &[]).id, half, Record::new(arena.put(b"no request"), 0));
        }
        let all = Vec::from_iter(&keys);
        record(&mut pool, &mut arena, request(1, 3, &all));
        assert!(conflicts(&pool, request(2, 1, &all)));
    }
}
