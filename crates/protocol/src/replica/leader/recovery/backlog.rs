//! The requests that a new leader has found in the witnesses and has yet to replay.
//!
//! They must run in the order of their ids only where they share a key, or one follows the other.
//! So a new request need not wait for the whole backlog, just for what lies on its own keys, and
//! for whatever must in turn come before that.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use onetrip_commands::Key;
use smallvec::SmallVec;

use crate::bounds::{Bounds, hash_key};
use crate::codec;
use crate::deadline::{Replayable, RequestSet};
use crate::ids::{Regions, ReplicaId, RequestId, Seq, SessionId, Term};
use crate::message::Request;
use crate::replica::Core;
use crate::sabotage::{Break, broken};

/// Where the bodies of the records of `of_term` are to be had.
#[derive(Default)]
pub struct Bodies {
    pub of_term: Term,
    /// Those that our own witness has not listed.
    pub fetched: BTreeMap<RequestId, Bytes>,
}

impl Bodies {
    /// Our record of a term before `of_term` will not do: it goes once the inherited barrier
    /// commits.
    fn get<'a>(&'a self, core: &'a Core, id: RequestId) -> Option<&'a [u8]> {
        let fetched = self.fetched.get(&id).map(|body| &body[..]);
        fetched.or_else(|| core.witness.body_of_term(self.of_term, id))
    }

    fn request(&self, core: &Core, id: RequestId) -> Option<Request> {
        self.get(core, id).map(|body| codec::decode(body).expect("its witness decoded it"))
    }
}

/// The requests that are yet to be replayed. Each is in one of `unindexed`, `waiting` and
/// `stalled`.
pub struct Backlog {
    bounds: Bounds,
    bodies: Bodies,
    /// How many of the regions that did not list a request may have held it all the same.
    pub forgetful: usize,
    /// The witnesses whose lists it was made of.
    pub heard: Vec<ReplicaId>,
    /// Each with every region that holds it or was silent. Nothing runs until all have moved to
    /// `waiting`.
    unindexed: BTreeMap<RequestId, Regions>,
    waiting: BTreeMap<RequestId, Waiting>,
    /// The waiting requests in order, by a hash of each of their keys. A collision only replays
    /// something sooner.
    by_key: HashMap<u32, VecDeque<RequestId>>,
    /// Those that have met a lock, or must come after an earlier one that is here. They are in no
    /// other map.
    stalled: BTreeMap<RequestId, Regions>,
    stalled_keys: HashSet<Key>,
}

struct Waiting {
    may_hold: Regions,
    keys: SmallVec<[u32; 4]>,
    follows: SmallVec<[Seq; 2]>,
}

impl Backlog {
    /// A backlog of these requests, each with the regions that may hold it.
    pub fn new(
        may_hold: BTreeMap<RequestId, Regions>,
        forgetful: usize,
        bodies: Bodies,
        bounds: Bounds,
    ) -> Backlog {
        Backlog {
            bounds,
            bodies,
            forgetful,
            heard: Vec::new(),
            unindexed: may_hold,
            waiting: BTreeMap::new(),
            by_key: HashMap::default(),
            stalled: BTreeMap::new(),
            stalled_keys: HashSet::default(),
        }
    }

    /// Leaves out what an earlier recovery has done without, and returns the rest. Call it before
    /// anything is indexed.
    pub fn narrow(&mut self, replayable: &Replayable) -> RequestSet {
        self.unindexed
            .retain(|&id, _| replayable.may_be_in_backlog(id) || broken(Break::BacklogGrows));
        self.unindexed.keys().copied().collect()
    }

    fn hash(&self, key: &Key) -> u32 {
        hash_key(&FixedState::default(), self.bounds.key_hashes, key)
    }

    /// Whether the keys of every request are known.
    pub fn is_indexed(&self) -> bool {
        self.unindexed.is_empty()
    }

    /// Decodes a slice of the requests, and files them under their keys.
    pub fn index_some(&mut self, core: &Core, mut show: impl FnMut(&Request)) {
        for _ in 0..self.bounds.indexed_per_flush {
            let Some((id, may_hold)) = self.unindexed.pop_first() else { break };
            let request = self.bodies.request(core, id);
            request.iter().for_each(&mut show);
            let (keys, follows) = request.map(|it| (it.command.keys, it.follows)).unzip();
            assert!(
                keys.is_some()
                    || broken(Break::SkipMissingBody)
                    || broken(Break::OrphansBeforeBarrier)
                    || broken(Break::DropOnAppend)
            );
            let keys: SmallVec<_> = keys.iter().flatten().map(|key| self.hash(key)).collect();
            for &key in &keys {
                let ids = self.by_key.entry(key).or_insert_with(|| VecDeque::with_capacity(1));
                if let Err(at) = ids.binary_search(&id) {
                    ids.insert(at, id);
                }
            }
            self.waiting
                .insert(id, Waiting { may_hold, keys, follows: follows.unwrap_or_default() });
        }
    }

    /// The first request that is waiting, in the order of ids.
    pub fn first(&self) -> Option<RequestId> {
        let mut ids = self.waiting.keys().copied();
        if broken(Break::ReplayOutOfOrder) { ids.next_back() } else { ids.next() }
    }

    fn first_on(&self, key: u32) -> Option<RequestId> {
        self.by_key.get(&key).map(|ids| ids[0])
    }

    /// A request that is ready to be replayed, and must be before anything else runs on `keys`. A
    /// command with no keys scans the shard.
    pub fn next_before(&self, keys: &[Key]) -> Option<RequestId> {
        if keys.is_empty() {
            return self.first();
        }
        let mut id = keys.iter().find_map(|key| self.first_on(self.hash(key)))?;
        for _ in 0..self.bounds.max_descent {
            let Waiting { keys, follows, .. } = &self.waiting[&id];
            let followed = follows.iter().map(|&seq| RequestId { seq, ..id });
            let followed = followed
                .filter(|it| self.waiting.contains_key(it) && !broken(Break::ReplayPassesFollowed));
            match keys.iter().filter_map(|&key| self.first_on(key)).chain(followed).min() {
                Some(earlier) if earlier < id && !broken(Break::ReplayOneKeyAlone) => id = earlier,
                _ => return Some(id),
            }
        }
        self.first()
    }

    /// Takes out a waiting request. Returns it, unless it was committed meanwhile, and the regions
    /// that may hold it.
    pub fn take(&mut self, core: &Core, id: RequestId) -> (Option<Request>, Regions) {
        let Waiting { may_hold, keys, .. } = self.waiting.remove(&id).expect("it was just named");
        for key in keys {
            // Two of its keys may have one hash, and then the first has taken it out.
            if let Some(ids) = self.by_key.get_mut(&key)
                && let Ok(at) = ids.binary_search(&id)
            {
                ids.remove(at);
                if ids.is_empty() {
                    self.by_key.remove(&key);
                }
            }
        }
        let request = self.bodies.request(core, id);
        self.bodies.fetched.remove(&id);
        (request, may_hold)
    }

    /// Takes out the waiting requests of other sessions that share a key with `request`.
    pub fn take_rivals(&mut self, core: &Core, request: &Request) -> Vec<RequestId> {
        let (session, mut rivals) = (request.id.session, Vec::new());
        for ids in request.keys().iter().filter_map(|key| self.by_key.get(&self.hash(key))) {
            let before = ids.iter().take_while(|id| id.session < session);
            rivals.extend(before.chain(ids.iter().rev().take_while(|id| id.session > session)));
        }
        rivals.sort_unstable();
        rivals.dedup();
        // Their keys may only have the same hash.
        let shares_a_key = |rival: &Request| {
            rival.keys().iter().any(|key| request.keys().binary_search(key).is_ok())
        };
        rivals.retain(|&id| self.bodies.request(core, id).as_ref().is_some_and(shares_a_key));
        rivals.iter().for_each(|&id| _ = self.take(core, id));
        rivals
    }

    /// Sets aside a request that was just taken, until a lock is released.
    pub fn stall(&mut self, request: &Request, may_hold: Regions) {
        self.stalled.insert(request.id, may_hold);
        self.stalled_keys.extend(request.command.keys.iter().cloned());
        self.bodies.fetched.insert(request.id, codec::encode(request));
    }

    /// Whether any request waits for a lock.
    pub fn has_stalled(&self) -> bool {
        !self.stalled.is_empty()
    }

    /// The bodies of those requests, if there are any, and no others are left.
    pub fn only_stalled(&self) -> Option<impl Iterator<Item = &Bytes> + Clone> {
        (self.has_stalled() && self.is_indexed() && self.waiting.is_empty())
            .then(|| self.stalled.keys().map(|id| &self.bodies.fetched[id]))
    }

    /// Whether a stalled request has any of these keys.
    pub fn is_stalled_on(&self, keys: &[Key]) -> bool {
        self.has_stalled() && keys.iter().any(|key| self.stalled_keys.contains(key))
    }

    /// Whether the request must come after one that waits for a lock.
    pub fn is_behind_stalled(&self, request: &Request) -> bool {
        let is_stalled = |&seq: &Seq| self.stalled.contains_key(&RequestId { seq, ..request.id });
        self.is_stalled_on(&request.command.keys)
            || request.follows.iter().any(is_stalled) && !broken(Break::ReplayDropsBehindStalled)
    }

    /// Takes up all the stalled requests again.
    pub fn resume(&mut self) {
        self.unindexed.append(&mut self.stalled);
        self.stalled_keys.clear();
    }

    /// The session's first write that is yet to be replayed.
    pub fn first_seq_of(&self, session: SessionId) -> Option<Seq> {
        assert!(self.is_indexed(), "nothing is logged until it is");
        let of_session = RequestId { session, seq: 0 }..=RequestId { session, seq: Seq::MAX };
        let waiting = self.waiting.range(of_session.clone()).next().map(|(id, _)| id.seq);
        waiting.into_iter().chain(self.stalled.range(of_session).next().map(|(id, _)| id.seq)).min()
    }
}
