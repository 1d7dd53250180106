//! Renames, copies, trims and combines values that are too large for one turn of a shard's thread.
//!
//! Such a command is refused, and [says](crate::Executor::wants_job) that a *job* could do it. The
//! job reads its inputs into memory, and then writes the result as a *staged* generation of the
//! target key, all in small steps. No command reads a staged generation, so until the end nothing
//! has happened. The command is then [run again](crate::Executor::finish_job), and only switches
//! the target's header over.
//!
//! A job is kept in memory alone, and may be dropped at any time. What it has staged is then
//! [garbage](crate::keyspace::garbage). Its owner must drop it if any of its command's keys
//! changes.

mod merging;
mod reading;
mod room;

use self::reading::{Items, Source};
use self::room::Turn;
pub use self::room::{ROOM, Room};
use crate::changes::{Kind, Note};
use crate::date::Date;
use crate::keyspace::collection::{Builder, Serials, Write};
use crate::keyspace::list::{self, Ids};
use crate::keyspace::{Census, Header, Slot, Value, collection, garbage, layout};
use crate::meter::Meter;
use crate::ops::Scope;
use crate::ops::large::{Built, Recipe};
use crate::panics::{self, Uncontained};
use crate::program::{Call, Program, malformed};
use crate::{Cells, Command, Effects, Key, Reply, limits};

/// A staged generation is this far beyond the key's others. Each deletion of the key may move its
/// generation on by one, and that must not reach what a dropped job has left for the sweep.
const GENERATION_GAP: u64 = 1 << 24;

/// What is left of one step's work, in cells of a few bytes. A whole step takes about 1 ms.
struct Budget(usize);

impl Budget {
    /// Says whether any is left.
    fn spend(&mut self, bytes: usize) -> bool {
        self.0 = self.0.saturating_sub(1 + bytes / 64);
        self.0 > 0
    }
}

/// The work of one command.
pub struct Job {
    command: Command,
    phase: Phase,
    /// The room that it has yet to enter.
    awaited: Option<&'static Room>,
    turn: Option<Turn>,
}

enum Phase {
    Planning,
    Reading(Box<(Source, Output)>),
    Staging(Box<Staging>),
    Done(Built),
}

/// What one step of a job asks to have logged.
#[derive(Default)]
pub struct Step {
    pub effects: Effects,
    /// The key whose header is among them, though its value is unchanged.
    pub rewritten: Option<Key>,
}

/// The value that a job is making.
struct Output {
    target: Key,
    kind: Kind,
    serials: Serials,
    items: Items,
    /// A stream is copied cell by cell, and keeps its summary.
    stream: Option<Value>,
}

struct Staging {
    output: Output,
    generation: u64,
    /// The number of items whose own cells are written.
    written: usize,
    /// For a set or a sorted set.
    builder: Option<Builder>,
}

impl Job {
    /// With a `room`, it waits while others fill that.
    pub(crate) fn new(command: &Command, room: Option<&'static Room>) -> Job {
        Job { command: command.clone(), phase: Phase::Planning, awaited: room, turn: None }
    }

    /// The keys that must not change.
    pub fn keys(&self) -> &[Key] {
        &self.command.keys
    }

    /// Whether it is time to [finish](crate::Executor::finish_job) it.
    pub fn is_done(&self) -> bool {
        self.built().is_some()
    }

    /// Whether it may have logged a part of its result.
    pub fn has_staged(&self) -> bool {
        matches!(self.phase, Phase::Staging(_) | Phase::Done(_))
    }

    pub(crate) fn built(&self) -> Option<&Built> {
        if let Phase::Done(built) = &self.phase { Some(built) } else { None }
    }

    /// Reads or writes about `size` small cells. `cells` must wait for the disk if it needs to.
    pub fn step(&mut self, size: usize, cells: &dyn Cells) -> Step {
        if let Some(room) = self.awaited {
            self.turn = room.enter();
            self.awaited = self.turn.is_none().then_some(room);
            return Step::default();
        }
        if let (Some(turn), Phase::Reading(reading)) = (&self.turn, &self.phase)
            && !turn.may_grow_from(reading.1.items.memory_bytes())
        {
            return Step::default();
        }
        let (phase, mut step) =
            (std::mem::replace(&mut self.phase, Phase::Planning), Step::default());
        let (cells, budget) = (&Uncontained(cells), &mut Budget(size));
        let next = panics::contain(|| match phase {
            Phase::Planning => plan(&self.command, cells),
            Phase::Reading(mut reading) => {
                let (source, output) = &mut *reading;
                if source.read(&mut output.items, budget, cells)? {
                    reading.1.begin_staging(cells, &mut step)
                } else {
                    Ok(Phase::Reading(reading))
                }
            }
            Phase::Staging(mut staging) => Ok(match staging.write(budget, &mut step.effects) {
                Some(value) => Phase::Done(Ok((staging.generation, value))),
                None => Phase::Staging(staging),
            }),
            done @ Phase::Done(_) => Ok(done),
        });
        self.phase = next.flatten().unwrap_or_else(|error| {
            step = Step::default();
            Phase::Done(Err(error))
        });
        if self.is_done() {
            self.turn = None;
        }
        step
    }
}

fn plan(command: &Command, cells: &dyn Cells) -> Result<Phase, Reply> {
    let program = Program::decode(&command.program).ok_or_else(malformed)?;
    let [Call::Run(spec, args)] = &program.calls[..] else { return Err(malformed()) };
    let (meter, date) = (Meter::default(), Date::new(0, None));
    let mut slots = Vec::from_iter(command.keys.iter().map(|key| Slot::load(key, cells)));
    let (target, recipe) =
        Scope::new(&mut slots, &meter, program.moment, &date).recipe(spec, args)?;
    let serials = match (&slots[target].header.value, &recipe) {
        (Value::Collection(old), Recipe::Without(..)) => {
            Serials::Kept { last_number: old.last_number }
        }
        (Value::Collection(_), _) => Serials::ByName,
        _ => Serials::Counted,
    };
    let (source, kind, items) = Source::open(recipe, &slots, &meter)?;
    let stream = if let Source::Stream(_, summary, _) = source {
        Some(Value::Stream(summary.into()))
    } else {
        None
    };
    let output = Output { target: slots[target].key.clone(), kind, serials, items, stream };
    Ok(Phase::Reading(Box::new((source, output))))
}

impl Output {
    /// For a hash, as its [`Census`] counts them.
    fn name_bytes(&self) -> usize {
        self.items.name_bytes + self.items.len() * (layout::header_cell(&self.target).len() + 1)
    }

    fn begin_staging(mut self, cells: &dyn Cells, step: &mut Step) -> Result<Phase, Reply> {
        let builder = |kind| Some(Builder::new(kind, self.items.len(), self.serials));
        let builder = match self.kind {
            Kind::Stream => None,
            _ if self.items.len() == 0 => return Ok(Phase::Done(Ok((0, Value::Absent)))),
            Kind::Set => builder(collection::Kind::Set),
            Kind::Sorted => builder(collection::Kind::Sorted),
            Kind::List => None,
            Kind::Hash => {
                let what = "the size of the hash's names in bytes";
                limits::check(what, self.name_bytes(), limits::HASH_NAME_BYTES)?;
                None
            }
        };
        let old = Slot::load(&self.target, cells).header;
        let least = old.generation.max(old.staged).saturating_add(GENERATION_GAP);
        let generation = self.kind.staged_from(least).expect("no key is replaced so often");
        step.effects = vec![
            Note::Unstaged.effect(),
            garbage::file(&self.target, &old, None, false, cells),
            (layout::header_cell(&self.target), Header { staged: generation, ..old }.encode()),
            Note::End.effect(),
        ];
        step.rewritten = Some(self.target.clone());
        self.items.freeze();
        Ok(Phase::Staging(Box::new(Staging { output: self, generation, written: 0, builder })))
    }
}

impl Staging {
    /// Writes some more cells. It gives the value once it has written all.
    fn write(&mut self, budget: &mut Budget, effects: &mut Effects) -> Option<Value> {
        let header = layout::header_cell(&self.output.target);
        let (prefix, mut value) = (layout::field_cell(&header, self.generation, b""), None);
        effects.push(Note::Staged(self.output.kind).effect());
        while value.is_none() && budget.0 > 0 {
            let mut bytes = 0;
            value = self.write_next(&mut |field, value| {
                bytes += prefix.len() + field.len() + value.len();
                effects.push(([&prefix, field].concat(), Some(value)));
            });
            budget.spend(bytes);
        }
        effects.push(Note::End.effect());
        value
    }

    fn write_next(&mut self, write: Write) -> Option<Value> {
        let (Output { items, kind, .. }, at) = (&self.output, self.written);
        if at == items.len() {
            return match &mut self.builder {
                Some(builder) => builder.grow(|at| items.name(at), write).map(Value::Collection),
                None if *kind == Kind::Stream => self.output.stream.clone(),
                None if *kind == Kind::List => Some(Value::List(Ids::from_zero(at))),
                None => {
                    let census = Census::Exact { fields: at, name_bytes: self.output.name_bytes() };
                    Some(Value::Hash(census).uncounted_if_small())
                }
            };
        }
        match &mut self.builder {
            Some(builder) => builder.add(&items.name(at), items.records[at], write),
            None if *kind == Kind::List => write(&list::field_of(at as i64), items.value(at)),
            None => write(&items.name(at), items.value(at)),
        }
        self.written += 1;
        None
    }
}
