//! Sorts one pipeline's requests into batches, and says when each may begin. It does no IO.
//!
//! A node keeps the order within a batch through all its repeats, but not between two batches. So a
//! batch begins only when those are finished that share a tag with it. Requests that come meanwhile
//! gather in it. A *barrier* is a batch that follows all earlier ones, and that all later ones
//! follow. It is for requests whose keys have no tags, or that have no keys.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use sha1_smol::DIGEST_LENGTH;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::batch::{Batch, Form, Key, Order};
use crate::request::{Kind, Request};
use crate::scripts::Script;

/// A node runs an ordered batch as one transaction, which is cheap for so few tags.
const FEW_TAGS: usize = 8;
/// The route of requests that any node answers at once.
const FREE: u32 = u32::MAX;

type Id = u64;
type Ids = SmallVec<[Id; 2]>;

/// The unfinished batches of one pipeline.
pub struct Plan {
    pipeline: u64,
    /// A batch takes no more requests after so long, since they would have to share its deadline.
    gathers_for: Duration,
    entries: BTreeMap<Id, Entry>,
    next_id: Id,
    /// The newest use of each tag.
    tags: HashMap<u64, Use>,
    /// The digests of the scripts whose sources are in a batch. A call by digest must follow that.
    sources: HashSet<[u8; DIGEST_LENGTH]>,
    barrier: Option<Id>,
    /// The newest batch of messages.
    messages: Option<Id>,
    /// The batches that a request with no other claim may join.
    open: HashMap<Opening, Id>,
    ready: Vec<Id>,
    pushed_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Opening {
    route: u32,
    follows: Option<Id>,
    /// See [`Request::is_step`]. A step among other commands makes the node wait.
    is_for_steps: bool,
    /// It only reads what the batch that it follows only reads, and so need not wait for that.
    trails: bool,
}

#[derive(Clone, Copy)]
struct Use {
    batch: Id,
    /// The first request of the group that the node will make of the commands on this tag.
    group: u64,
    writes: bool,
    is_step: bool,
    at: Instant,
}

#[derive(Default)]
struct Entry {
    /// Until it is taken.
    batch: Option<Batch>,
    opening: Option<Opening>,
    tags: Vec<u64>,
    /// Those that it has added to the plan's.
    sources: Vec<[u8; DIGEST_LENGTH]>,
    has_step: bool,
    /// Set if its requests must keep an order that the node's groups would not give cheaply.
    order: Option<Order>,
    /// How many older batches it waits for. A barrier or a batch of messages waits for all.
    blockers: usize,
    follows_all: bool,
    followers: Vec<Id>,
}

impl Entry {
    fn is_waiting(&self) -> bool {
        self.blockers > 0 || self.follows_all
    }
}

impl Plan {
    /// `pipeline` tells its batches from other plans'. `patience` is the repeater's.
    pub fn new(pipeline: u64, patience: Duration) -> Plan {
        let (entries, tags, sources, open, ready, pushed_at) = Default::default();
        let (gathers_for, barrier, messages) = (patience / 8, None, None);
        Plan {
            pipeline,
            gathers_for,
            entries,
            next_id: 0,
            tags,
            sources,
            barrier,
            messages,
            open,
            ready,
            pushed_at,
        }
    }

    /// Whether nothing of it can take effect any more.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// About how much memory it takes beyond its requests.
    pub fn held_bytes(&self) -> usize {
        // A tree whose keys ascend is half full.
        2 * self.entries.len() * size_of::<Entry>()
            + self.tags.capacity() * (size_of::<(u64, Use)>() + 2 * size_of::<u64>())
    }

    /// Whether some batch may begin.
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// When the latest unfinished request came for whose reply this one may have to wait.
    pub fn predecessor_at(&self, request: &Request, orders_untagged: bool) -> Option<Instant> {
        match request.kind {
            Kind::Keyed if !(request.has_untagged_key && orders_untagged) => {
                let uses = request.tags.iter().filter_map(|tag| self.tags.get(tag));
                uses.filter(|it| it.writes || request.writes).map(|it| it.at).max()
            }
            Kind::Keyed | Kind::Ordered => self.pushed_at.filter(|_| !self.is_empty()),
            _ => None,
        }
    }

    /// Adds the pipeline's next request. Those with the same `route` may share a batch.
    pub fn push(&mut self, request: Request, route: u32, orders_untagged: bool, now: Instant) {
        let is_ordered = request.has_untagged_key && orders_untagged;
        self.pushed_at = Some(now);
        let awaits_source =
            |(it, _): &(Script, _)| !it.has_source && self.sources.contains(&it.digest);
        let follows_all = request.ends_watch
            || request.is_script && self.messages.is_some()
            || request.scripts.iter().any(awaits_source);
        let barrier = self.barrier.filter(|&id| self.may_join(id, &request, now));
        let id = match (request.kind, barrier) {
            (Kind::Free, _) => {
                self.open(&request, FREE, self.barrier.into_iter().collect(), false, now)
            }
            (_, Some(id)) => id,
            (Kind::Message, _) => self.place_message(&request, now),
            (Kind::Keyed, _) if !is_ordered && !follows_all => {
                let id = self.place_by_tags(&request, route, now);
                return self.add(id, request, None, now);
            }
            _ => self.place_barrier(&request, now),
        };
        let order = match is_ordered {
            true => Some(Order::ByUser),
            false => (request.is_step() || request.tags.len() > 1).then_some(Order::Always),
        };
        self.add(id, request, order, now);
    }

    /// Gives `begin` the batches that may begin.
    pub fn take_ready(&mut self, mut begin: impl FnMut(Batch)) {
        for id in self.ready.drain(..) {
            let entry = self.entries.get_mut(&id).expect("it is not finished");
            let mut batch = entry.batch.take().expect("it is ready once");
            if let Some(opening) = entry.opening.filter(|it| self.open.get(it) == Some(&id)) {
                self.open.remove(&opening);
            }
            let is_one_group = batch.len() == 1 || entry.tags.len() < 2 && !entry.has_step;
            batch.order = entry.order.filter(|_| !is_one_group);
            begin(batch);
        }
    }

    /// Call when a batch can take no further effect. If it was answered, the time for which others
    /// have waited for it does not count against them.
    pub fn finish(&mut self, key: Key, was_answered: bool, now: Instant) {
        let id = key.batch;
        let Entry { tags, sources, followers, .. } =
            self.entries.remove(&id).expect("it ends once");
        sources.iter().for_each(|digest| _ = self.sources.remove(digest));
        for tag in tags {
            if self.tags.get(&tag).is_some_and(|it| it.batch == id) {
                self.tags.remove(&tag);
            }
        }
        self.barrier.take_if(|barrier| *barrier == id);
        self.messages.take_if(|messages| *messages == id);
        let mut release = |id: Id, entry: &mut Entry| {
            entry.batch.iter_mut().filter(|_| was_answered).for_each(|it| it.note_progress(now));
            self.ready.extend((!entry.is_waiting()).then_some(id));
        };
        for id in followers {
            let follower = self.entries.get_mut(&id).expect("it is blocked");
            follower.blockers -= 1;
            release(id, follower);
        }
        if let Some(mut oldest) = self.entries.first_entry().filter(|it| it.get().follows_all) {
            oldest.get_mut().follows_all = false;
            release(*oldest.key(), oldest.get_mut());
        }
        if self.entries.is_empty() {
            self.tags.shrink_to(FEW_TAGS);
            self.sources.shrink_to(FEW_TAGS);
        }
    }

    fn may_join(&self, id: Id, request: &Request, now: Instant) -> bool {
        self.entries[&id].batch.as_ref().is_some_and(|batch| {
            batch.may_take(request)
                && now - batch.opened <= self.gathers_for
                && (self.barrier != Some(id) || self.is_last(id))
        })
    }

    /// Whether no request with an effect or a key has been put behind this batch.
    fn is_last(&self, id: Id) -> bool {
        let mut later = self.entries.range(id + 1..);
        later.all(|(_, entry)| entry.opening.is_some_and(|it| it.route == FREE))
    }

    fn place_message(&mut self, request: &Request, now: Instant) -> Id {
        let joined =
            self.messages.filter(|&id| self.is_last(id) && self.may_join(id, request, now));
        let id = joined.unwrap_or_else(|| self.insert(request, &[], true, now));
        *self.messages.insert(id)
    }

    fn place_barrier(&mut self, request: &Request, now: Instant) -> Id {
        let only = self.entries.first_key_value().filter(|_| self.entries.len() == 1);
        let only = only.filter(|(_, entry)| entry.opening.is_some_and(|it| !it.trails));
        let joined = only.map(|(&id, _)| id).filter(|&id| self.may_join(id, request, now));
        let id = joined.unwrap_or_else(|| self.insert(request, &[], true, now));
        *self.barrier.insert(id)
    }

    fn place_by_tags(&mut self, request: &Request, route: u32, now: Instant) -> Id {
        // The barrier stands for all before it.
        let uses = request.tags.iter().filter_map(|tag| self.tags.get(tag).copied());
        let uses = SmallVec::<[Use; 2]>::from_iter(uses.filter(|it| Some(it.batch) > self.barrier));
        let mut earlier = Ids::from_iter(uses.iter().map(|it| it.batch));
        earlier.sort_unstable();
        earlier.dedup();
        if earlier.is_empty() {
            let barrier = self.barrier.into_iter().collect();
            return self.open(request, route, barrier, false, now);
        }
        if let [id] = earlier[..]
            && self.may_join(id, request, now)
            && let Some(entry) = self.entries.get_mut(&id)
            && entry.batch.as_ref().is_some_and(|batch| !request.writes || batch.trails.is_empty())
        {
            let joins_group = !request.is_step()
                && uses.iter().all(|it| it.group == uses[0].group && !it.is_step);
            // Otherwise it takes a round trip more, but keeps a large batch from being ordered.
            if joins_group || entry.is_waiting() || entry.tags.len() <= FEW_TAGS {
                entry.order = entry.order.max((!joins_group).then_some(Order::Always));
                return id;
            }
        }
        let trails = !request.writes
            && uses.iter().all(|it| !it.writes)
            && earlier.iter().all(|id| self.entries[id].batch.is_none());
        self.open(request, route, earlier, trails, now)
    }

    /// A batch that follows just these.
    fn open(
        &mut self,
        request: &Request,
        route: u32,
        earlier: Ids,
        trails: bool,
        now: Instant,
    ) -> Id {
        let follows = earlier.last().copied();
        let opening = Opening { route, follows, is_for_steps: request.is_step(), trails };
        let is_shared = earlier.len() < 2;
        let joined =
            self.open.get(&opening).copied().filter(|&id| is_shared && Some(id) > self.barrier);
        if let Some(id) = joined.filter(|&id| self.may_join(id, request, now)) {
            return id;
        }
        let id = self.insert(request, if trails { &[] } else { &earlier }, false, now);
        let entry = self.entries.get_mut(&id).expect("it is new");
        let batch = entry.batch.as_mut().expect("it is new");
        let key = |&batch: &Id| Key { pipeline: self.pipeline, batch };
        batch.trails.extend(earlier.iter().filter(|_| trails).map(key));
        if is_shared {
            entry.opening = Some(opening);
            self.open.insert(opening, id);
        }
        id
    }

    fn insert(
        &mut self,
        request: &Request,
        blockers: &[Id],
        follows_all: bool,
        now: Instant,
    ) -> Id {
        let id = self.next_id;
        self.next_id += 1;
        for blocker in blockers {
            self.entries.get_mut(blocker).expect("it is not finished").followers.push(id);
        }
        let key = Key { pipeline: self.pipeline, batch: id };
        let entry = Entry {
            batch: Some(Batch::new(key, Form::of(request.kind), now)),
            blockers: blockers.len(),
            follows_all: follows_all && !self.entries.is_empty(),
            ..Entry::default()
        };
        self.ready.extend((!entry.is_waiting()).then_some(id));
        self.entries.insert(id, entry);
        id
    }

    fn add(&mut self, id: Id, request: Request, order: Option<Order>, now: Instant) {
        let entry = self.entries.get_mut(&id).expect("it was just found");
        let own = |tag| self.tags.get(tag).filter(|it| it.batch == id);
        let group = request.tags.iter().find_map(own).map_or(request.id, |it| it.group);
        let (writes, is_step) = (request.writes, request.is_step());
        for &tag in &request.tags {
            match self.tags.insert(tag, Use { batch: id, group, writes, is_step, at: now }) {
                Some(before) if before.batch == id && before.writes => {
                    self.tags.insert(tag, Use { writes: true, is_step, at: now, ..before });
                }
                Some(before) if before.batch == id => {}
                _ => entry.tags.push(tag),
            }
        }
        let sources = request.scripts.iter().filter(|it| it.0.has_source).map(|it| it.0.digest);
        entry.sources.extend(sources.filter(|&digest| self.sources.insert(digest)));
        entry.has_step |= is_step;
        entry.order = entry.order.max(order);
        entry.batch.as_mut().expect("it is open").add(request, now);
    }
}
