//! One request of a batch, run on copies of its keys, which count only if it lacked nothing.
//!
//! If it lacked something, it may be run again to learn better what the next try should bring.

use bytes::Bytes;

use super::stand_in::StandIn;
use super::{Wanted, rehearsal};
use crate::awaited::AwaitedSlot;
use crate::date::Date;
use crate::keyspace::Slot;
use crate::lua::Interpreter;
use crate::meter::Meter;
use crate::ops::Scope;
use crate::program::{Call, Program};
use crate::{Key, limits, request};

/// Both of the numbers that TIME answers are others this much later.
const LATER_MS: u64 = 1_001;
/// A [steady time](steady_ms) is less than this ahead of the date.
const COARSEST_MS: u64 = 1_024;

/// A time that is likely to be the same in the next try, and no less than `floor_ms`.
///
/// That is the request's own, unless it has been overtaken on one of its keys, or its clock is
/// ahead. Either may go on from try to try, so the time is then rounded up, and more coarsely the
/// further off it is. Each step is a multiple of the finer ones, so that requests which round up
/// one another's times cannot run ever further ahead.
fn steady_ms(sent_ms: u64, floor_ms: u64, date_ms: u64) -> u64 {
    let least_ms = sent_ms.min(date_ms).max(floor_ms);
    let step_ms = least_ms.abs_diff(sent_ms).saturating_mul(4).min(COARSEST_MS).next_power_of_two();
    least_ms.checked_next_multiple_of(step_ms).unwrap_or(least_ms)
}

pub struct Trial<'t, 'a, 'p> {
    program: &'t Program<'p>,
    originals: &'t [&'t Slot<'a>],
    stand_ins: &'t [&'t StandIn<'t>],
    date: &'t Date<'t>,
    lua: &'t mut Interpreter,
    /// For [`Scope::awaited`].
    pub awaited: Vec<AwaitedSlot>,
    fixed_time_ms: Option<u64>,
    /// What TIME answered in the last run.
    told_ms: Option<u64>,
    /// Whether TTL, PTTL or a time to live went by the date in it.
    has_caught_up: bool,
    /// A key that a script has built, and that the request does not name.
    pub unnamed_key: Option<Key>,
    /// It is one command that is too large for a turn, and a [job](crate::job) could do it.
    pub wants_job: bool,
    /// What all its runs have taken, and have written and answered.
    pub steps: usize,
    pub bytes: usize,
}

impl<'t, 'a, 'p> Trial<'t, 'a, 'p> {
    pub fn new(
        program: &'t Program<'p>,
        originals: &'t [&'t Slot<'a>],
        stand_ins: &'t [&'t StandIn<'t>],
        date: &'t Date<'t>,
        lua: &'t mut Interpreter,
    ) -> Self {
        let (fixed_time_ms, told_ms, steps, bytes) = (None, None, 0, 0);
        Trial {
            program,
            originals,
            stand_ins,
            date,
            lua,
            awaited: Vec::new(),
            fixed_time_ms,
            told_ms,
            has_caught_up: false,
            unnamed_key: None,
            wants_job: false,
            steps,
            bytes,
        }
    }

    /// Gives the reply and the changed keys, and adds what it lacked to `missing`. `encoded` is the
    /// program.
    pub fn run(&mut self, encoded: &[u8], missing: &mut Option<Wanted>) -> (Bytes, Vec<Slot<'a>>) {
        let mut outcome = self.run_once();
        let told_ms = self.told_ms;
        if let Some(time_ms) = told_ms.or(self.has_caught_up.then_some(self.date.now_ms))
            && self.needs_move_with_time(time_ms)
        {
            // The date is another in each try, so it would never have what it needs.
            let floor_ms = self.date.floor_ms(self.originals.iter().map(|it| it.told_elsewhere()));
            let sent_ms = self.date.steady_start_ms(self.program.moment.now_ms);
            let steady_ms = steady_ms(sent_ms, floor_ms, self.date.now_ms);
            outcome = self.run_again_at(steady_ms);
            // A key's deadline has moved that time on, and TIME must not lag behind it.
            if let Some(later_ms) = self.fixed_time_ms.filter(|&it| it > steady_ms)
                && self.told_ms.is_some()
            {
                outcome = self.run_again_at(later_ms);
            }
        }
        if self.unnamed_key.is_some() {
            self.stand_ins.iter().copied().for_each(StandIn::forget_misses);
            return outcome;
        }
        // By the steady time it may have taken another way, and asked only then.
        if told_ms.or(self.told_ms).is_some()
            && self.originals.iter().any(|it| it.told_elsewhere_ms.is_none())
        {
            missing.get_or_insert_default().add_times();
        }
        self.stand_ins.iter().for_each(|stand_in| stand_in.report(missing));
        if let (None, Some(told_ms)) = (&missing, self.told_ms) {
            self.date.keep(self.originals.iter().map(|slot| slot.key), told_ms);
        }
        if let Some(missing) = missing {
            let request = rehearsal::hash(encoded);
            self.stand_ins.iter().for_each(|stand_in| stand_in.report_calls(request, missing));
            self.foresee(missing);
        }
        outcome
    }

    /// Whether the last run lacked something, and would lack something else a moment later, as one
    /// does that names a field after the time.
    fn needs_move_with_time(&mut self, told_ms: u64) -> bool {
        let stand_ins = self.stand_ins;
        let misses = || Vec::from_iter(stand_ins.iter().copied().map(StandIn::misses));
        let first = misses();
        first.iter().any(Option::is_some) && {
            stand_ins.iter().copied().for_each(StandIn::forget_misses);
            self.run_by(&Date::new(told_ms.saturating_add(LATER_MS), None));
            misses() != first
        }
    }

    /// Only a script chooses its fields by what it has found.
    fn foresee(&mut self, missing: &mut Wanted) {
        let is_script = |call: &Call| matches!(call, Call::Run(spec, _) if spec.is_script());
        if missing.missed.count() > 0
            && self.program.calls.iter().any(is_script)
            && self.stand_ins.iter().filter(|stand_in| stand_in.begin_foreseeing()).count() > 0
        {
            self.run_once();
            self.stand_ins.iter().for_each(|stand_in| stand_in.end_foreseeing(missing));
        }
    }

    fn run_again_at(&mut self, time_ms: u64) -> (Bytes, Vec<Slot<'a>>) {
        self.stand_ins.iter().copied().for_each(StandIn::forget_misses);
        self.fixed_time_ms = Some(time_ms);
        self.run_once()
    }

    pub fn run_once(&mut self) -> (Bytes, Vec<Slot<'a>>) {
        self.run_by(self.date)
    }

    fn run_by(&mut self, date: &Date) -> (Bytes, Vec<Slot<'a>>) {
        let originals = || Vec::from_iter(self.originals.iter().copied().cloned());
        let (mut copies, meter) = (originals(), Meter::default());
        // Its keys count against it as they would on one shard. If they are too much, it is halted.
        _ = meter.charge_store(copies.iter().map(Slot::load_steps).sum());
        let mut scope = Scope::new(&mut copies, &meter, self.program.moment, date);
        scope.awaited = self.awaited.clone();
        scope.fixed_time_ms = self.fixed_time_ms;
        if self.fixed_time_ms.is_some() {
            scope.moment.now_ms = date.steady_start_ms(scope.moment.now_ms);
        }
        self.stand_ins.iter().copied().for_each(StandIn::forget_calls);
        let undo = |copies: &mut [_]| copies.clone_from_slice(&originals());
        let reply = request::run(self.program, &mut scope, self.lua, undo);
        self.unnamed_key = self.unnamed_key.take().or(scope.unnamed.take());
        self.wants_job = scope.deferral.was_too_large && scope.is_one_command;
        (self.told_ms, self.fixed_time_ms) = (scope.told_ms, scope.fixed_time_ms);
        self.has_caught_up = scope.has_caught_up || scope.has_put_off_a_span();
        self.steps += meter.steps().min(limits::STEPS) + meter.store_steps();
        self.bytes += meter.written_bytes() + reply.len();
        (reply, copies)
    }
}
