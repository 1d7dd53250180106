//! The records of one term, with an exact index of their keys.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use onetrip_commands::Key;
use smallvec::SmallVec;

use super::shelf::{Shelf, Spot};
use crate::by_seq::BySeq;
use crate::codec;
use crate::ids::{RequestId, Seq, SessionId};
use crate::message::Request;
use crate::replica::spread;

#[derive(Clone, Copy)]
pub struct Record {
    /// An encoded [`Request`].
    pub body: Spot,
    /// The low bits of the number of the batch that it was saved in.
    pub batch: u32,
    /// The hashes of its keys, so that it can be dropped without reading its body, which has long left the
    /// processor's cache. Zeros if it has more than two.
    hashes: [u32; 2],
}

impl Record {
    pub fn new(body: Spot, batch: u32) -> Record {
        Record { body, batch, hashes: [0; 2] }
    }

    fn keys(&self, shelf: &Shelf) -> Vec<Key> {
        codec::decode::<Request>(shelf.get(self.body))
            .expect("it was decoded before it was recorded")
            .command
            .keys
    }
}

/// Points at a session's newest record on one key.
///
/// It holds no copy of the key, so it takes 24 bytes. A match of hashes is checked against the record's
/// own bytes, so the index is exact all the same. The newest record is enough because a session's writes
/// to one key are committed, and so dropped, in order.
struct Claim {
    hash: u32,
    session: u32,
    seq: Seq,
    /// Two of the record's keys have one hash, so nothing tells which this stands for. It stays with its
    /// record instead of passing to a newer one.
    is_pinned: bool,
}

#[derive(Default)]
pub struct Pool {
    numbers: BTreeMap<SessionId, u32>,
    sessions: HashMap<u32, BySeq<Record>>,
    last_number: u32,
    claims: HashTable<Claim>,
    hasher: RandomState,
}

impl Pool {
    fn hash(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    pub fn get(&self, id: RequestId) -> Option<&Record> {
        self.sessions[self.numbers.get(&id.session)?].get(id.seq)
    }

    /// Whether another session has a record on one of the request's keys.
    pub fn conflicts_with(&self, shelf: &Shelf, request: &Request) -> bool {
        let (own, mut checker) = (self.numbers.get(&request.id.session), Checker::default());
        request.command.keys.iter().any(|key| {
            let hash = self.hash(key);
            let is_rival = |claim: &Claim| {
                claim.hash == hash
                    && Some(&claim.session) != own
                    && checker.is_on(shelf, &self.sessions, claim, key)
            };
            self.claims.find(spread(hash), is_rival).is_some()
        })
    }

    pub fn insert(&mut self, shelf: &Shelf, request: &Request, mut record: Record) {
        let seq = request.id.seq;
        let session = *self.numbers.entry(request.id.session).or_insert_with(|| {
            while self.sessions.contains_key(&self.last_number) {
                self.last_number = self.last_number.wrapping_add(1);
            }
            self.last_number
        });
        let mut checker = Checker::default();
        let mut hashes: SmallVec<[_; 4]> =
            request.command.keys.iter().map(|key| (self.hash(key), key)).collect();
        hashes.sort_unstable_by_key(|&(hash, _)| hash);
        if let [(one, _), (other, _)] | [(one @ other, _)] = hashes[..] {
            record.hashes = [one, other];
        }
        self.sessions.entry(session).or_default().insert(seq, record);
        let has_twins = hashes.windows(2).any(|pair| pair[0].0 == pair[1].0);
        for (hash, key) in hashes {
            let claim = Claim { hash, session, seq, is_pinned: has_twins };
            let is_ours = |old: &Claim| {
                (old.hash, old.session) == (hash, session)
                    && !(old.is_pinned || has_twins)
                    && checker.is_on(shelf, &self.sessions, old, key)
            };
            match self.claims.find_mut(spread(hash), is_ours) {
                Some(old) => old.seq = old.seq.max(seq),
                None => _ = self.claims.insert_unique(spread(hash), claim, |claim| spread(claim.hash)),
            }
        }
    }

    pub fn remove(&mut self, shelf: &Shelf, id: RequestId) -> Option<Record> {
        let session = *self.numbers.get(&id.session)?;
        let records = self.sessions.get_mut(&session).expect("a numbered session has records");
        let record = records.remove(id.seq)?;
        if records.is_empty() {
            self.sessions.remove(&session);
            self.numbers.remove(&id.session);
        }
        let hashes: SmallVec<[u32; 4]> = match record.hashes {
            [0, 0] => record.keys(shelf).iter().map(|key| self.hash(key)).collect(),
            known => known.into_iter().collect(),
        };
        for hash in hashes {
            let is_this = |claim: &Claim| (claim.hash, claim.session, claim.seq) == (hash, session, id.seq);
            if let Ok(claim) = self.claims.find_entry(spread(hash), is_this) {
                claim.remove();
            }
        }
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
            self.sessions[number].iter(after).map(move |(seq, record)| (RequestId { session, seq }, record))
        })
    }
}

/// Checks claims against their records. It keeps the last record's keys, or a write with a thousand keys
/// behind another would decode that one a thousand times.
#[derive(Default)]
struct Checker {
    record: Option<(u32, Seq)>,
    keys: Vec<Key>,
}

impl Checker {
    fn is_on(
        &mut self,
        shelf: &Shelf,
        sessions: &HashMap<u32, BySeq<Record>>,
        claim: &Claim,
        key: &Key,
    ) -> bool {
        if self.record.replace((claim.session, claim.seq)) != Some((claim.session, claim.seq)) {
            self.keys = sessions[&claim.session].get(claim.seq).expect("a claim has its record").keys(shelf);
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
        Request { id, completed_below: 0, follows: SmallVec::new(), region: 0, command }
    }

    fn record(pool: &mut Pool, shelf: &mut Shelf, request: Request) {
        let body = shelf.put(&codec::encode(&request));
        pool.insert(shelf, &request, Record::new(body, 0));
    }

    fn keys_with_one_hash(pool: &Pool) -> (Key, Key) {
        let mut seen = HashMap::default();
        let mut keys = (0u64..).map(|n| Key::user(n.to_string().as_bytes()));
        keys.find_map(|key| Some((seen.insert(pool.hash(&key), key.clone())?, key))).expect("hashes are few")
    }

    #[test]
    fn keys_with_one_hash_do_not_conflict() {
        let (mut pool, mut shelf) = (Pool::default(), Shelf::new(usize::MAX));
        let (a, b) = keys_with_one_hash(&pool);
        record(&mut pool, &mut shelf, request(1, 1, &[&a]));
        assert!(pool.conflicts_with(&shelf, &request(2, 1, &[&a])));
        assert!(!pool.conflicts_with(&shelf, &request(2, 1, &[&b])));
    }

    #[test]
    fn writing_one_key_again_does_not_uncover_another_with_its_hash() {
        let (mut pool, mut shelf) = (Pool::default(), Shelf::new(usize::MAX));
        let (a, b) = keys_with_one_hash(&pool);
        record(&mut pool, &mut shelf, request(1, 1, &[&a, &b]));
        record(&mut pool, &mut shelf, request(1, 2, &[&a]));
        record(&mut pool, &mut shelf, request(1, 3, &[&a]));
        assert!(pool.conflicts_with(&shelf, &request(2, 1, &[&b])));
        for seq in 1..=3 {
            pool.remove(&shelf, request(1, seq, &[]).id);
        }
        assert!(pool.claims.is_empty());
    }
}
