//! Which requests would get ahead of the pops that wait for their keys.
//!
//! Redis serves a waiter before it runs the next command. Here the waiter is first asked whether it
//! is still there, so whatever would take its element away meanwhile must wait for it.
//!
//! Waiters are *listed* in their keys' [lines](crate::turn). A node's services show its leaders the
//! others in [`Awaited`]: those for whom a line has no room, and those of release 0.5.0.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

use crate::blocking::{self, Source, lengths_of};
use crate::date::Date;
use crate::keyspace::line::Line;
use crate::keyspace::{Fields, Header, Slot, Value};
use crate::program::{Call, Program};
use crate::table::Verb;
use crate::turn::{self, View};
use crate::{Cells, Command, Key, limits};

/// Nothing is held back for longer than this, since a waiter's node may be silent.
pub const LONGEST_WAIT_MS: u64 = 3_000;

/// Names a waiter's place in one key's line, within its leader's node.
pub type WaiterId = (u64, u64);

/// A try's shard, and its turn.
pub type TryId = (u16, u64);

#[derive(Default)]
pub struct Awaited {
    state: Mutex<State>,
    /// How many keys have unlisted waiters. It spares the workers the lock while there are none.
    keys: AtomicUsize,
}

#[derive(Default)]
struct State {
    /// The keys that are known here to have a line.
    attended: HashSet<Source>,
    /// For how many waiters those that are full have no room.
    overflows: HashMap<Source, usize>,
    /// What the commands that have been held back lately have found in attended keys.
    held_views: HashMap<Source, View>,
    /// Those of release 0.5.0.
    waiters: HashMap<Source, BTreeSet<WaiterId>>,
    /// Each with whether the leader has run it.
    tries: BTreeMap<TryId, (Try, bool)>,
    last_turn: u64,
    /// The keys of the commands that have been held back lately.
    held_keys: BTreeSet<Key>,
}

/// A pop that has accepted an offer.
pub struct Try {
    pub attempt: Command,
    /// The date until which it may run.
    pub until_ms: u64,
    pub places: Vec<(Source, WaiterId)>,
}

/// Whom a command would get ahead of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Overtaken {
    /// The waiters for one of its keys.
    Waiters,
    /// The same, by a blocking pop, which can join their line.
    Line,
    /// An element that may yet be put back, since the command gives its key another type.
    PutBack,
}

impl Awaited {
    /// Says for how many waiters the key's line has no room, or with `None` that nobody waits.
    pub fn set_overflow(&self, source: &Source, overflow: Option<usize>) {
        let state = &mut *self.lock();
        match overflow {
            Some(_) => state.attended.insert(source.clone()),
            None => state.attended.remove(source),
        };
        match overflow.filter(|&count| count > 0) {
            Some(count) => state.overflows.insert(source.clone(), count),
            None => state.overflows.remove(source),
        };
        self.count_keys(state);
    }

    fn count_keys(&self, state: &State) {
        self.keys.store(state.waiters.len() + state.overflows.len(), Relaxed);
    }

    pub fn join(&self, source: &Source, id: WaiterId) {
        let state = &mut *self.lock();
        state.waiters.entry(source.clone()).or_default().insert(id);
        self.count_keys(state);
    }

    pub fn leave(&self, source: &Source, id: WaiterId) {
        let state = &mut *self.lock();
        if state.waiters.get_mut(source).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            state.waiters.remove(source);
            self.count_keys(state);
        }
    }

    /// Called for a command that is held back. The node may not know that its keys have elements,
    /// and its read of their lengths may be stuck behind that very command.
    pub fn note_held(&self, keys: &[Key], cells: &dyn Cells) {
        for source in keys.iter().cloned().flat_map(Source::both) {
            if self.lock().attended.contains(&source) {
                let view = View::of(&Slot::load(&source.key, cells).header, source.is_sorted_set);
                self.lock().held_views.insert(source, view);
            }
        }
        let awaited = Vec::from_iter(keys.iter().filter(|key| self.all_waiters(key) > 0).cloned());
        self.lock().held_keys.extend(awaited);
    }

    /// The attended keys that have [held commands back](Awaited::note_held) since the last call.
    pub fn take_held_views(&self) -> HashMap<Source, View> {
        std::mem::take(&mut self.lock().held_views)
    }

    /// What has [held commands back](Awaited::note_held) since the last call, or may have.
    pub fn take_held(&self) -> impl Iterator<Item = Source> + use<> {
        std::mem::take(&mut self.lock().held_keys).into_iter().flat_map(Source::both)
    }

    /// Lets the leader run this try itself. Its submission may be stuck in its session, behind the
    /// very command that waits for it. All its keys must be in `shard`.
    pub fn add_try(&self, shard: u16, accepted: Try) -> TryId {
        let state = &mut *self.lock();
        state.last_turn += 1;
        state.tries.insert((shard, state.last_turn), (accepted, false));
        (shard, state.last_turn)
    }

    /// False if the leader has taken it.
    pub fn remove_try(&self, id: TryId) -> bool {
        self.lock().tries.remove(&id).is_some_and(|(_, has_run)| !has_run)
    }

    /// Gives `run` the shard's tries that are due, in turn. It answers with the try's reply and
    /// whether it had effects, or `None` if it cannot run yet. Returns whether any pop was served.
    ///
    /// One that still waits is kept. Its pop gets no new offer until its submission is answered,
    /// which may be stuck behind the next push and a write that waits for it.
    pub fn run_tries(
        &self,
        shard: u16,
        now_ms: u64,
        mut run: impl FnMut(&Command) -> Option<(Bytes, bool)>,
    ) -> bool {
        let mut has_served = false;
        let all =
            Vec::from_iter(self.lock().tries.extract_if((shard, 0)..=(shard, !0), |_, _| true));
        for (id, (due, has_run)) in all.into_iter().filter(|(_, (it, _))| now_ms < it.until_ms) {
            let Some((reply, has_effects)) = run(&due.attempt) else {
                self.lock().tries.insert(id, (due, has_run));
                continue;
            };
            if turn::still_waits(&reply) {
                self.lock().tries.insert(id, (due, true));
            } else if has_effects {
                due.places.iter().for_each(|(source, id)| self.leave(source, *id));
                has_served = true;
            }
        }
        has_served
    }

    /// Whether the key is past its time, but is kept for its waiters.
    pub fn delays_expiry(&self, key: &Key, cells: &dyn Cells, now_ms: u64) -> bool {
        let slot = Slot::load(key, cells);
        outlasts_deadline(&slot, self.waiters_for(&slot), now_ms)
    }

    /// Whether any of the keys has elements for its waiters.
    pub fn is_serving(&self, keys: &[Key], cells: &dyn Cells) -> bool {
        keys.iter().any(|key| self.waiters_for(&Slot::load(key, cells)) > 0)
    }

    /// The keys that have waiters, in any shard, as far as one request may read them.
    pub(crate) fn keys(&self) -> Vec<Key> {
        let state = self.lock();
        let sources = state.attended.iter().chain(state.waiters.keys());
        sources.take(limits::REQUEST_KEYS).map(|source| source.key.clone()).collect()
    }

    /// How many wait for the elements that the key has.
    pub(crate) fn waiters_for(&self, slot: &Slot) -> usize {
        let kind = lengths_of(&slot.header.value).iter().position(|&length| length > 0);
        let source = |kind| Source { key: slot.key.clone(), is_sorted_set: kind == 1 };
        listed_for(&slot.header) + kind.map_or(0, |kind| self.waiters(&source(kind)))
    }

    /// How many wait for the key outside its line, for either kind of element.
    pub(crate) fn all_waiters(&self, key: &Key) -> usize {
        let of_kind = |is_sorted_set| self.waiters(&Source { key: key.clone(), is_sorted_set });
        if self.keys.load(Relaxed) == 0 { 0 } else { of_kind(false) + of_kind(true) }
    }

    pub(crate) fn waiters(&self, source: &Source) -> usize {
        if self.keys.load(Relaxed) == 0 {
            return 0;
        }
        let state = self.lock();
        state.waiters.get(source).map_or(0, BTreeSet::len)
            + state.overflows.get(source).unwrap_or(&0)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

/// Follows a key that pops wait for through the commands of a block.
#[derive(Clone)]
pub struct AwaitedSlot {
    index: usize,
    reserved: usize,
    /// As the last command has left it.
    value: Value,
    has_grown: bool,
}

impl AwaitedSlot {
    /// None unless the program is divisible, since nobody is served within a real block.
    pub(crate) fn among<'s>(
        slots: impl IntoIterator<Item = &'s Slot<'s>>,
        program: &Program,
        waiters: impl Fn(&Key) -> usize,
    ) -> Vec<AwaitedSlot> {
        let slots = slots.into_iter().enumerate().take_while(|_| program.is_divisible);
        let follow = |(index, slot): (_, &Slot)| {
            let listed = [false, true].map(|kind| slot.header.line.waiters(kind).count());
            let waiters = waiters(slot.key) + listed[0] + listed[1];
            let reserved = Some(reserved(program, waiters)).filter(|&count| count > 0)?;
            Some(AwaitedSlot {
                index,
                reserved,
                value: slot.header.value.clone(),
                has_grown: false,
            })
        };
        slots.filter_map(follow).collect()
    }

    /// Whether the last command has taken from the waiters what an earlier one had added.
    pub(crate) fn is_overtaken(&mut self, slots: &[Slot]) -> bool {
        let value = &slots[self.index].header.value;
        let [before, after] = [&self.value, value].map(|it| lengths_of(it).iter().sum::<usize>());
        let takes = self.has_grown && *value != self.value && after <= before;
        (self.value, self.has_grown) = (value.clone(), self.has_grown || after > before);
        takes && after < self.reserved
    }
}

/// Whether a key that is past its time is still there for the tries of its `waiters`. They began
/// before that time, since every other command waits until the key has gone. So their pops can
/// count as having come before it too.
pub(crate) fn outlasts_deadline(slot: &Slot, waiters: usize, now_ms: u64) -> bool {
    let late_ms = slot.expire_at_ms().map(|at_ms| now_ms.saturating_sub(at_ms));
    waiters > 0 && late_ms.is_some_and(|late_ms| (1..LONGEST_WAIT_MS).contains(&late_ms))
}

/// How many elements the program must leave for so many waiters. A pop may have those that are
/// over. But a trim would drop elements for which there is room once the waiters have been served.
fn reserved(program: &Program, waiters: usize) -> usize {
    let may_trim = |call: &Call| match call {
        Call::Run(spec, _) => {
            spec.is_script() || matches!(spec.verb, Verb::LTrim | Verb::ZRemRangeByRank)
        }
        Call::Constant(_) => false,
    };
    if waiters > 0 && program.calls.iter().any(may_trim) { usize::MAX } else { waiters }
}

/// Whether the program is a try that may [outlast](outlasts_deadline) the key's deadline.
pub(crate) fn has_waited_for(program: &Program, key: &Key) -> bool {
    program.has_waited && blocking::rank_of_source(program, key).is_some()
}

/// How many of those in the key's line wait for the elements that it has.
pub(crate) fn listed_for(header: &Header) -> usize {
    let kind = lengths_of(&header.value).iter().position(|&length| length > 0);
    kind.map_or(0, |kind| header.line.waiters(kind == 1).count())
}

/// For a program that has found a key with this header and these edits, and has left it as `slot`.
/// A replay knows of no `unlisted` waiters.
///
/// A write that gets ahead of the line goes by the date, since only a leader's clock can say that
/// it has waited for long enough. So it is never fast, and a replay drops it.
pub(crate) fn overtaken(
    program: &Program,
    (found, found_edits): (&Header, &Fields),
    slot: &Slot,
    date: &Date,
    unlisted: Option<impl FnOnce(&Source) -> usize>,
) -> Option<Overtaken> {
    if !slot.changed || program.has_waited {
        return None;
    }
    let [before, after] = [found, &slot.header].map(|it| lengths_of(&it.value));
    // A block or a script may have added as many elements as it has removed, or more.
    let mut edits = slot.edits.iter().filter(|&(name, edit)| found_edits.get(name) != Some(edit));
    let taken = (0..2).find(|&kind| match after[kind].cmp(&before[kind]) {
        _ if before[kind] == 0 => false,
        Ordering::Less => true,
        Ordering::Equal => edits.next().is_some(),
        Ordering::Greater => edits.any(|(_, edit)| edit.is_none()),
    });
    let blocks = matches!(&program.calls[..], [Call::Run(spec, _)] if spec.blocks());
    let whom = if blocks && !program.is_block { Overtaken::Line } else { Overtaken::Waiters };
    let listed = |kind: usize| found.line.waiters(kind == 1);
    let leaves_too_few = |kind: usize, unlisted: usize| {
        after[kind] < reserved(program, listed(kind).count() + unlisted)
    };

    // A try that has a turn has heeded the line itself.
    let passes_urgent = |kind| after[kind] > before[kind] && listed(kind).any(|it| it.is_urgent);
    if !found.line.is_empty()
        && program.turn.is_none()
        && (taken.is_some_and(|kind| leaves_too_few(kind, 0)) || (0..2).any(passes_urgent))
    {
        date.go_by();
        return Some(whom);
    }

    let (unlisted, loan) = (unlisted?, slot.header.fresh_loan(date.now_ms));
    if slot.exists() && loan.is_some_and(|it| after[it.is_of_sorted_set as usize] == 0) {
        return Some(Overtaken::PutBack);
    }
    let kind = taken?;
    let unlisted = unlisted(&Source { key: slot.key.clone(), is_sorted_set: kind == 1 });
    (unlisted > 0 && leaves_too_few(kind, unlisted)).then_some(whom)
}

/// For a key whose waiters a write gets ahead of. That is logged only once it has waited in vain,
/// so if the line has not moved meanwhile, nobody serves it. It must not hold up the next write.
pub(crate) fn drop_idle_line(slot: &mut Slot, date: &Date) {
    let line = &slot.header.line;
    if !line.is_empty() && date.now_ms >= line.changed_ms().saturating_add(LONGEST_WAIT_MS) {
        date.go_by();
        slot.set_line(Line::default());
    }
}
