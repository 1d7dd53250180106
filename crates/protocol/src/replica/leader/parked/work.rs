//! What the leader is asked to run, and what can be in its way.

use onetrip_commands::transaction::{AttemptId, Step};
use onetrip_commands::{Command, Detour, Key};

use crate::codec;
use crate::ids::{ClientId, Index, NodeId, Now, Regions, RequestId, Seq, SessionId, ShardId};
use crate::message::{Class, Execute, Read, Request, ToReplica, ViewVersion};
use crate::replica::WarmId;
use crate::sabotage::{Break, broken};
use crate::settings::ReplicaSettings;
use crate::shard_message::Serial;

/// What parked work is charged beyond its command's bytes.
const OVERHEAD: usize = 384;
/// That covers so many keys. Each further one is charged its place, and that of a write to follow.
const FREE_KEYS: usize = 8;
const KEY_OVERHEAD: usize = size_of::<Key>() + size_of::<Seq>();

/// One command to run, and whom to tell of its result.
pub enum Work {
    Write(Write),
    Read(Read, Class, Wait),
    /// A step of a transaction that is run for a shard's leader, and so belongs to no session.
    /// `number` is unique among those of this leader.
    Remote {
        number: u64,
        command: Command,
        step: RemoteStep,
    },
}

/// A client's write.
pub struct Write {
    pub request: Request,
    /// The witnesses that its client has sent it to.
    pub witnesses: Regions,
    /// The entry of the view in which its client first sent it in this term, or else zero.
    pub first_view: Index,
    /// If it is an early decision: the same with the values that the other shards have sent, once
    /// they all have. This runs in its place.
    pub completed: Option<Command>,
    /// If its scripts have built keys: the same with those keys too. This runs in its place.
    pub with_built_keys: Option<Command>,
    pub class: Class,
    pub wait: Wait,
    /// It is a [reader's decision](Write::is_readers_decision) that may wait no longer.
    pub is_given_up: bool,
    /// Its job has been dropped for want of time or room, so it is refused for this reason.
    pub refusal: Option<&'static str>,
}

/// What a request keeps from one of its tries to the next.
#[derive(Clone, Copy, Default)]
pub struct Wait {
    /// When it was first parked, if it has been.
    since_us: Option<u64>,
    /// What TIME goes on answering, once two of its runs have built different keys.
    steady_time_ms: Option<u64>,
}

impl Wait {
    /// Whether it has lasted for as long as callers wait by default.
    pub fn is_overdue(self, settings: &ReplicaSettings, now: Now) -> bool {
        self.has_lasted(2 * settings.hold_timeout_us, now)
    }

    /// Whether it began so long ago.
    pub fn has_lasted(self, span_us: u64, now: Now) -> bool {
        self.since_us.is_some_and(|since_us| now.mono_us >= since_us + span_us)
    }
}

/// Why a command is run for a shard's leader.
pub enum RemoteStep {
    /// It writes a transaction's changes back, and unlocks the keys.
    Release,
    /// It shows keys to one round of a read of several shards.
    Peek { from: Address, round: Serial, is_last: bool, pins: bool, class: Class },
    /// It reads again the keys of this attempt's lock, which were written beneath the lock, last in
    /// that entry.
    Grant { id: AttemptId, written_at: Index },
}

/// Where a message to another shard's leader goes.
#[derive(Clone, Copy)]
pub struct Address {
    pub shard: ShardId,
    /// The node that leads the shard, which we know only when we are answering it.
    pub node: Option<NodeId>,
}

/// What a retry of the same work has in common with it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WorkId {
    Write(RequestId),
    Read(SessionId, u64),
    Remote(u64),
}

impl Write {
    /// A write as it arrives.
    pub fn new(request: Request, witnesses: Regions) -> Write {
        let (class, wait) = (Class::Plain, Wait::default());
        Write {
            request,
            witnesses,
            first_view: 0,
            completed: None,
            with_built_keys: None,
            class,
            wait,
            is_given_up: false,
            refusal: None,
        }
    }

    /// Whether it is the decision of a read that takes locks, by a user who may not write. Writers
    /// wait for those locks, so it is cut short where other readers' work waits on or is dropped.
    pub fn is_readers_decision(&self) -> bool {
        self.class == Class::Readers
            && Step::heading(&self.request.command).is_some_and(|it| !it.takes_locks)
    }

    /// The command to run.
    pub fn command(&self) -> &Command {
        self.completed.as_ref().or(self.with_built_keys.as_ref()).unwrap_or(&self.request.command)
    }
}

impl WorkId {
    pub fn session(self) -> Option<SessionId> {
        match self {
            WorkId::Write(RequestId { session, .. }) | WorkId::Read(session, _) => Some(session),
            WorkId::Remote(_) => None,
        }
    }
}

impl Work {
    /// A read as it arrives.
    pub fn read(read: Read, class: Class) -> Work {
        Work::Read(read, class, Wait::default())
    }

    /// From now on it names the keys that its script has built, and so waits for their locks and
    /// replays, and conflicts with their writes, as for any other key.
    ///
    /// It no longer names those that only earlier runs have built. Their names may have come from
    /// TIME, which must then stand still, or no run would ever find its keys named.
    pub fn add_built_key(&mut self, key: Key, Detour { scouted, unused, told_ms }: Detour) {
        let mut command = self.command().with_key(key).with_keys(scouted);
        command.keys.retain(|key| unused.binary_search(key).is_err());
        if let Work::Write(Write { wait, .. }) | Work::Read(.., wait) = self
            && (!unused.is_empty() || wait.steady_time_ms.is_some())
        {
            wait.steady_time_ms = wait.steady_time_ms.max(told_ms);
        }
        match self {
            Work::Write(write) => write.with_built_keys = Some(command),
            Work::Read(read, ..) => {
                read.command = command;
                // Its client cannot know which of its own writes it has seen, so waits for none.
                if !broken(Break::BuiltKeyIsReadEarly) {
                    read.began_at = 0;
                }
            }
            Work::Remote { .. } => unreachable!("a step runs no request that builds a key"),
        }
    }

    /// See [`Work::add_built_key`].
    pub fn steady_time_ms(&self) -> Option<u64> {
        match self {
            Work::Write(Write { wait, .. }) | Work::Read(.., wait) => wait.steady_time_ms,
            Work::Remote { .. } => None,
        }
    }

    pub(super) fn note_parked(&mut self, now: Now) {
        if let Work::Write(Write { wait, .. }) | Work::Read(.., wait) = self {
            wait.since_us.get_or_insert(now.mono_us);
        }
    }

    /// The session that it belongs to, if a client sent it.
    pub fn session(&self) -> Option<SessionId> {
        self.id().session()
    }

    /// The command to run.
    pub fn command(&self) -> &Command {
        match self {
            Work::Write(write) => write.command(),
            Work::Read(Read { command, .. }, ..) | Work::Remote { command, .. } => command,
        }
    }

    /// Whose it is.
    pub fn class(&self) -> Class {
        match self {
            Work::Write(Write { class, .. })
            | Work::Read(_, class, _)
            | Work::Remote { step: RemoteStep::Peek { class, .. }, .. } => *class,
            Work::Remote { .. } => Class::Plain,
        }
    }

    /// The client that sent it, and the message that it would send to a leader with this `view`.
    pub fn into_message(self, view: ViewVersion) -> Option<(ClientId, ToReplica)> {
        match self {
            Work::Write(Write { request, witnesses, first_view, .. }) => {
                let view = ViewVersion { index: Some(first_view).filter(|&it| it > 0), ..view };
                let (client, execute) =
                    (request.id.session.client, Some(Execute { view, witnesses }));
                Some((
                    client,
                    ToReplica::Write { request: codec::encode(&request), record: false, execute },
                ))
            }
            Work::Read(read, ..) => {
                Some((read.session.client, ToReplica::Read { read: codec::encode(&read), view }))
            }
            Work::Remote { .. } => None,
        }
    }

    /// What it is filed under while it is parked.
    pub(super) fn id(&self) -> WorkId {
        match self {
            Work::Write(write) => WorkId::Write(write.request.id),
            Work::Read(read, ..) => WorkId::Read(read.session, read.ticket),
            Work::Remote { number, .. } => WorkId::Remote(*number),
        }
    }

    /// About how much memory it takes.
    pub(super) fn bytes(&self) -> usize {
        let Command { program, keys, .. } = self.command();
        OVERHEAD
            + keys.len().saturating_sub(FREE_KEYS) * KEY_OVERHEAD
            + program.len()
            + keys.iter().map(|key| key.as_bytes().len()).sum::<usize>()
    }
}

/// Why work cannot run now.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blocker {
    /// The leader is recovering, has handed off or does not know the date, or earlier requests that
    /// waited for that have yet to run.
    Leader,
    /// A write on one of its keys is yet to be replayed, and waits for a lock.
    StalledReplay,
    /// One of its keys is overdue, and nothing expires before the barrier is logged.
    Barrier,
    /// It follows this write of its session, which is not logged.
    Write(RequestId),
    /// Its script has built this key, which it does not name yet. Nothing is parked for that.
    Unnamed(Key),
    /// A transaction has locked this key.
    Lock(Key),
    /// A read of several shards has pinned this key.
    Pin(Key),
    /// It would get ahead of a blocking pop. Each tick tries it again.
    Waiters,
    /// It is this step of a transaction, and waits for other shards or in the lock queue.
    Shards(RequestId),
    /// Its job is building its result.
    OwnJob,
    /// Another write's job is under way, and it needs one of that job's keys, or a job too.
    OtherJob,
    /// It is part of a bulk load, and a follower must catch up.
    Follower,
    /// It is a flush that waits for locks, or has many flushed keys. Each tick tries it again.
    FlushTick,
    /// Its cells are not in memory, and this dry run is fetching them.
    Disk(WarmId),
    /// It is a read, and long replies are ahead of their rate.
    Reads,
    /// It is a long read that must be logged, and the log is half full. Each tick tries it again.
    Room,
    /// It is a write, and the log is full.
    FullLog,
    /// Scripts have had their share of the thread for the moment.
    BriefScript,
    /// It reads much, but not so much as to count as a long script.
    Heavy,
    /// It is a script that takes more than a few steps, and only one such runs at a time.
    LongScript,
}

impl Blocker {
    /// The waits that the rate limiter ends, in order of arrival.
    pub(super) const RATE_LIMITS: [Blocker; 4] =
        [Blocker::Reads, Blocker::Heavy, Blocker::BriefScript, Blocker::LongScript];

    /// Whether the wait may last for seconds, and holds up only the work's own keys.
    pub fn is_on_keys(&self) -> bool {
        matches!(
            self,
            Blocker::Lock(_) | Blocker::OwnJob | Blocker::OtherJob | Blocker::StalledReplay
        )
    }

    /// Whether the wait ends without any further request.
    pub(super) fn ends_by_itself(&self) -> bool {
        matches!(self, Blocker::Follower | Blocker::FlushTick | Blocker::Room | Blocker::OwnJob)
            || *self == Blocker::Waiters
            || Blocker::RATE_LIMITS.contains(self)
    }

    /// Whether the wait needs a wake-up, which might never come. The others are queues that are
    /// worked off in order.
    pub(super) fn may_be_stuck(&self) -> bool {
        !matches!(self, Blocker::Leader | Blocker::FullLog) && !Blocker::RATE_LIMITS.contains(self)
    }
}
