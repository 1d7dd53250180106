//! The requests that a new leader has found in the witnesses and has yet to replay.
//!
//! They must run in the order of their ids only where they share a key. So a new request need not wait for
//! the whole backlog, just for what lies on its own keys, and for whatever lies before that on theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::quality::FixedState;
use onetrip_commands::Key;
use smallvec::SmallVec;

use crate::codec;
use crate::ids::{Regions, RequestId, Seq, SessionId, Term};
use crate::message::Request;
use crate::replica::Core;
use crate::sabotage::{Break, broken};

const INDEXED_PER_FLUSH: usize = 1024;
/// How far a chain of requests on overlapping keys is traced, before settling for the first of all.
const MAX_DESCENT: usize = 16;
const FIRST_ID: RequestId = RequestId { session: SessionId { client: 0, born_ms: 0 }, seq: 0 };

/// Where the bodies of the records of `of_term` are to be had.
#[derive(Default)]
pub struct Bodies {
    pub of_term: Term,
    /// Those that our own witness lacks.
    pub fetched: BTreeMap<RequestId, Bytes>,
}

impl Bodies {
    /// What was sent as we were elected is in our own term's records, and in the others' older ones. Our
    /// record of a term before `of_term` will not do: it goes once the inherited barrier commits.
    pub fn get<'a>(&'a self, core: &'a Core, id: RequestId) -> Option<&'a [u8]> {
        let own =
            [self.of_term, core.term()].into_iter().find_map(|term| core.witness.body_of_term(term, id));
        own.or_else(|| self.fetched.get(&id).map(|body| &body[..]))
    }

    fn request(&self, core: &Core, id: RequestId) -> Option<Request> {
        self.get(core, id).map(|body| codec::decode(body).expect("its witness decoded it"))
    }
}

pub struct Backlog {
    bodies: Bodies,
    /// Each with every region that holds it or was silent. Nothing runs until all have moved to `waiting`.
    unindexed: BTreeMap<RequestId, Regions>,
    waiting: BTreeMap<RequestId, Waiting>,
    /// Each waiting request, under a hash of each of its keys. A collision only replays something sooner.
    by_key: BTreeSet<(u32, RequestId)>,
}

struct Waiting {
    may_hold: Regions,
    keys: SmallVec<[u32; 4]>,
}

fn hash(key: &Key) -> u32 {
    FixedState::default().hash_one(key) as u32
}

impl Backlog {
    pub fn new(may_hold: BTreeMap<RequestId, Regions>, bodies: Bodies) -> Backlog {
        Backlog { bodies, unindexed: may_hold, waiting: BTreeMap::new(), by_key: BTreeSet::new() }
    }

    pub fn is_indexed(&self) -> bool {
        self.unindexed.is_empty()
    }

    pub fn index_some(&mut self, core: &Core) {
        for (id, may_hold) in std::iter::from_fn(|| self.unindexed.pop_first()).take(INDEXED_PER_FLUSH) {
            let keys = self.bodies.request(core, id).map(|request| request.command.keys);
            assert!(keys.is_some() || broken(Break::SkipMissingBody) || broken(Break::DropOnAppend));
            let keys: SmallVec<_> = keys.iter().flatten().map(hash).collect();
            self.by_key.extend(keys.iter().map(|&key| (key, id)));
            self.waiting.insert(id, Waiting { may_hold, keys });
        }
    }

    pub fn first(&self) -> Option<RequestId> {
        let mut ids = self.waiting.keys().copied();
        if broken(Break::ReplayOutOfOrder) { ids.next_back() } else { ids.next() }
    }

    fn first_on(&self, key: u32) -> Option<RequestId> {
        self.by_key.range((key, FIRST_ID)..).next().filter(|first| first.0 == key).map(|first| first.1)
    }

    /// A request that is ready to be replayed, and must be before anything else runs on `keys`. A command
    /// with no keys scans the shard.
    pub fn next_before(&self, keys: &[Key]) -> Option<RequestId> {
        if keys.is_empty() {
            return self.first();
        }
        let mut id = keys.iter().find_map(|key| self.first_on(hash(key)))?;
        for _ in 0..MAX_DESCENT {
            match self.waiting[&id].keys.iter().filter_map(|&key| self.first_on(key)).min() {
                Some(earlier) if earlier < id && !broken(Break::ReplayOneKeyAlone) => id = earlier,
                _ => return Some(id),
            }
        }
        self.first()
    }

    /// The request, unless it was committed meanwhile, and the regions that may hold it.
    pub fn take(&mut self, core: &Core, id: RequestId) -> (Option<Request>, Regions) {
        let Waiting { may_hold, keys } = self.waiting.remove(&id).expect("it was just named");
        keys.into_iter().for_each(|key| _ = self.by_key.remove(&(key, id)));
        let request = self.bodies.request(core, id);
        self.bodies.fetched.remove(&id);
        (request, may_hold)
    }

    pub fn first_seq_of(&self, session: SessionId) -> Option<Seq> {
        let (first, _) = self.waiting.range(RequestId { session, seq: 0 }..).next()?;
        (first.session == session).then_some(first.seq)
    }
}
