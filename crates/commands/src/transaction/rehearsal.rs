//! Finding out which cells of a large collection or list a request needs, so that only those travel
//! between shards.
//!
//! Nobody can name the nodes on a path through a tree without reading the tree, and learning them
//! one miss at a time would take a new attempt for each level. So the shard that has the key
//! *rehearses* the request's calls on it: it runs them, notes which cells they read, and throws
//! their changes away.
//!
//! The calls are those in the request's text, or else those that it made on its last attempt. They
//! are only a guess. A request that reads any cell which did not travel is not run, as with hashes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::carried::{FIELD_OVERHEAD, field_size};
use super::wanted::Wanted;
use crate::date::Date;
use crate::keyspace::collection::Collection;
use crate::keyspace::list::List;
use crate::keyspace::stream::Stream;
use crate::keyspace::{Fields, Slot, Value, layout};
use crate::lua::Interpreter;
use crate::meter::{Meter, cost};
use crate::ops::streams::reading::Read;
use crate::ops::{Pop, Scope, destinations};
use crate::program::{Args, Call, Program};
use crate::table::{COMMANDS, Verb};
use crate::wire::{Put, Reader};
use crate::{Cells, Key, Moment, Reply, limits};

/// This many members of each input of a union, an intersection or a difference travel before
/// anybody asks.
pub const LISTED_UNASKED: usize = 1_000;
/// How far a rank may move between two attempts. The members within it take about 40 kB.
const RANK_MARGIN: usize = 1_000;
/// Marks the call that lists those members.
const MARGIN_SEED: u64 = u64::MAX;
/// Hardly any member takes less room on its way, with its share of the trees.
const LEAST_MEMBER_BYTES: usize = FIELD_OVERHEAD + 16;

/// Reading all of a collection takes less than this, unless its members are long.
const STEPS_PER_MEMBER: usize = 500;

/// The calls that one request makes on one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rehearsal {
    pub(super) key: Key,
    /// A hash of the request, by which a better guess replaces a worse one.
    pub(super) request: u64,
    /// For each call: its seed, its verb, and its arguments after the key. A call on a stream has
    /// its time in place of a seed, and all its arguments. A COPY reads all of a stream.
    calls: Bytes,
}

/// Calls as they are being noted.
#[derive(Default)]
pub struct Calls {
    encoded: RefCell<Vec<u8>>,
    has_margin: Cell<bool>,
}

impl Calls {
    /// Once they are as long as a request may be, the rest are left out.
    pub fn note(&self, verb: Verb, args: &[&[u8]], seed: u64) {
        let mut out = self.encoded.borrow_mut();
        if out.len() + args.iter().map(|arg| 4 + arg.len()).sum::<usize>() < limits::REQUEST_BYTES {
            out.put_number(seed);
            out.push(verb as u8);
            out.put_number(args.len() as u64);
            args.iter().for_each(|arg| out.put_bytes(arg));
        }
    }

    /// Asks also for the members on both sides of these ranks of a sorted set, once in each
    /// request.
    ///
    /// A script that lists a player's neighbours first asks for the player's rank. On a busy
    /// leaderboard that is another by the next attempt, so the same call would bring the wrong
    /// members every time.
    pub fn note_margin(&self, ranks: &Range<usize>) {
        if !ranks.is_empty() && !self.has_margin.replace(true) {
            let [first, last] = [ranks.start.saturating_sub(RANK_MARGIN), ranks.end + RANK_MARGIN]
                .map(|rank| rank.to_string());
            self.note(Verb::ZRange, &[first.as_bytes(), last.as_bytes()], MARGIN_SEED);
        }
    }

    /// Those noted since the last time, as what `request` does to `key`.
    pub fn take(&self, key: &Key, request: u64) -> Option<Rehearsal> {
        let calls = Some(self.encoded.take()).filter(|calls| !calls.is_empty())?;
        Some(Rehearsal { key: key.clone(), request, calls: calls.into() })
    }

    pub fn clear(&self) {
        self.encoded.borrow_mut().clear();
        self.has_margin.set(false);
    }
}

impl Rehearsal {
    /// One that says only that a request builds the key. It goes by the request's position and not
    /// its hash, since equal requests may build different keys. No shard is ever given it.
    pub(super) fn of_built(key: Key, position: usize) -> Rehearsal {
        Rehearsal { key, request: position as u64, calls: Bytes::new() }
    }

    /// What can be told from the request's text.
    pub fn guess(program: &Program, request: &[u8]) -> Vec<Rehearsal> {
        let mut by_key: BTreeMap<&[u8], Calls> = BTreeMap::new();
        let mut note = |key, verb: Verb, args: &[&[u8]]| {
            let Moment { now_ms, seed } = program.moment;
            by_key.entry(key).or_default().note(
                verb,
                args,
                if verb.spec().is_for_streams() { now_ms } else { seed },
            );
        };
        let mut listed = BTreeSet::new();
        for call in &program.calls {
            let Call::Run(spec, args) = call else { continue };
            if spec.is_for_one_collection() {
                note(args[0], spec.verb, &args[1..]);
            } else if spec.reads_streams() {
                for (key, args) in Read::parse(spec.verb, args).iter().flat_map(Read::for_each_key)
                {
                    note(key, spec.verb, &args);
                }
            } else if spec.is_for_streams() {
                spec.key_indexes(args)
                    .into_iter()
                    .flatten()
                    .for_each(|at| note(args[at], spec.verb, args));
            } else if spec.verb == Verb::SMove {
                note(args[0], Verb::SRem, &args[2..]);
                note(args[1], Verb::SAdd, &args[2..]);
            } else if let Some(Ok(pop)) = Pop::parse(spec.verb, args) {
                pop.likely_calls().into_iter().for_each(|(key, verb, args)| note(key, verb, &args));
            } else if let Some(destinations) = destinations(spec.verb) {
                let (count, last) = (LISTED_UNASKED.to_string(), (LISTED_UNASKED - 1).to_string());
                let inputs = spec.key_indexes(args).into_iter().flatten().skip(destinations);
                // The calls are far longer than a key's name, which may be given again and again.
                for index in inputs.filter(|&index| listed.insert(args[index])) {
                    // One of the two is for the wrong type, and reads nothing.
                    note(args[index], Verb::SScan, &[b"0", b"COUNT", count.as_bytes()]);
                    note(args[index], Verb::ZRange, &[b"0", last.as_bytes()]);
                }
            }
        }
        let request = if by_key.is_empty() { 0 } else { hash(request) };
        by_key.into_iter().filter_map(|(key, calls)| calls.take(&Key::user(key), request)).collect()
    }

    /// Adds `more` to `all`, which stays in the order of the requests.
    pub fn merge(all: &mut Vec<Rehearsal>, more: &[Rehearsal]) {
        if more.is_empty() {
            return;
        }
        let replaced: BTreeSet<_> = more.iter().map(|new| (new.request, &new.key)).collect();
        all.retain(|old| !replaced.contains(&(old.request, &old.key)));
        all.extend_from_slice(more);
        all.truncate(limits::STEP_KEYS);
    }

    /// `None` if the calls are malformed. Their errors do not matter, unless they halt the meter.
    fn run(
        &self,
        slot: &mut Slot,
        is_narrow: bool,
        meter: &Meter,
        lua: &mut Interpreter,
    ) -> Option<()> {
        let (name, mut reader) = (slot.key.user_name()?, Reader(&self.calls));
        while !reader.0.is_empty() && meter.running().is_ok() {
            let (seed, spec) = (reader.number()?, COMMANDS.get(usize::from(reader.byte()?))?);
            if spec.verb == Verb::Copy {
                reader.number().filter(|&count| count == 0)?;
                _ = Stream::open(slot, meter).and_then(Stream::read_all);
                continue;
            }
            let (moment, key) = match spec.is_for_streams() {
                true => (Moment { now_ms: seed, seed: 0 }, None),
                false => (
                    Moment { now_ms: 0, seed },
                    Some(spec.is_for_one_collection().then_some(name)?),
                ),
            };
            let count = reader.number().filter(|&count| count <= limits::REQUEST_WORDS as u64)?;
            let args: Args = key
                .map(Some)
                .into_iter()
                .chain((0..count).map(|_| reader.bytes()))
                .collect::<Option<_>>()?;
            spec.accepts(args.len()).then_some(())?;
            if is_narrow && moment.seed == MARGIN_SEED {
                continue;
            }
            let before = meter.steps();
            _ = Scope::new(std::slice::from_mut(slot), meter, moment, &Date::new(0, None))
                .run(spec, &args);
            lua.note_command(meter.steps() - before, meter);
        }
        Some(())
    }
}

/// What tells requests apart, for [`Calls::take`].
pub fn hash(request: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(request)
}

/// Notes the fields that are read through it. Once they are too many bytes, the rest read as
/// absent.
struct Recorder<'a> {
    cells: &'a dyn Cells,
    /// The length of what comes before a field's name in its cell's. The header's name is shorter.
    prefix_length: usize,
    fields: RefCell<Fields>,
    /// `None` once it has run out.
    room: Cell<Option<usize>>,
}

impl Recorder<'_> {
    fn record(&self, field: &[u8], value: Option<Bytes>) {
        let size = field_size(field, value.as_deref().unwrap_or_default());
        if self.fields.borrow_mut().insert(Bytes::copy_from_slice(field), value).is_none() {
            self.room.set(self.room.get().and_then(|room| room.checked_sub(size)));
        }
    }
}

impl Cells for Recorder<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let Some(field) = cell.get(self.prefix_length..) else { return self.cells.get(cell) };
        self.room.get()?;
        let value = self.cells.get(cell);
        self.record(field, value.clone());
        value
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if self.room.get().is_some() {
            self.cells.scan(from, until, &mut |cell, value| {
                self.record(&cell[self.prefix_length..], Some(Bytes::copy_from_slice(value)));
                visit(cell, value) && self.room.get().is_some()
            });
        }
    }
}

/// Reads every cell of a collection or a list.
fn read_all(slot: &mut Slot, meter: &Meter) -> Result<(), Reply> {
    if let Value::Collection(summary) = slot.header.value {
        return Collection::open(slot, summary.kind, meter)?.read_all();
    }
    let list = List::open(slot, meter)?;
    list.visit(0..list.len(), &mut |_| true)
}

/// How large a collection may be to travel whole.
pub struct Room {
    /// If nothing is known of the calls.
    pub unasked_bytes: usize,
    /// Otherwise. It grows with each try that lacked something.
    pub missed_bytes: usize,
}

/// What one step reads of its shard's collections.
pub struct Rehearser<'r> {
    cells: &'r dyn Cells,
    by_key: BTreeMap<&'r Key, Vec<&'r Rehearsal>>,
    /// The margins have made the request too large.
    is_narrow: bool,
    lua: &'r mut Interpreter,
}

impl<'r> Rehearser<'r> {
    pub fn new(
        wanted: &'r Wanted,
        cells: &'r dyn Cells,
        lua: &'r mut Interpreter,
    ) -> Rehearser<'r> {
        let mut by_key: BTreeMap<_, Vec<_>> = BTreeMap::new();
        wanted
            .rehearsals
            .iter()
            .for_each(|rehearsal| by_key.entry(&rehearsal.key).or_default().push(rehearsal));
        Rehearser { cells, by_key, is_narrow: wanted.missed.is_narrow(), lua }
    }

    /// The fields of the slot's collection that are to travel, and whether there are no others.
    pub fn read<'n>(
        &mut self,
        slot: &Slot,
        named: impl Iterator<Item = &'n Bytes>,
        room: Room,
        meter: &Meter,
    ) -> Result<(Fields, bool), Reply> {
        let rehearsals = self.by_key.remove(slot.key).unwrap_or_default();
        let unasked_bytes = if rehearsals.is_empty() { room.unasked_bytes } else { 0 };
        let whole_bytes = room.missed_bytes.max(unasked_bytes);
        let prefix =
            layout::field_cell(&layout::header_cell(slot.key), slot.header.generation, b"");
        let recorder = |room| Recorder {
            cells: self.cells,
            prefix_length: prefix.len(),
            fields: RefCell::default(),
            room: Cell::new(Some(room)),
        };
        // A guess must leave the step's meter enough for what is known to be needed.
        let spare_steps = (limits::STEPS / 2).saturating_sub(meter.steps() + meter.store_steps());
        let affordable = spare_steps / STEPS_PER_MEMBER;
        // A stream never travels whole, since its header does not tell the size of its groups.
        let size = slot.header.value.stream().map_or(slot.header.value.members(), |_| usize::MAX);
        if size <= affordable.min(whole_bytes / LEAST_MEMBER_BYTES) {
            let (recorder, own) = (recorder(whole_bytes), Meter::default());
            let taken_steps = limits::STEPS - spare_steps;
            own.charge_store(taken_steps)?;
            let outcome = read_all(&mut Slot::load(slot.key, &recorder), &own);
            meter.charge_store(own.store_steps() - taken_steps)?;
            meter.charge(own.steps())?;
            if outcome.is_ok() && recorder.room.get().is_some() {
                return Ok((recorder.fields.take(), true));
            }
        }
        // What goes beyond this room is refused by the caller.
        let recorder = recorder(limits::TRANSACTION_BYTES);
        let mut scratch = Slot::load(slot.key, &recorder);
        rehearsals
            .into_iter()
            .for_each(|rehearsal| _ = rehearsal.run(&mut scratch, self.is_narrow, meter, self.lua));
        for field in named {
            let bytes = recorder.get(&[&prefix[..], field].concat()).map_or(0, |value| value.len());
            meter.charge_store(cost::LOOKUP + cost::reading(prefix.len() + field.len() + bytes))?;
        }
        meter.running().map(|()| (recorder.fields.take(), false))
    }
}
