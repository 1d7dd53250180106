//! Requests that the leader cannot run yet. Dropping one costs only time, since its client retries.

use std::collections::{BTreeMap, VecDeque};

use onetrip_commands::{Command, Key};

use crate::ids::{Now, Regions, RequestId, SessionId};
use crate::message::{Read, Request};

const OVERHEAD: usize = 384;

pub enum Work {
    /// `witnesses` are those that its client asked.
    Write {
        request: Request,
        witnesses: Regions,
    },
    Read(Read),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WorkId {
    Write(RequestId),
    Read(SessionId, u64),
}

impl Work {
    fn id(&self) -> WorkId {
        match self {
            Work::Write { request, .. } => WorkId::Write(request.id),
            Work::Read(read) => WorkId::Read(read.session, read.ticket),
        }
    }

    pub fn session(&self) -> SessionId {
        match self.id() {
            WorkId::Write(RequestId { session, .. }) | WorkId::Read(session, _) => session,
        }
    }

    pub fn command(&self) -> &Command {
        match self {
            Work::Write { request, .. } => &request.command,
            Work::Read(read) => &read.command,
        }
    }

    pub fn follows(&self) -> impl Iterator<Item = RequestId> {
        let follows = match self {
            Work::Write { request, .. } => &request.follows,
            Work::Read(read) => &read.follows,
        };
        follows.iter().map(|&seq| RequestId { session: self.session(), seq })
    }

    fn bytes(&self) -> usize {
        let command = self.command();
        OVERHEAD + command.program.len() + command.keys.iter().map(|key| key.as_bytes().len()).sum::<usize>()
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blocker {
    /// Recovery, a hand-over, or the requests that one of those has kept waiting.
    Leader,
    /// A write that it follows is not logged.
    Write(RequestId),
    Lock(Key),
    /// It is part of a [bulk load](super::bulk), and a follower must catch up.
    Follower,
    Disk(u64),
    Reads,
    BriefScript,
    LongScript,
}

impl Blocker {
    /// Waits for a [turn](super::turns), which is sure to come.
    const TURNS: [Blocker; 3] = [Blocker::Reads, Blocker::BriefScript, Blocker::LongScript];

    pub fn ends_by_itself(&self) -> bool {
        *self == Blocker::Follower || Blocker::TURNS.contains(self)
    }

    /// The leader's own queue and the turns are worked off in order, and need no waking.
    fn may_be_stuck(&self) -> bool {
        *self != Blocker::Leader && !Blocker::TURNS.contains(self)
    }
}

#[derive(Default)]
pub struct Parked {
    work: BTreeMap<WorkId, Work>,
    /// Each list is in order of arrival, and has the time at which it began.
    waiting: BTreeMap<Blocker, (u64, VecDeque<WorkId>)>,
    woken: VecDeque<WorkId>,
    bytes: usize,
}

impl Parked {
    pub fn holds(&self, work: &Work) -> bool {
        self.work.contains_key(&work.id())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn into_work(self) -> impl Iterator<Item = Work> {
        self.work.into_values()
    }

    pub fn park(&mut self, work: Work, blocker: Blocker, now: Now) {
        let id = work.id();
        self.bytes += work.bytes();
        self.waiting.entry(blocker).or_insert((now.mono_us, VecDeque::new())).1.push_back(id);
        assert!(self.work.insert(id, work).is_none(), "repeats of parked work are dropped on arrival");
    }

    pub fn wake(&mut self, blocker: &Blocker) {
        if let Some((_, ids)) = self.waiting.remove(blocker) {
            self.woken.extend(ids);
        }
    }

    pub fn wake_key(&mut self, key: &Key) {
        if !self.waiting.is_empty() {
            self.wake(&Blocker::Lock(key.clone()));
        }
    }

    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    pub fn take_woken(&mut self) -> Option<Work> {
        self.woken.pop_front().map(|id| self.take(id))
    }

    pub fn waits_for(&self, blocker: &Blocker) -> bool {
        self.waiting.contains_key(blocker)
    }

    pub fn waits_for_a_turn(&self) -> bool {
        Blocker::TURNS.iter().any(|turn| self.waits_for(turn))
    }

    pub fn oldest(&self, blocker: &Blocker) -> Option<&Work> {
        Some(&self.work[self.waiting.get(blocker)?.1.front()?])
    }

    pub fn take_oldest(&mut self, blocker: &Blocker) -> Option<Work> {
        let (_, ids) = self.waiting.get_mut(blocker)?;
        let id = ids.pop_front().expect("no list is empty");
        if ids.is_empty() {
            self.waiting.remove(blocker);
        }
        Some(self.take(id))
    }

    fn take(&mut self, id: WorkId) -> Work {
        let work = self.work.remove(&id).expect("listed work is parked");
        self.bytes -= work.bytes();
        work
    }

    /// What has blocked work since before `before_us`, and is not itself a write that is parked here.
    pub fn stuck(&self, before_us: u64) -> Vec<Blocker> {
        let is_parked =
            |b: &Blocker| matches!(b, Blocker::Write(id) if self.work.contains_key(&WorkId::Write(*id)));
        let stuck = self.waiting.iter().filter(|(blocker, (since_us, _))| {
            *since_us < before_us && blocker.may_be_stuck() && !is_parked(blocker)
        });
        stuck.map(|(blocker, _)| blocker.clone()).collect()
    }
}
