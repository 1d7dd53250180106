//! The records of one term, with an exact index of their keys.

use std::collections::BTreeMap;
use std::ops::Bound;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use onetrip_commands::{CommandRef, Key};
use smallvec::SmallVec;

use super::arena::{Arena, Span};
use crate::bounds::hash_key;
use crate::by_seq::BySeq;
use crate::codec;
use crate::ids::{RequestId, Seq, SessionId};
use crate::message::Request;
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
    /// The hashes of its keys, so that it can be dropped without reading its body, which has long
    /// left the processor's cache. With fewer than three keys the last hash is repeated, and with
    /// more there is `None`. A purchase has three: two keys and a ONCE token.
    hashes: Option<[u32; INLINE_HASHES]>,
}

impl Record {
    pub fn new(body: Span, batch: u32) -> Record {
        Record { body, batch, hashes: None }
    }

    fn keys(&self, arena: &Arena) -> Vec<Key> {
        let request = codec::decode::<Request<CommandRef>>(arena.get(self.body));
        request.expect("it was decoded before it was recorded").command.keys
    }
}

/// Points at a session's newest record on one key.
///
/// It holds no copy of the key, so it takes 24 bytes. A match of hashes is checked against the
/// record's own bytes, so the index is exact all the same. The newest record is enough because a
/// session's writes to one key are committed, and so dropped, in order.
struct Claim {
    hash: u32,
    session: u32,
    seq: Seq,
    /// Two of the record's keys have one hash, so nothing tells which this stands for. It stays
    /// with its record instead of passing to a newer one.
    is_pinned: bool,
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

    fn hash(&self, key: &Key) -> u32 {
        hash_key(&self.hasher, self.key_hashes, key)
    }

    pub fn get(&self, id: RequestId) -> Option<&Record> {
        self.sessions[self.numbers.get(&id.session)?].get(id.seq)
    }

    /// Whether another session has a record on one of the keys.
    pub fn conflicts_with(&self, arena: &Arena, session: SessionId, keys: &[Key]) -> bool {
        let (own, mut checker) = (self.numbers.get(&session), Checker::default());
        keys.iter().any(|key| {
            let hash = self.hash(key);
            let is_rival = |claim: &Claim| {
                claim.hash == hash
                    && Some(&claim.session) != own
                    && checker.is_on(arena, &self.sessions, claim, key)
            };
            self.claims.find(spread(hash), is_rival).is_some()
        })
    }

    /// Adds the record of a request that has none here, and claims its keys.
    pub fn insert(&mut self, arena: &Arena, id: RequestId, keys: &[Key], mut record: Record) {
        let seq = id.seq;
        let session = *self.numbers.entry(id.session).or_insert_with(|| {
            while self.sessions.contains_key(&self.last_number) {
                self.last_number = self.last_number.wrapping_add(1);
            }
            self.last_number
        });
        let mut checker = Checker::default();
        let mut hashes: SmallVec<[_; 4]> = keys.iter().map(|key| (self.hash(key), key)).collect();
        hashes.sort_unstable_by_key(|&(hash, _)| hash);
        if (1..=INLINE_HASHES).contains(&hashes.len()) {
            record.hashes = Some(std::array::from_fn(|at| hashes[at.min(hashes.len() - 1)].0));
        }
        let replaced = self.sessions.entry(session).or_default().insert(seq, record);
        assert!(replaced.is_none(), "a repeat is not recorded again");
        let has_equal_hashes = hashes.windows(2).any(|pair| pair[0].0 == pair[1].0);
        for (hash, key) in hashes {
            let claim = Claim { hash, session, seq, is_pinned: has_equal_hashes };
            let is_ours = |old: &Claim| {
                (old.hash, old.session) == (hash, session)
                    && !(old.is_pinned || has_equal_hashes)
                    && checker.is_on(arena, &self.sessions, old, key)
            };
            match self.claims.find_mut(spread(hash), is_ours) {
                Some(old) => old.seq = old.seq.max(seq),
                None => {
                    _ = self.claims.insert_unique(spread(hash), claim, |claim| spread(claim.hash))
                }
            }
        }
    }

    /// Takes a record out, along with the claims that point at it.
    pub fn remove(&mut self, arena: &Arena, id: RequestId) -> Option<Record> {
        let session = *self.numbers.get(&id.session)?;
        let records = self.sessions.get_mut(&session).expect("a numbered session has records");
        let record = records.remove(id.seq)?;
        if records.is_empty() {
            self.sessions.remove(&session);
            self.numbers.remove(&id.session);
        }
        let hashes: SmallVec<[u32; 4]> = match record.hashes {
            None => record.keys(arena).iter().map(|key| self.hash(key)).collect(),
            Some(known) => known.into_iter().collect(),
        };
        for hash in hashes {
            let is_this =
                |claim: &Claim| (claim.hash, claim.session, claim.seq) == (hash, session, id.seq);
            if let Ok(claim) = self.claims.find_entry(spread(hash), is_this) {
                claim.remove();
            }
        }
        // A claim that outlived its record would keep its key off the fast path for the whole term.
        assert!(!self.sessions.is_empty() || self.claims.is_empty());
        if self.claims.capacity() > 4096.max(16 * self.claims.len()) {
            self.claims.shrink_to(2 * self.claims.len(), |claim| spread(claim.hash));
        }
        Some(record)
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

/// Checks claims against their records. It keeps the last record's keys, or a write with a thousand
/// keys behind another would decode that one a thousand times.
#[derive(Default)]
struct Checker {
    record: Option<(u32, Seq)>,
    keys: Vec<Key>,
}

impl Checker {
    fn is_on(
        &mut self,
        arena: &Arena,
        sessions: &HashMap<u32, BySeq<Record>>,
        claim: &Claim,
        key: &Key,
    ) -> bool {
        if self.record.replace((claim.session, claim.seq)) != Some((claim.session, claim.seq)) {
            self.keys = sessions[&claim.session]
                .get(claim.seq)
                .expect("a claim has its record")
                .keys(arena);
        }
        self.keys.binary_search(key).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use onetrip_commands::Command;

    use super::*;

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
            command,
        }
    }

    fn record(pool: &mut Pool, arena: &mut Arena, request: Request) {
        let body = arena.put(&codec::encode(&request));
        pool.insert(arena, request.id, request.keys(), Record::new(body, 0));
    }

    fn conflicts(pool: &Pool, arena: &Arena, request: Request) -> bool {
        pool.conflicts_with(arena, request.id.session, request.keys())
    }

    fn keys_with_one_hash(pool: &Pool) -> (Key, Key) {
        let mut seen = HashMap::default();
        let mut keys = (0u64..).map(|n| Key::user(n.to_string().as_bytes()));
        keys.find_map(|key| Some((seen.insert(pool.hash(&key), key.clone())?, key)))
            .expect("hashes are few")
    }

    #[test]
    fn keys_with_one_hash_do_not_conflict() {
        let (mut pool, mut arena) = (Pool::default(), Arena::new(usize::MAX));
        let (a, b) = keys_with_one_hash(&pool);
        record(&mut pool, &mut arena, request(1, 1, &[&a]));
        assert!(conflicts(&pool, &arena, request(2, 1, &[&a])));
        assert!(!conflicts(&pool, &arena, request(2, 1, &[&b])));
    }

    #[test]
    fn writing_one_key_again_does_not_uncover_another_with_its_hash() {
        let (mut pool, mut arena) = (Pool::default(), Arena::new(usize::MAX));
        let (a, b) = keys_with_one_hash(&pool);
        record(&mut pool, &mut arena, request(1, 1, &[&a, &b]));
        record(&mut pool, &mut arena, request(1, 2, &[&a]));
        record(&mut pool, &mut arena, request(1, 3, &[&a]));
        assert!(conflicts(&pool, &arena, request(2, 1, &[&b])));
        for seq in 1..=3 {
            pool.remove(&arena, request(1, seq, &[]).id);
        }
        assert!(pool.claims.is_empty());
    }
}
