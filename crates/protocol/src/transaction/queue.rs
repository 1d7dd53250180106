//! The requests in a coordinator's care, and who is ahead of whom on each key and in each line.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use foldhash::{HashMap, HashSet};
use onetrip_commands::transaction::{Survey, Tries, Wanted};
use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

use super::chain::Chained;
use super::places::Place;
use super::{Serial, TRIES_STREAM};
use crate::client::UsersParts;
use crate::deadline::NEVER_US;
use crate::ids::Now;
use crate::line::{Line, LineIndex};

/// What a job is charged for each key, beyond its bytes.
const KEY_OVERHEAD: usize = 256;
/// How often a job is decided in the shard of a [stubborn key](Job::stubborn_key).
const TRIES_AWAY: u8 = 5;

/// In order of arrival, of a repeat's first send if that has [kept its place](super::places).
pub type JobId = u64;

/// The numbers below this are those of the [`TRIES_STREAM`].
const FIRST_ORDINARY: JobId = 1 << 62;

/// One command that the coordinator has yet to finish.
pub struct Job<T> {
    pub stream: u64,
    pub command: Command,
    /// Those of its keys that it has only since its script is expected to build them.
    pub built_keys: BTreeSet<Key>,
    /// `None` once the caller has been told that the outcome is unknown.
    pub token: Option<T>,
    /// When it got its place in the queue.
    pub born: Now,
    /// When this send of it arrived, from which its timeout counts.
    pub arrived_us: u64,
    /// If it writes, it must not take effect after this.
    pub deadline_us: u64,
    /// When it may have been sent, if it has a ONCE token and waits for its stamp.
    pub unstamped_since_us: Option<i64>,
    /// How many of its lines are still being [checked](super::line_checks).
    pub open_checks: usize,
    /// `None` while it waits. Set only through the queue.
    pub attempt: Option<Serial>,
    /// Whether it has ever been in an attempt.
    pub has_started: bool,
    /// Since when it could have started, had it not waited for its [crowd](super::crowds).
    pub held_since_us: Option<u64>,
    /// It has locked every shard in vain, and leaves them to others until then.
    pub rests_until_us: u64,
    pub wanted: Wanted,
    pub tries: Tries,
    pub survey: Survey,
    /// Some of what it wants was learned by an earlier send.
    pub is_resumed: bool,
    /// How many more of them may be decided in the shard of a [stubborn key](Job::stubborn_key).
    pub tries_away_left: u8,
    /// If it only reads: what to peek at, and how often that has been too little. It may include
    /// what the reads behind it lack, so it is kept apart from what decides a refusal.
    pub to_peek: Wanted,
    pub short_peeks: Tries,
    /// It has proved too large for a batch, or has lacked data, and so runs alone.
    pub is_misfit: bool,
    /// How often the leaders could not see it through among themselves, and how often it gave way
    /// while they tried.
    pub unassisted: u8,
    pub given_way: u8,
    /// How often a read without locks has failed. That mostly shows that its keys keep changing,
    /// and not that the leaders cannot assist. Steps taken one by one queue nowhere, and would
    /// lock the keys for so long that the other reads of them failed too.
    pub failed_reads: u8,
    /// It only reads, but peeks cannot get what it needs, or it is in a pipeline whose keys would
    /// not stand still, or between writes.
    pub must_lock: bool,
    /// It will never run, and waits only for its ONCE token to say what its answer is.
    pub is_refused: bool,
    /// Set if it is in a [chain](super::chain).
    pub chained: Option<Chained>,
}

impl<T> Job<T> {
    /// Its deadline, unless it only reads.
    pub fn write_deadline_us(&self) -> Option<u64> {
        (!self.command.read_only).then_some(self.deadline_us)
    }

    /// Whether that has passed.
    pub fn is_overdue(&self, now: Now) -> bool {
        self.write_deadline_us().is_some_and(|at_us| now.mono_us >= at_us)
    }

    /// A key that keeps lacking fields, so that its shard should decide. That is only a guess,
    /// since the keys of the usual home must then travel.
    pub fn stubborn_key(&self) -> Option<&Key> {
        let key = self.wanted.stubborn_key()?;
        (self.tries_away_left > 0 && self.command.keys.contains(key)).then_some(key)
    }

    /// Forgets what earlier sends wanted, since the data may have changed. Their tries still count.
    /// False if there is nothing to forget.
    pub fn start_afresh(&mut self) -> bool {
        if self.is_resumed {
            (self.wanted, self.tries_away_left) = (Wanted::guess(&self.command), TRIES_AWAY);
        }
        std::mem::take(&mut self.is_resumed)
    }
}

/// Who is using one key.
#[derive(Default)]
pub struct KeyUse {
    /// How many jobs have the key.
    pub jobs: usize,
    pub waiting: BTreeSet<JobId>,
    /// This client's attempts that have locked it or are about to. See [`super::schedule`] for how
    /// many may.
    pub lockers: SmallVec<[Serial; 2]>,
}

/// The jobs in order of arrival, with an index of their keys.
pub struct Queue<T> {
    jobs: BTreeMap<JobId, Job<T>>,
    next_id: JobId,
    /// Has exactly the keys of the jobs.
    keys: HashMap<Key, KeyUse>,
    by_line: LineIndex,
    /// The lines in which a job has had built keys since they were last empty.
    building: HashSet<Line>,
    bytes: usize,
    users: UsersParts,
    /// The same for the jobs that are in no chain, since chains may hold far more.
    unchained: (usize, usize),
    unchained_users: UsersParts,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue {
            jobs: BTreeMap::new(),
            next_id: 0,
            keys: HashMap::default(),
            by_line: LineIndex::default(),
            building: HashSet::default(),
            bytes: 0,
            users: UsersParts::default(),
            unchained: (0, 0),
            unchained_users: UsersParts::default(),
        }
    }
}

fn size(command: &Command) -> usize {
    command.program.len()
        + command.keys.iter().map(|key| KEY_OVERHEAD + key.as_bytes().len()).sum::<usize>()
}

impl<T> Queue<T> {
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    /// `None` if the job has ended.
    pub fn get_mut(&mut self, id: JobId) -> Option<&mut Job<T>> {
        self.jobs.get_mut(&id)
    }

    /// The jobs and bytes that count against a new command of `stream`.
    pub fn against(&self, stream: u64, is_chained: bool) -> (usize, usize) {
        match is_chained {
            true => self.users.against(stream, (self.len(), self.bytes)),
            false => self.unchained_users.against(stream, self.unchained),
        }
    }

    /// Puts a job that has just been pushed in a chain.
    pub fn chain(&mut self, id: JobId, chained: Chained) {
        self.count_unchained(id, false);
        self[id].chained = Some(chained);
    }

    fn count_unchained(&mut self, id: JobId, is_added: bool) {
        let Job { stream, command, chained: None, .. } = &self.jobs[&id] else { return };
        let ((jobs, bytes), own_bytes) = (self.unchained, size(command));
        if is_added {
            self.unchained_users.add(*stream, own_bytes);
            self.unchained = (jobs + 1, bytes + own_bytes);
        } else {
            self.unchained_users.remove(*stream, own_bytes);
            self.unchained = (jobs - 1, bytes - own_bytes);
        }
    }

    /// A `kept` place is not used if the job would pass an earlier command of its stream there.
    pub fn push(
        &mut self,
        now: Now,
        kept: Option<Place>,
        stream: u64,
        command: Command,
        token: T,
    ) -> JobId {
        let is_alone = || Line::all(stream, &command.keys).all(|it| self.first_in(it).is_none());
        let id = self.next_id + if stream == TRIES_STREAM { 0 } else { FIRST_ORDINARY };
        let Place { id, since } = kept.filter(|_| is_alone()).unwrap_or(Place { id, since: now });
        self.next_id += 1;
        self.list(id, stream, &command);
        Line::all(stream, &command.keys).for_each(|line| self.by_line.insert(line, id));
        let wanted = Wanted::guess(&command);
        let to_peek =
            if command.read_only { Wanted::guess_freely(&command) } else { Wanted::default() };
        self.jobs.insert(
            id,
            Job {
                stream,
                command,
                built_keys: BTreeSet::new(),
                token: Some(token),
                born: since,
                arrived_us: now.mono_us,
                deadline_us: NEVER_US,
                unstamped_since_us: None,
                open_checks: 0,
                attempt: None,
                has_started: false,
                held_since_us: None,
                rests_until_us: 0,
                wanted,
                tries: Tries::default(),
                survey: Survey::default(),
                is_resumed: false,
                tries_away_left: TRIES_AWAY,
                to_peek,
                short_peeks: Tries::default(),
                is_misfit: false,
                unassisted: 0,
                given_way: 0,
                failed_reads: 0,
                must_lock: false,
                is_refused: false,
                chained: None,
            },
        );
        self.count_unchained(id, true);
        id
    }

    /// Replaces a waiting job's built keys. They have a tag that it names, and so add no line.
    pub fn set_built_keys(&mut self, id: JobId, built_keys: BTreeSet<Key>) {
        if self[id].built_keys == built_keys {
            return;
        }
        self.count_unchained(id, false);
        let mut job = self.jobs.remove(&id).expect("the job is queued");
        assert!(job.attempt.is_none(), "an attempt's keys do not change");
        self.unlist(id, job.stream, &job.command);
        job.command.keys.retain(|key| !job.built_keys.contains(key));
        job.command.keys.extend(built_keys.iter().cloned());
        job.command.keys.sort_unstable();
        job.built_keys = built_keys;
        self.building.extend(Line::all(job.stream, &job.command.keys));
        self.list(id, job.stream, &job.command);
        self.jobs.insert(id, job);
        self.count_unchained(id, true);
    }

    /// Counts a waiting job's size, and notes its use of its keys.
    fn list(&mut self, id: JobId, stream: u64, command: &Command) {
        self.bytes += size(command);
        self.users.add(stream, size(command));
        for key in &command.keys {
            let usage = self.keys.entry(key.clone()).or_default();
            usage.jobs += 1;
            usage.waiting.insert(id);
        }
    }

    fn unlist(&mut self, id: JobId, stream: u64, command: &Command) {
        self.bytes -= size(command);
        self.users.remove(stream, size(command));
        for key in &command.keys {
            let Some(usage) = self.keys.get_mut(key) else { continue };
            usage.jobs -= 1;
            usage.waiting.remove(&id);
            if usage.jobs == 0 {
                self.keys.remove(key);
            }
        }
    }

    /// Its command is again as it was pushed.
    pub fn remove(&mut self, id: JobId) -> Job<T> {
        self.count_unchained(id, false);
        let mut job = self.jobs.remove(&id).expect("the job is queued");
        self.unlist(id, job.stream, &job.command);
        for line in Line::all(job.stream, &job.command.keys) {
            self.by_line.remove(line, id);
            if self.builds_keys(line) && self.first_in(line).is_none() {
                self.building.remove(&line);
            }
        }
        assert!(!self.jobs.is_empty() || self.keys.is_empty() && self.bytes == 0);
        job.command.keys.retain(|key| !job.built_keys.contains(key));
        job
    }

    /// Puts the job in an attempt, or with `None` back among those that wait.
    pub fn assign(&mut self, id: JobId, attempt: Option<Serial>) {
        let job = self.jobs.get_mut(&id).expect("the job is queued");
        job.attempt = attempt;
        job.held_since_us = None;
        job.has_started |= attempt.is_some();
        for key in &job.command.keys {
            let waiting = &mut self.keys.get_mut(key).expect("a job's keys are listed").waiting;
            _ = if attempt.is_none() { waiting.insert(id) } else { waiting.remove(&id) };
        }
    }

    /// `key` must be some job's.
    pub fn usage(&self, key: &Key) -> &KeyUse {
        &self.keys[key]
    }

    pub fn lockers(&mut self, key: &Key) -> &mut SmallVec<[Serial; 2]> {
        &mut self.keys.get_mut(key).expect("a job's keys are listed").lockers
    }

    /// The stream's last job on the tag of `key` before `id`.
    pub fn before(&self, stream: u64, key: &Key, id: JobId) -> Option<JobId> {
        self.by_line.before(Line::of(stream, key), id)
    }

    /// The oldest job of that line.
    pub fn first_in(&self, line: Line) -> Option<JobId> {
        self.by_line.before(line, 1).or_else(|| self.by_line.after(line, 0))
    }

    /// Whether its scripts build keys. Its decisions then often stop short, and any that followed
    /// them would fail again and again, each with too few jobs to learn anything.
    pub fn builds_keys(&self, line: Line) -> bool {
        self.building.contains(&line)
    }

    /// Whether the line has a job behind `id`.
    pub fn goes_on_after(&self, line: Line, id: JobId) -> bool {
        self.by_line.after(line, id).is_some()
    }

    /// The jobs that come just before this one in its lines, one for each key.
    pub fn predecessors(&self, id: JobId) -> impl Iterator<Item = (&Key, JobId)> {
        let job = &self[id];
        job.command
            .keys
            .iter()
            .filter_map(move |key| Some((key, self.before(job.stream, key, id)?)))
    }

    /// The same jobs, and the one that comes just before it in its chain.
    pub fn ahead_of(&self, id: JobId) -> impl Iterator<Item = JobId> {
        self.predecessors(id).map(|(_, earlier)| earlier).chain(self.ahead_in_chain(id))
    }

    pub fn ahead_in_chain(&self, id: JobId) -> Option<JobId> {
        self.jobs.range(self[id].chained?.chain..id).next_back().map(|(&ahead, _)| ahead)
    }

    /// The jobs of that chain, from the number `from` on.
    pub fn in_chain(&self, chain: JobId, from: JobId) -> impl Iterator<Item = (JobId, &Job<T>)> {
        let later = self.jobs.range(from..).map(|(&id, job)| (id, job));
        later.take_while(move |(_, job)| job.chained.is_some_and(|it| it.chain == chain))
    }

    /// The jobs that come just after this one in its lines and its chain.
    pub fn successors(&self, id: JobId) -> impl Iterator<Item = JobId> {
        let job = &self[id];
        let in_chain = job.chained.and_then(|it| self.in_chain(it.chain, id + 1).next());
        let lines = Line::all(job.stream, &job.command.keys);
        lines.filter_map(move |it| self.by_line.after(it, id)).chain(in_chain.map(|it| it.0))
    }

    /// Adds to `woken` the jobs that may have been waiting for this one.
    pub fn wake_neighbours(&self, id: JobId, woken: &mut BTreeSet<JobId>) {
        woken.extend(self.successors(id));
        let others = |key| self.keys[key].waiting.iter().find(|&&other| other != id);
        woken.extend(self[id].command.keys.iter().filter_map(others));
    }

    pub fn get(&self, id: JobId) -> Option<&Job<T>> {
        self.jobs.get(&id)
    }

    pub fn waiting(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().filter(|(_, job)| job.attempt.is_none()).map(|(&id, _)| id)
    }

    /// The job that has so many before it.
    pub fn nth_oldest(&self, before: usize) -> Option<JobId> {
        self.jobs.range(FIRST_ORDINARY..).nth(before).map(|(&id, _)| id)
    }

    /// The jobs that arrived by that time, and whose callers are still waiting.
    pub fn unanswered_since(&self, born_by_us: u64) -> Vec<JobId> {
        let old = [0..FIRST_ORDINARY, FIRST_ORDINARY..JobId::MAX].into_iter().flat_map(|ids| {
            self.jobs.range(ids).take_while(|(_, job)| job.born.mono_us <= born_by_us)
        });
        old.filter(|(_, job)| job.token.is_some() && job.arrived_us <= born_by_us)
            .map(|(&id, _)| id)
            .collect()
    }
}

impl<T> Index<JobId> for Queue<T> {
    type Output = Job<T>;

    fn index(&self, id: JobId) -> &Job<T> {
        &self.jobs[&id]
    }
}

impl<T> IndexMut<JobId> for Queue<T> {
    fn index_mut(&mut self, id: JobId) -> &mut Job<T> {
        self.jobs.get_mut(&id).expect("the job is queued")
    }
}

#[cfg(test)]
mod tests {
    use onetrip_commands::Moment;

    use super::*;

    #[test]
    fn a_kept_place_passes_other_streams_but_not_its_own() {
        let (mut queue, now) = (Queue::default(), Now::default());
        let command = Command::parse(&["DEL", "a", "b"], Moment::default()).unwrap();
        let [first, second, third] =
            [1, 2, 3].map(|it| queue.push(now, None, it, command.clone(), ()));
        let mut repeat = |id, stream| {
            queue.remove(id);
            queue.push(now, Some(Place { id, since: now }), stream, command.clone(), ())
        };
        assert_eq!(repeat(first, 4), first);
        assert!(repeat(second, 3) > third);
    }
}
