//! Which requests would get ahead of the pops that wait for their keys.
//!
//! Redis serves a waiter before it runs the next command. Here the waiter is first asked whether it
//! is still there, so whatever would take its element away meanwhile must wait for it. If its
//! deadline comes first, it is refused. It is not starved, since younger pushes wait behind it.
//!
//! Waiters are in their keys' [lines](crate::turn). Only those of release 0.5.0 are *unlisted*, and
//! a node's services show them to its leaders in [`Awaited`].

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;

use crate::blocking::{self, Source, lengths_of};
use crate::date::Date;
use crate::inquiries::{Doubt, Inquiries};
use crate::keyspace::line::Hold;
use crate::keyspace::{Fields, Header, Slot, Value};
use crate::program::{Call, Program};
use crate::table::Verb;
use crate::turn::{self, View};
use crate::{Cells, Command, Effects, Key, Release};

/// Nothing is held back for longer than this until the upgrade from release 0.5.0 is finalized.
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
    pub inquiries: Inquiries,
}

#[derive(Default)]
struct State {
    /// The keys that are known here to have a line.
    attended: HashSet<Source>,
    /// What the commands that have been held back lately have found in attended keys.
    held_views: HashMap<Source, View>,
    /// The keys whose lines a request has met while nobody attended them, and who waits for those.
    unattended: HashSet<Source>,
    waker: Option<Waker>,
    /// That of a flush, which is on every key that has a line.
    flush: Option<Hold>,
    /// Those of release 0.5.0, each with the date at which it began.
    waiters: HashMap<Source, BTreeMap<WaiterId, u64>>,
    /// Each with whether the leader has run it.
    tries: BTreeMap<TryId, (Try, bool)>,
    /// Those whose waits have ended by the leader's run, each with its date.
    ended: HashMap<TryId, u64>,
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

/// Whom a command would get ahead of. If there are several, the last of these counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overtaken {
    /// An element that may yet be put back, since the command gives its key another type.
    PutBack,
    /// The same for one that a GIVEUP is returning.
    GiveUp,
    /// The same, with no end in sight, so the command must not wait.
    LatePutBack,
    /// A write or a waiter that needs a key's elements to be gone, since the command adds to them.
    Hold,
    /// The waiters for one of its keys.
    Waiters,
    /// The same, by a blocking pop, which can join their line.
    Line,
}

impl Awaited {
    /// Says whether the key has an usher at this node.
    pub fn set_attended(&self, source: &Source, is_attended: bool) {
        let attended = &mut self.lock().attended;
        _ = if is_attended { attended.insert(source.clone()) } else { attended.remove(source) };
    }

    pub fn join(&self, source: &Source, id: WaiterId, since_ms: u64) {
        let waiters = &mut self.lock().waiters;
        waiters.entry(source.clone()).or_default().insert(id, since_ms);
        self.keys.store(waiters.len(), Relaxed);
    }

    pub fn leave(&self, source: &Source, id: WaiterId) {
        let waiters = &mut self.lock().waiters;
        if waiters.get_mut(source).is_some_and(|ids| ids.remove(&id).is_some() && ids.is_empty()) {
            waiters.remove(source);
            self.keys.store(waiters.len(), Relaxed);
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

    /// Has somebody attend to the key's line, whose waiters may all have died.
    pub(crate) fn note_line(&self, slot: &Slot) {
        if slot.header.line.is_empty() {
            return;
        }
        let state = &mut *self.lock();
        for source in Source::both(slot.key.clone()) {
            if slot.header.line.count(source.is_sorted_set) > 0 && !state.attended.contains(&source)
            {
                state.unattended.insert(source);
                state.waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Takes the keys whose lines need an usher, once there are any.
    pub fn poll_unattended(&self, cx: &mut Context) -> Poll<HashSet<Source>> {
        let state = &mut *self.lock();
        if state.unattended.is_empty() {
            state.waker = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(std::mem::take(&mut state.unattended))
    }

    /// Whether a flush must wait, since a key of this shard has elements for its waiters. Younger
    /// pushes are held until it [has begun](Awaited::note_flushed), also for other shards' sake.
    pub(crate) fn delays_flush(&self, cells: &dyn Cells, now_ms: u64) -> bool {
        let keys = {
            let state = &mut *self.lock();
            let hold = state.flush.filter(|it| it.is_in_force(now_ms));
            state.flush = Some(Hold::renewed(None, hold.map_or(now_ms, |it| it.sent_ms), now_ms));
            let sources = state.attended.iter().chain(state.waiters.keys());
            Vec::from_iter(sources.map(|source| source.key.clone()))
        };
        self.is_serving(&keys, cells)
    }

    pub(crate) fn note_flushed(&self) {
        self.lock().flush = None;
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

    /// Whether the leader's run of the try has ended its wait since the last call.
    pub fn take_ended(&self, id: TryId) -> bool {
        self.lock().ended.remove(&id).is_some()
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
        self.lock().ended.retain(|_, until_ms| now_ms < *until_ms);
        let all =
            Vec::from_iter(self.lock().tries.extract_if((shard, 0)..=(shard, !0), |_, _| true));
        for (id, (due, has_run)) in all.into_iter().filter(|(_, (it, _))| now_ms < it.until_ms) {
            let Some((reply, has_effects)) = run(&due.attempt) else {
                self.lock().tries.insert(id, (due, has_run));
                continue;
            };
            if turn::still_waits(&reply) {
                self.lock().tries.insert(id, (due, true));
                continue;
            }
            self.lock().ended.insert(id, due.until_ms);
            if has_effects {
                due.places.iter().for_each(|(source, id)| self.leave(source, *id));
                has_served = true;
            }
        }
        has_served
    }

    /// Whether the key is past its time, but is kept for its waiters.
    pub fn delays_expiry(&self, key: &Key, cells: &dyn Cells, now_ms: u64) -> bool {
        let slot = Slot::load(key, cells);
        self.keeps(&slot, now_ms)
    }

    /// Whether a key that is past its time is still there for the tries of its waiters. They began
    /// before that time, since every other command waits until the key has gone. So their pops can
    /// count as having come before it too.
    pub(crate) fn keeps(&self, slot: &Slot, now_ms: u64) -> bool {
        let late_ms = slot.expire_at_ms().map_or(0, |at_ms| now_ms.saturating_sub(at_ms));
        let is_attended =
            || Source::both(slot.key.clone()).iter().any(|it| self.lock().attended.contains(it));
        late_ms > 0
            && self.waiters_for(slot) > 0
            && (late_ms < LONGEST_WAIT_MS || listed_for(&slot.header) > 0 || is_attended())
    }

    /// Whether any of the keys has elements for its waiters.
    pub fn is_serving(&self, keys: &[Key], cells: &dyn Cells) -> bool {
        keys.iter().any(|key| self.waiters_for(&Slot::load(key, cells)) > 0)
    }

    /// How many wait for the elements that the key has.
    fn waiters_for(&self, slot: &Slot) -> usize {
        let kind = lengths_of(&slot.header.value).iter().position(|&length| length > 0);
        let source = |kind| Source { key: slot.key.clone(), is_sorted_set: kind == 1 };
        self.note_line(slot);
        listed_for(&slot.header) + kind.map_or(0, |kind| self.waiters(&source(kind)))
    }

    /// How many wait for the key outside its line, for either kind of element.
    pub(crate) fn all_waiters(&self, key: &Key) -> usize {
        let of_kind = |is_sorted_set| self.waiters(&Source { key: key.clone(), is_sorted_set });
        if self.keys.load(Relaxed) == 0 { 0 } else { of_kind(false) + of_kind(true) }
    }

    pub(crate) fn waiters(&self, source: &Source) -> usize {
        self.unlisted_before(source, u64::MAX)
    }

    /// How many of the key's unlisted waiters began before that date.
    pub fn unlisted_before(&self, source: &Source, date_ms: u64) -> usize {
        if self.keys.load(Relaxed) == 0 {
            return 0;
        }
        let count = |ids: &BTreeMap<_, u64>| ids.values().filter(|&&ms| ms < date_ms).count();
        self.lock().waiters.get(source).map_or(0, count)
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
            let listed = [false, true].map(|kind| slot.header.line.count(kind));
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

/// Whether the program is a try that may have a key that is [kept](Awaited::keeps).
pub(crate) fn has_waited_for(program: &Program, key: &Key) -> bool {
    program.has_waited && blocking::rank_of_source(program, key).is_some()
}

/// How many of those in the key's line wait for the elements that it has.
pub(crate) fn listed_for(header: &Header) -> usize {
    let kind = lengths_of(&header.value).iter().position(|&length| length > 0);
    kind.map_or(0, |kind| header.line.count(kind == 1))
}

/// For a program that has found a key with this header and these edits, and has left it as `slot`.
/// A replay has no `awaited`, and knows of no `unlisted` waiters.
///
/// A write that would get ahead of the line goes by the date, so that a replay drops it.
pub(crate) fn overtaken(
    program: &Program,
    (found, found_edits): (&Header, &Fields),
    slot: &Slot,
    date: &Date,
    awaited: Option<(&Awaited, impl FnOnce(&Source) -> usize)>,
) -> Option<Overtaken> {
    if !slot.changed {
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
        after[kind] < reserved(program, found.line.count(kind == 1) + unlisted)
    };

    // A waiter that a write or a flush waits for must not wait behind that.
    if !found.line.is_empty() && !program.has_waited {
        awaited.as_ref().inspect(|(awaited, _)| awaited.note_line(slot));
        // A try that has a turn has heeded the line itself.
        if program.turn.is_none() && taken.is_some_and(|kind| leaves_too_few(kind, 0)) {
            date.go_by();
            return Some(whom);
        }
        if let Some(kind) = (0..2).find(|&kind| after[kind] > before[kind]) {
            let is_older = |hold: &Hold| hold.sent_ms < program.moment.now_ms;
            let (hold, is_urgent) =
                (found.line.hold().filter(is_older), listed(kind).any(|it| it.is_urgent));
            if hold.is_some() || is_urgent {
                date.go_by();
            }
            let flush = awaited.as_ref().and_then(|(it, _)| it.lock().flush).filter(is_older);
            if is_urgent || hold.iter().chain(&flush).any(|it| it.is_in_force(date.now_ms)) {
                return Some(Overtaken::Hold);
            }
        }
    }

    let (awaited, unlisted) = awaited.unzip();
    if let (Some(kind), Some(awaited), Some(unlisted)) = (taken, awaited, unlisted) {
        let source = Source { key: slot.key.clone(), is_sorted_set: kind == 1 };
        let is_ahead = match (program.has_waited, program.turn) {
            (false, _) => matches!(unlisted(&source), count @ 1.. if leaves_too_few(kind, count)),
            // Waiters move into the line one by one as the upgrade is finalized.
            (true, Some(turn)) => after[kind] < awaited.unlisted_before(&source, turn.since_ms),
            (true, None) => false,
        };
        if is_ahead {
            return Some(whom);
        }
    }
    // The first write of another type has waited already, and a put-back must not wait for itself.
    if program.has_loan || found.loan.is_some_and(|it| it.is_displaced) {
        return None;
    }
    let loan =
        slot.header.loan.filter(|it| slot.exists() && after[it.is_of_sorted_set as usize] == 0)?;
    let is_guarded = program.release >= Release::V0_7;
    if is_guarded {
        date.go_by();
    }
    let inquiries = &awaited?.inquiries;
    let doubts = || [inquiries.doubt(slot.key, &loan), inquiries.doubt_by_giveup(slot.key)];
    match if is_guarded { doubts() } else { [None; 2] } {
        [Some(Doubt::Lasting), _] | [_, Some(Doubt::Lasting)] => Some(Overtaken::LatePutBack),
        [Some(Doubt::Brief), _] => Some(Overtaken::PutBack),
        [None, Some(Doubt::Brief)] => Some(Overtaken::GiveUp),
        [None, None] => loan.is_fresh(date.now_ms).then_some(Overtaken::PutBack),
    }
}

/// Has younger pushes wait behind a write of that time. Returns whether that changes the key.
pub(crate) fn hold(slot: &mut Slot, sent_ms: u64, now_ms: u64) -> bool {
    let line = &slot.header.line;
    let held = line.with_hold(Some(Hold::renewed(line.hold(), sent_ms, now_ms)));
    let is_changed = held != *line;
    slot.set_line(held);
    is_changed
}

/// The effects that have younger pushes wait behind a write that must wait, on each of its keys.
pub fn hold_pushes(write: &Command, now_ms: u64, cells: &dyn Cells) -> Effects {
    let mut effects = Effects::new();
    for mut slot in write.keys.iter().map(|key| Slot::load(key, cells)) {
        if slot.header.holder.is_none() && hold(&mut slot, write.clock_ms(), now_ms) {
            slot.flush(&mut effects);
        }
    }
    effects
}

/// Ends the write's own hold, now that it runs. So it does one that has run out, if it has had to
/// go by the date anyway.
pub(crate) fn end_hold(write: &Program, slot: &mut Slot, date: &Date) {
    let ends = |hold: Hold| {
        hold.sent_ms == write.moment.now_ms || date.has_mattered() && !hold.is_in_force(date.now_ms)
    };
    if slot.header.line.hold().is_some_and(ends) {
        slot.set_line(slot.header.line.with_hold(None));
    }
}
