//! Runs commands and expires keys.

use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keyspace::{Slot, Value, expiry};
use crate::lua::{Allowance, Interpreter};
use crate::meter::Meter;
use crate::ops::Scope;
use crate::pace::{Pace, Stopwatch};
use crate::program::{Program, kind, malformed};
use crate::wire::{Put, Reader};
use crate::{Cell, Cells, Command, Effects, Key, Reply, Scan, limits, request, sha1_hex, transaction};

/// Names a request. WATCH marks keys with these, because a log index would differ on replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub client: u64,
    pub born_ms: u64,
    pub seq: u64,
}

#[derive(Debug)]
pub enum Outcome {
    /// It ran, perhaps to an error. `reply` is an encoded `Reply`.
    Done { reply: Bytes, effects: Effects },
    /// This key is past its time. Log [`Executor::expire`] for it and run the command again.
    Overdue(Key),
    /// A transaction holds this key. Run the command again once the key has been written.
    Locked(Key),
}

/// Why [`Executor::execute_briefly`] has no outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Postponed {
    /// A script takes more than [`limits::BRIEF_STEPS`], or is slow.
    Long,
    /// Scripts have had their share of this thread for the moment.
    Busy,
}

/// One step of the background search for overdue keys.
#[derive(Debug, Default)]
pub struct Sweep {
    pub expired: Vec<Key>,
    pub effects: Effects,
    /// Where the next step should start, so that it need not walk over tombstones.
    pub resume_from: Cell,
    /// True if the step stopped at its limit.
    pub more: bool,
}

/// Owns the script interpreter. One serves any number of shards on its thread.
#[derive(Default)]
pub struct Executor {
    lua: Interpreter,
}

impl Outcome {
    pub(crate) fn answer(reply: &Reply) -> Outcome {
        Outcome::Done { reply: reply.encode(), effects: Effects::new() }
    }
}

impl Executor {
    /// One for a thread that has other work too. It times its scripts, which the default one never does.
    pub fn paced() -> Executor {
        let mut executor = Executor::default();
        executor.lua.pace = Some(Pace::new());
        executor
    }

    pub fn has_time_for_brief(&self) -> bool {
        self.lua.pace.as_ref().is_none_or(Pace::allows_brief)
    }

    pub fn has_time_for_long(&self) -> bool {
        self.lua.pace.as_ref().is_none_or(Pace::allows_long)
    }

    /// As [`Executor::execute`], but any outcome that it gives is one that a replay will give too.
    pub fn execute_briefly(
        &mut self,
        command: &Command,
        writer: Version,
        leader_now_ms: u64,
        cells: &dyn Cells,
    ) -> Result<Outcome, Postponed> {
        self.lua.allowance = Allowance::BriefIfTime;
        let outcome = self.run(command, writer, leader_now_ms, cells);
        match self.lua.allowance {
            Allowance::Exceeded(why) => Err(why),
            _ => Ok(outcome),
        }
    }

    /// As [`Executor::execute_briefly`], but it starts however busy the thread is. None if a script is long.
    pub fn replay(
        &mut self,
        command: &Command,
        writer: Version,
        leader_now_ms: u64,
        cells: &dyn Cells,
    ) -> Option<Outcome> {
        self.lua.allowance = Allowance::Brief(None);
        let outcome = self.run(command, writer, leader_now_ms, cells);
        matches!(self.lua.allowance, Allowance::Brief(_)).then_some(outcome)
    }

    /// Runs `command` as `writer`, however long its scripts. Keys count as overdue by `leader_now_ms`.
    pub fn execute(
        &mut self,
        command: &Command,
        writer: Version,
        leader_now_ms: u64,
        cells: &dyn Cells,
    ) -> Outcome {
        let began = self.lua.pace.is_some().then(Instant::now);
        self.lua.allowance = Allowance::Long(began.map(|_| Stopwatch::start(limits::SCRIPT_MS)));
        let outcome = self.run(command, writer, leader_now_ms, cells);
        self.lua.pace.iter_mut().zip(began).for_each(|(pace, began)| pace.note_long(began));
        outcome
    }

    fn run(&mut self, command: &Command, writer: Version, leader_now_ms: u64, cells: &dyn Cells) -> Outcome {
        match self.dispatch(command, writer, leader_now_ms, cells) {
            Some(Outcome::Done { effects, .. }) if command.read_only && !effects.is_empty() => {
                Outcome::answer(&malformed())
            }
            Some(outcome) => outcome,
            None => Outcome::answer(&malformed()),
        }
    }

    /// The effects that remove an overdue key.
    pub fn expire(&self, key: &Key, cells: &dyn Cells) -> Effects {
        expiry::expire(key, cells)
    }

    /// Looks at up to `limit` entries of the expiry index from `from` on (empty: from the start).
    pub fn sweep(&self, now_ms: u64, from: &[u8], limit: usize, cells: &dyn Cells) -> Sweep {
        expiry::sweep(now_ms, from, limit, cells)
    }

    /// `None` if the command is malformed.
    fn dispatch(
        &mut self,
        command: &Command,
        writer: Version,
        now_ms: u64,
        cells: &dyn Cells,
    ) -> Option<Outcome> {
        let (&kind, body) = command.program.split_first().filter(|_| are_well_formed(&command.keys))?;
        if kind == kind::SCAN {
            return Some(Outcome::answer(&postcard::from_bytes::<Scan>(body).ok()?.step(cells)));
        }

        if kind == kind::STEP {
            return transaction::execute(body, &command.keys, cells, now_ms, &mut self.lua);
        }

        let meter = Meter::default();
        let mut slots = load(&command.keys, cells, &meter);
        if let Some(slot) = slots.iter().find(|slot| slot.header.holder.is_some()) {
            return Some(Outcome::Locked(slot.key.clone()));
        }
        if let Some(slot) = slots.iter().find(|slot| slot.header.is_overdue(now_ms)) {
            return Some(Outcome::Overdue(slot.key.clone()));
        }

        let reply = match (kind, &mut slots[..]) {
            (kind::SINGLE | kind::BLOCK, slots) => {
                let program = Program::decode(&command.program)?;
                let mut scope = Scope { slots, meter: &meter, moment: program.moment };
                request::run(&program, &mut scope, &mut self.lua, now_ms, |slots| {
                    slots.iter_mut().for_each(Slot::reset)
                })
            }
            (kind::WATCH, [slot]) => watch(slot, writer, Reader(body).number()?.max(now_ms)).encode(),
            (kind::FETCH, [slot]) => Reply::from(slot.string().ok()?).encode(),
            (kind::STORE, [slot]) => self.store_script(slot, body, None, &meter).encode(),
            (kind::KEEP, [slot]) => {
                let mut body = Reader(body);
                let until_ms = body.number()?.saturating_add(limits::EVAL_SCRIPT_MS);
                let is_for_good = slot.exists() && slot.expire_at_ms().is_none();
                let until_ms = slot.expire_at_ms().max(Some(until_ms)).filter(|_| !is_for_good);
                self.store_script(slot, body.0, until_ms, &meter).encode()
            }
            (kind::RESTORE, [_]) => {
                return crate::restore::run(slots.pop()?, Reader(body), &mut self.lua.allowance);
            }
            (kind::SWAP, [slot]) => swap(slot, Reader(body))?.encode(),
            _ => return None,
        };
        let mut effects = Effects::new();
        slots.into_iter().for_each(|slot| slot.flush(&mut effects));
        Some(Outcome::Done { reply, effects })
    }

    fn store_script(
        &mut self,
        slot: &mut Slot,
        source: &[u8],
        until_ms: Option<u64>,
        meter: &Meter,
    ) -> Reply {
        let checked = self.lua.check(source, meter);
        let stored = checked.and_then(|()| slot.set_string(Bytes::copy_from_slice(source), meter));
        let stored = stored.and_then(|()| slot.set_expiry(until_ms, meter));
        stored.map_or_else(|error| error, |()| Reply::bulk(sha1_hex(source)))
    }
}

fn are_well_formed(keys: &[Key]) -> bool {
    // A hidden key holds a tag and a name.
    keys.is_sorted_by(|left, right| left < right)
        && keys.iter().all(|key| key.as_bytes().len() <= 2 * limits::KEY_BYTES)
}

/// Reads each key's header. If they are too big together, it halts `meter` and leaves out the first
/// keys. Hidden keys sort last, so a ONCE token is always there to answer a repeat.
pub(crate) fn load<'a>(keys: &'a [Key], cells: &'a dyn Cells, meter: &Meter) -> Vec<Slot<'a>> {
    let mut slots = Vec::with_capacity(keys.len());
    let mut bytes = 0;
    for key in keys.iter().rev() {
        let slot = Slot::load(key, cells);
        bytes += slot.header.value.string_bytes();
        slots.push(slot);
        if meter.check("the size in bytes of the values named", bytes, limits::READ_BYTES).is_err() {
            break;
        }
    }
    slots.reverse();
    slots
}

fn watch(slot: &mut Slot, writer: Version, now_ms: u64) -> Reply {
    if !slot.exists() {
        slot.header.expire_at_ms = Some(now_ms.saturating_add(limits::WATCH_ABSENT_MS));
    }
    let mark = slot.header.mark.get_or_insert_with(|| {
        let mut mark = Vec::new();
        [writer.client, writer.born_ms, writer.seq].into_iter().for_each(|part| mark.put_number(part));
        mark.into()
    });
    Reply::Bulk(mark.clone())
}

fn swap(slot: &mut Slot, mut body: Reader) -> Option<Reply> {
    let expected = (body.byte()? == 1).then_some(body.bytes()?);
    let found = slot.string().ok()?;
    if found.as_deref() != expected {
        return Some(found.into());
    }
    slot.header.value = Value::String(Bytes::copy_from_slice(body.0));
    Some(Reply::OK)
}
