//! The records of one term, with an index of their keys.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::Key;
use smallvec::SmallVec;

use super::arena::{Arena, Span};
use crate::by_seq::BySeq;
use crate::ids::{RequestId, Seq, SessionId, Term};
use crate::message::RequestView;
use crate::prefetch::prefetch;
use crate::replica::slots::Slots;

/// A purchase has three keys: two of the player's, and a ONCE token.
const INLINE_HASHES: usize = 3;
/// No key has this hash.
const NO_HASH: u32 = 0;

// A witness may hold millions of these, each beside its sequence number.
const _: () = assert!(size_of::<(Seq, Record)>() == 40);

/// Each stands for a key. Two keys with one hash only send a write by the ordered path.
pub type Hashes = SmallVec<[u32; 4]>;

/// Where a record is on the disk, with the low bits of its batch's number there.
#[derive(Clone, Copy)]
pub enum Place {
    Stream(u32),
    Saved(u32),
}

/// One write that the witness has accepted.
#[derive(Clone, Copy)]
pub struct Record {
    /// An encoded request.
    pub body: Span,
    pub place: Place,
    /// The hashes of its keys, so that it can be dropped without reading its body, which has long
    /// left the processor's cache. There are none if they do not all fit.
    hashes: [u32; INLINE_HASHES],
}

/// Counts a session's records on one key.
///
/// Invariant: it is there for as long as any of them is. They need not go in order, since a client
/// may withhold from the leader a write that it has given to the witnesses.
#[derive(Clone, Copy, Default)]
struct Claim {
    session: u32,
    records: u32,
}

struct Session {
    id: SessionId,
    /// Stands for it in claims, which keeps those small.
    number: u32,
    /// Never empty.
    records: BySeq<Record>,
}

/// The records that were accepted in one term.
pub struct Pool {
    pub term: Term,
    /// In the order of their ids.
    sessions: Vec<Session>,
    /// The numbers that sessions have given back. Together with those in use, they count from zero.
    unused_numbers: Vec<u32>,
    claims: Slots<Claim>,
    hasher: FixedState,
}

impl Pool {
    /// Clients must not be able to guess `seed`, or they could make keys collide.
    pub fn new(term: Term, seed: u64) -> Pool {
        let (sessions, unused_numbers, claims) = Default::default();
        Pool { term, sessions, unused_numbers, claims, hasher: FixedState::with_seed(seed) }
    }

    fn hash(&self, key: &Key) -> u32 {
        (self.hasher.hash_one(key) as u32).max(NO_HASH + 1)
    }

    pub fn hashes(&self, keys: &[Key]) -> Hashes {
        let mut hashes = Hashes::new();
        keys.iter().for_each(|key| hashes.push(self.hash(key)));
        hashes
    }

    fn find(&self, session: SessionId) -> Result<usize, usize> {
        self.sessions.binary_search_by_key(&session, |it| it.id)
    }

    pub fn get(&self, id: RequestId) -> Option<&Record> {
        self.sessions[self.find(id.session).ok()?].records.get(id.seq)
    }

    /// How many sessions have records.
    pub fn sessions(&self) -> usize {
        self.sessions.len()
    }

    /// How many entries the index of keys has.
    pub fn claims(&self) -> usize {
        self.claims.len()
    }

    /// How many records are on `key`, or on another with its hash.
    pub fn records_on(&self, key: &Key) -> usize {
        let mut records = 0;
        self.claims.find(self.hash(key), |claim| {
            records += claim.records as usize;
            false
        });
        records
    }

    /// Whether another session has a record on one of the keys.
    pub fn conflicts_with(&self, session: SessionId, hashes: &[u32]) -> bool {
        let own = || self.find(session).ok().map(|at| self.sessions[at].number);
        let is_rival = |claim: Claim| Some(claim.session) != own();
        hashes.iter().any(|&hash| self.claims.find(hash, is_rival).is_some())
    }

    /// Starts to fetch what recording a write on these keys will need.
    pub fn prefetch(&self, keys: &[Key]) {
        prefetch(&self.sessions);
        keys.iter().take(INLINE_HASHES).for_each(|key| self.claims.prefetch(self.hash(key)));
    }

    /// Adds the record of a request that has none here, and claims its keys.
    pub fn insert(&mut self, id: RequestId, hashes: &[u32], body: Span, place: Place) {
        let at = self.find(id.session).unwrap_or_else(|at| {
            let number = self.unused_numbers.pop().unwrap_or(self.sessions.len() as u32);
            self.sessions.insert(at, Session { id: id.session, number, records: BySeq::default() });
            at
        });
        let session = &mut self.sessions[at];
        let inline = if hashes.len() <= INLINE_HASHES { hashes } else { &[] };
        let inline = std::array::from_fn(|at| inline.get(at).copied().unwrap_or(NO_HASH));
        let replaced = session.records.insert(id.seq, Record { body, place, hashes: inline });
        assert!(replaced.is_none(), "a repeat is not recorded again");
        let session = session.number;
        for &hash in hashes {
            match self.claims.find(hash, |claim| claim.session == session) {
                Some((at, it)) => self.claims.replace(at, Claim { records: it.records + 1, ..it }),
                None => self.claims.insert(hash, Claim { session, records: 1 }),
            }
        }
    }

    /// Notes that a record has a new place on the disk.
    pub fn relocate(&mut self, id: RequestId, record: Record, place: Place) {
        let at = self.find(id.session).expect("it has that record");
        self.sessions[at].records.insert(id.seq, Record { place, ..record });
    }

    /// Takes a record out, along with its part in the claims.
    pub fn remove(&mut self, arena: &Arena, id: RequestId) -> Option<Record> {
        let at = self.find(id.session).ok()?;
        let Session { number: session, ref mut records, .. } = self.sessions[at];
        let record = records.remove(id.seq)?;
        // A session's records go in order, and several with each entry.
        for hash in records.near_front(2).map_or([NO_HASH; _], |soon| soon.hashes) {
            self.claims.prefetch(hash);
        }
        if records.is_empty() {
            self.sessions.remove(at);
            self.unused_numbers.push(session);
        }
        if record.hashes[0] == NO_HASH {
            let request = RequestView::parse(arena.get(record.body));
            for key in request.expect("it was parsed before it was recorded").keys() {
                self.release(self.hash(key), session);
            }
        }
        for hash in record.hashes.into_iter().take_while(|&hash| hash != NO_HASH) {
            self.release(hash, session);
        }
        // A claim that outlived its record would keep its key off the fast path for the whole term.
        assert!(!self.sessions.is_empty() || self.claims.len() == 0);
        Some(record)
    }

    #[inline]
    fn release(&mut self, hash: u32, session: u32) {
        let found = self.claims.find(hash, |claim| claim.session == session);
        match found.expect("a record has claimed its keys") {
            (at, Claim { records: 1, .. }) => self.claims.remove(at),
            (at, it) => self.claims.replace(at, Claim { records: it.records - 1, ..it }),
        }
    }

    /// The records beyond `after`, in the order of their ids.
    pub fn iter(&self, after: Option<RequestId>) -> impl Iterator<Item = (RequestId, &Record)> {
        let first = after.map_or(0, |after| self.find(after.session).unwrap_or_else(|at| at));
        self.sessions[first..].iter().flat_map(
            move |&Session { id: session, ref records, .. }| {
                let after = after.filter(|after| after.session == session).map(|after| after.seq);
                records.iter(after).map(move |(seq, record)| (RequestId { session, seq }, record))
            },
        )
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
        pool.insert(request.id, &pool.hashes(request.keys()), body, Place::Stream(0));
    }

    fn conflicts(pool: &Pool, request: Request) -> bool {
        pool.conflicts_with(request.id.session, &pool.hashes(request.keys()))
    }

    fn keys_with_one_hash(pool: &Pool) -> (Key, Key) {
        let mut seen = foldhash::HashMap::default();
        let mut keys = (0u64..).map(|n| Key::user(n.to_string().as_bytes()));
        keys.find_map(|key| Some((seen.insert(pool.hash(&key), key.clone())?, key)))
            .expect("hashes are few")
    }

    /// It costs a write only the fast path. Nobody can aim at it without knowing the seed.
    #[test]
    fn keys_conflict_by_their_hash_at_one_witness_but_not_at_another() {
        let (a, b) = keys_with_one_hash(&Pool::new(1, 0));
        let conflict_with_seed = |seed| {
            let (mut pool, mut arena) = (Pool::new(1, seed), Arena::new(usize::MAX));
            record(&mut pool, &mut arena, request(1, 1, &[&a]));
            [&a, &b].map(|key| conflicts(&pool, request(2, 1, &[key])))
        };
        assert_eq!([0, 1].map(conflict_with_seed), [[true, true], [true, false]]);
    }

    #[test]
    fn writing_one_key_again_does_not_uncover_another_with_its_hash() {
        let (mut pool, mut arena) = (Pool::new(1, 0), Arena::new(usize::MAX));
        let (a, b) = keys_with_one_hash(&pool);
        record(&mut pool, &mut arena, request(1, 1, &[&a, &b]));
        record(&mut pool, &mut arena, request(1, 2, &[&a]));
        record(&mut pool, &mut arena, request(1, 3, &[&a]));
        assert!(conflicts(&pool, request(2, 1, &[&b])));
        for seq in 1..=3 {
            pool.remove(&arena, request(1, seq, &[]).id);
        }
        assert_eq!(pool.claims(), 0);
    }

    #[test]
    fn a_record_keeps_its_key_when_a_newer_one_goes_first() {
        let (mut pool, mut arena, key) = (Pool::new(1, 0), Arena::new(usize::MAX), Key::user(b"k"));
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
        let (mut pool, mut arena) = (Pool::new(1, 0), Arena::new(usize::MAX));
        let keys = Vec::from_iter((0..8).map(|name| Key::user(&[name])));
        for (seq, half) in (1..).zip(keys.chunks(4)) {
            let body = arena.put(b"no request");
            pool.insert(request(1, seq, &[]).id, &pool.hashes(half), body, Place::Stream(0));
        }
        let all = Vec::from_iter(&keys);
        record(&mut pool, &mut arena, request(1, 3, &all));
        assert!(conflicts(&pool, request(2, 1, &all)));
    }
}
