//! A locked key on its way to the deciding shard, and its changes on their way back.
//!
//! Nobody knows which fields a script will read, and an inventory can be too large to send whole.
//! So a large hash travels with only the fields that the request's arguments name. If that turns
//! out to be too few, the request does not run, and is tried again with [what it
//! lacked](super::missed). For a request such as DEL, which looks at no value, nothing travels but
//! the headers. Sets and sorted sets have a [way of their own](super::rehearsal).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::missed::{Foresight, Missed};
use super::rehearsal::{Calls, Rehearsal, Rehearser, Room};
use crate::date::Date;
use crate::key::Space;
use crate::keyspace::string::STRING_FIELD;
use crate::keyspace::{Fields, Header, Slot, Value, layout};
use crate::meter::Meter;
use crate::program::{Call, Program};
use crate::table::Verb;
use crate::{Cells, Command, Key, Reply, limits, token};

/// A hash this small travels whole even if nobody asked, until a step has read the second amount.
const SMALL_HASH_BYTES: usize = 12 << 10;
const UNASKED_BYTES: usize = 64 << 10;
/// Arguments are guessed to be field names only if there are few and they are short.
const GUESSES: usize = 64;
const GUESS_BYTES: usize = 128;
/// A field is charged this many bytes more, for the work of decoding it.
pub const FIELD_OVERHEAD: usize = 32;
/// A member's field has a byte before its name.
const LONGEST_FIELD_BYTES: usize = 1 + limits::MEMBER_BYTES;
const _: () = assert!(limits::FIELD_BYTES <= LONGEST_FIELD_BYTES);

/// What to read of the keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    #[serde(deserialize_with = "crate::bounded::list")]
    fields: BTreeSet<Bytes>,
    #[serde(deserialize_with = "crate::bounded::list")]
    whole: BTreeSet<Key>,
    parts: Parts,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub(super) rehearsals: Vec<Rehearsal>,
    pub(super) missed: Missed,
}

/// What travels of each key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Parts {
    #[default]
    Values,
    /// No call is expected to look at a value, so only the keys' types and deadlines travel.
    Headers,
    /// With the times that were told on the keys.
    ValuesAndTimes,
}

impl Parts {
    fn add(&mut self, more: Parts) {
        if *self == Parts::Headers || more == Parts::ValuesAndTimes {
            *self = more;
        }
    }
}

impl Wanted {
    pub fn guess(request: &Command) -> Wanted {
        let mut wanted = Wanted { parts: Parts::Headers, ..Wanted::default() };
        let Some(program) = Program::decode(&request.program) else { return wanted };
        wanted.rehearsals = Rehearsal::guess(&program, &request.program);
        for call in &program.calls {
            let Call::Run(spec, args) = call else { continue };
            if ignores_values(spec.verb) {
                continue;
            }
            wanted.parts.add(Parts::Values);
            if spec.verb == Verb::Time || spec.is_script() && calls_time(args[0]) {
                wanted.add_times();
            }
            if spec.is_for_one_collection() {
                continue;
            }
            let after_keys = spec
                .key_indexes(args)
                .ok()
                .and_then(Iterator::last)
                .map_or(args.len(), |last| last + 1);
            let names = args[after_keys..].iter().filter(|arg| arg.len() <= GUESS_BYTES);
            wanted.fields.extend(
                names.take(GUESSES - wanted.fields.len()).map(|name| Bytes::copy_from_slice(name)),
            );
        }
        wanted
    }

    /// Also guesses the names that are spelled out in a script's calls. It is for reads without
    /// locks, which fall back on locks if they ask for too much.
    pub fn guess_freely(request: &Command) -> Wanted {
        let mut wanted = Wanted::guess(request);
        for call in Program::decode(&request.program).iter().flat_map(|program| &program.calls) {
            if let Call::Run(spec, args) = call
                && spec.verb == Verb::EvalRo
            {
                let names = quoted_arguments(args[0]).take(GUESSES);
                wanted.fields.extend(names.map(Bytes::copy_from_slice));
            }
        }
        wanted
    }

    /// What a step on these keys needs of it. The rest may be as long as the request, and would be
    /// copied to every shard.
    pub fn of_keys(&self, keys: &[Key]) -> Wanted {
        if self.rehearsals.is_empty() && self.whole.is_empty() && self.missed.count() == 0 {
            return self.clone();
        }
        let keys = BTreeSet::from_iter(keys);
        let rehearsals = self.rehearsals.iter().filter(|it| keys.contains(&it.key));
        Wanted {
            fields: self.fields.clone(),
            whole: self.whole.iter().filter(|key| keys.contains(key)).cloned().collect(),
            parts: self.parts,
            rehearsals: rehearsals.cloned().collect(),
            missed: self.missed.of_keys(&keys),
        }
    }

    /// Whether the request asks the time. It then needs locks even if it only reads: they keep
    /// others from being told a later time meanwhile, and their releases bring its own back.
    pub fn has_times(&self) -> bool {
        self.parts == Parts::ValuesAndTimes
    }

    pub(super) fn add_times(&mut self) {
        self.parts.add(Parts::ValuesAndTimes);
    }

    /// Guesses that the request asks the time, if another of its batch was `missing` that.
    /// Otherwise a crowd of like scripts would find out one in each try.
    pub fn share_times(&mut self, missing: &Wanted) {
        // One that needs only headers is no script, and its values may be too large to travel.
        if missing.has_times() && self.parts != Parts::Headers {
            self.add_times();
        }
    }

    /// Says whether that added anything. Rehearsals do not count: one that was lacking comes with
    /// missed fields.
    pub fn add(&mut self, more: &Wanted) -> bool {
        let extent = |it: &Wanted| (it.fields.len(), it.whole.len(), it.missed.count(), it.parts);
        let before = extent(self);
        self.parts.add(more.parts);
        // Those that come with missed names were foreseen, and may be what made it too large.
        if !self.missed.is_narrow() || more.missed.count() == 0 {
            self.fields.extend(more.fields.iter().cloned());
        }
        self.whole.extend(more.whole.iter().cloned());
        Rehearsal::merge(&mut self.rehearsals, &more.rehearsals);
        self.missed.add(&more.missed);
        self.trim();
        extent(self) != before
    }

    /// Leaves out the fields and the whole keys that travel only as a guess. Says whether there
    /// may have been any.
    pub fn narrow(&mut self) -> bool {
        let is_less = self.missed.narrow();
        if is_less {
            self.fields.clear();
        }
        is_less
    }

    /// A key that is best not carried at all. The request should be decided in its shard.
    pub fn stubborn_key(&self) -> Option<&Key> {
        self.missed.stubborn_key()
    }

    /// Keeps the names of missed fields within what a step may hold.
    pub(super) fn trim(&mut self) {
        self.missed.trim(&mut self.whole);
    }
}

/// The short quoted strings that follow a comma, which leaves out the commands' own names.
fn quoted_arguments(script: &[u8]) -> impl Iterator<Item = &[u8]> {
    script.split(|&byte| byte == b',').skip(1).filter_map(|argument| {
        let (quote, rest) = argument.trim_ascii_start().split_first()?;
        let length = rest.iter().take(GUESS_BYTES).position(|byte| byte == quote)?;
        b"'\"".contains(quote).then_some(&rest[..length])
    })
}

/// Only a guess: a script that spells it otherwise finds the times missing, and is tried again.
fn calls_time(script: &[u8]) -> bool {
    let is_call = |text: &[u8]| text[0] == b'(' && text[7] == b')' && b"'\"".contains(&text[1]);
    script.windows(8).any(|text| is_call(text) && text[2..6].eq_ignore_ascii_case(b"time"))
}

/// Only a guess: a call that does look at a value finds it missing, and is tried again.
fn ignores_values(verb: Verb) -> bool {
    use Verb::*;
    matches!(
        verb,
        Del | Unlink
            | Exists
            | Touch
            | Type
            | MSet
            | MSetNx
            | Ttl
            | PTtl
            | Expire
            | PExpire
            | ExpireAt
            | PExpireAt
            | ExpireTime
            | PExpireTime
            | Persist
    )
}

#[derive(Clone, Debug, PartialEq)]
pub struct Carried {
    pub(super) key: Key,
    pub(super) header: Option<Bytes>,
    pub(super) fields: Fields,
    /// There are no other fields.
    pub(super) whole: bool,
    /// The least that TIME may answer on the key, if that was wanted.
    pub(super) told_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub key: Key,
    /// The new header, and the fields to set or delete. `None` if the key was only read.
    pub(super) update: Option<(Option<Bytes>, Fields)>,
    /// What TIME has answered a request on the key.
    pub(super) told_ms: Option<u64>,
}

impl Change {
    pub(super) fn of(slot: Slot, date: &Date) -> Change {
        Change {
            key: slot.key.clone(),
            told_ms: date.told_ms(slot.key),
            update: slot.changed.then(|| (slot.header.encode(), slot.edits)),
        }
    }

    pub(super) fn size(&self) -> usize {
        let Some((header, edits)) = &self.update else { return self.key.as_bytes().len() };
        self.key.as_bytes().len() + header.as_ref().map_or(0, Bytes::len) + fields_size(edits)
    }

    /// Whether a decision could have made them. A writer may put any value in a user's key, but not
    /// a header or a size that the rest of the node does not expect.
    pub(super) fn are_possible(changes: &[Change]) -> bool {
        // The name of each field's cell repeats its key.
        let name_bytes = changes.iter().map(|Change { key, update, .. }| {
            update.as_ref().map_or(0, |(_, edits)| edits.len() * key.as_bytes().len())
        });
        name_bytes.sum::<usize>() <= 3 * limits::EFFECT_BYTES
            && changes.iter().all(Change::is_possible)
    }

    fn is_possible(&self) -> bool {
        let Some((header, edits)) = &self.update else { return self.key.is_lockable() };
        let Some(header) = header.as_ref().map_or(Some(Header::default()), Header::decode) else {
            return false;
        };
        let is_possible_edit = |(field, value): (&Bytes, &Option<Bytes>)| {
            field.len() <= LONGEST_FIELD_BYTES
                && value.as_ref().is_none_or(|value| {
                    header.value.has_cells() && value.len() <= limits::VALUE_BYTES
                })
        };
        match self.key.space() {
            // Any change takes a watch mark off, with its timer.
            Some(Space::User) => {
                (header.mark.is_none() && header.timer.is_none())
                    && header.has_possible_expiry()
                    && header.value.is_within_limits()
                    && edits.iter().all(is_possible_edit)
            }
            Some(Space::Token) => edits.is_empty() && token::is_newly_kept(&header),
            _ => false,
        }
    }

    /// The same key, with nothing to write.
    pub fn without_update(self) -> Change {
        Change { update: None, ..self }
    }
}

impl Carried {
    /// `read_bytes` is how much the step has read before this key.
    pub(super) fn read(
        slot: &Slot,
        wanted: &Wanted,
        rehearser: &mut Rehearser,
        read_bytes: usize,
        meter: &Meter,
    ) -> Result<Carried, Reply> {
        let mut header = Header { holder: None, claimant: None, ..slot.header.clone() };
        let (mut fields, mut whole) = (Fields::new(), true);
        let carry = |header: Header, fields, whole| {
            Ok(Carried {
                key: slot.key.clone(),
                header: header.encode(),
                fields,
                whole,
                told_ms: None,
            })
        };
        if wanted.parts == Parts::Headers && slot.exists() && slot.key.user_name().is_some() {
            if let Ok(length) = slot.string_length() {
                header.value = Value::LongString { length };
            }
            return carry(header, fields, false);
        }
        if header.value.is_long_string() {
            fields.insert(Bytes::from_static(STRING_FIELD), slot.string(meter)?);
        }
        let unasked_bytes = UNASKED_BYTES.saturating_sub(read_bytes).min(SMALL_HASH_BYTES);
        let missed_bytes = wanted.missed.room_bytes(slot.key).saturating_sub(read_bytes);
        if let Value::Collection(summary) = header.value {
            let named = wanted.fields.iter().chain(wanted.missed.names(slot.key));
            let room = Room { unasked_bytes, missed_bytes };
            let (fields, whole) = rehearser.read(slot, summary, named, room, meter)?;
            return carry(header, fields, whole);
        }
        if header.value.is_hash() {
            let mut room = if wanted.whole.contains(slot.key) {
                limits::TRANSACTION_BYTES.saturating_sub(read_bytes)
            } else {
                missed_bytes.max(unasked_bytes)
            };
            slot.visit_fields(layout::Reading::NamesAndValues, meter, |field, value| {
                let left = room.checked_sub(field_size(field, value));
                (room, whole) = (left.unwrap_or(0), left.is_some());
                fields.insert(Bytes::copy_from_slice(field), Some(Bytes::copy_from_slice(value)));
                whole
            })?;
        }
        if !whole {
            let names = wanted.fields.iter().chain(wanted.missed.names(slot.key));
            let named = names.map(|field| Ok((field.clone(), slot.field(field, meter)?)));
            fields = named.collect::<Result<_, Reply>>()?;
            // With a count, HLEN and HDEL need not see the other fields.
            header.value = slot.counted(meter)?;
        }
        carry(header, fields, whole)
    }

    pub(super) fn with_time(self, wanted: &Wanted, date: &Date) -> Carried {
        Carried { told_ms: wanted.has_times().then(|| date.floor_ms([(&self.key, 0)])), ..self }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// What counts against [`limits::TRANSACTION_BYTES`].
    pub fn size(&self) -> usize {
        self.header.as_ref().map_or(0, Bytes::len) + fields_size(&self.fields)
    }
}

fn fields_size(fields: &Fields) -> usize {
    fields
        .iter()
        .map(|(field, value)| field_size(field, value.as_deref().unwrap_or_default()))
        .sum()
}

pub(super) fn field_size(field: &[u8], value: &[u8]) -> usize {
    FIELD_OVERHEAD + field.len() + value.len()
}

/// A carried key posing as a store. What it lacks reads as absent, and is noted.
pub struct StandIn<'a> {
    pub carried: &'a Carried,
    /// The length of what comes before a field's name in its cell's. The header's name is shorter.
    prefix_length: usize,
    missed_fields: RefCell<BTreeSet<Bytes>>,
    missed_whole: Cell<bool>,
    foresight: Foresight,
    /// The current request's calls, if the key is a collection of which some was left behind.
    calls: Option<Calls>,
}

impl<'a> StandIn<'a> {
    pub fn new(carried: &'a Carried) -> Option<StandIn<'a>> {
        let header = carried.header.as_ref().map_or(Some(Header::default()), Header::decode)?;
        // A command may make room for a long string by the length that its header claims, or give
        // its time to live to a key of this shard.
        if header.value.is_long_string() && !header.value.is_within_limits()
            || !header.has_possible_expiry()
        {
            return None;
        }
        Some(StandIn {
            carried,
            prefix_length: layout::field_cell(
                &layout::header_cell(&carried.key),
                header.generation,
                b"",
            )
            .len(),
            missed_fields: RefCell::default(),
            missed_whole: Cell::new(false),
            foresight: Foresight::default(),
            calls: (header.value.is_collection() && !carried.whole).then(Calls::default),
        })
    }

    pub fn slot(&'a self) -> Slot<'a> {
        let mut slot = Slot::load(&self.carried.key, self);
        (slot.is_partial, slot.calls) = (!self.carried.whole, self.calls.as_ref());
        slot.told_elsewhere_ms = self.carried.told_ms;
        slot
    }

    /// Has the fields that it lacks read as present. False if it cannot.
    pub fn begin_foreseeing(&self) -> bool {
        !self.carried.whole
            && self.calls.is_none()
            && self.foresight.begin(self.carried.fields.len())
    }

    /// Adds the names that were asked for since then to `missing`, as guesses.
    pub fn end_foreseeing(&self, missing: &mut Wanted) {
        self.foresight.end(&mut missing.fields);
        self.forget_misses();
    }

    /// The fields that the last request missed, and whether it needed them all. `None` if neither.
    pub fn misses(&self) -> Option<(BTreeSet<Bytes>, bool)> {
        let (fields, whole) = (self.missed_fields.borrow(), self.missed_whole.get());
        (whole || !fields.is_empty()).then(|| (fields.clone(), whole))
    }

    pub fn forget_misses(&self) {
        self.missed_fields.take();
        self.missed_whole.take();
    }

    /// Adds what the last request missed to `missing`.
    pub fn report(&self, missing: &mut Option<Wanted>) {
        let mut fields = self.missed_fields.take();
        if self.missed_whole.take() {
            missing.get_or_insert_default().whole.insert(self.carried.key.clone());
        } else if !fields.is_empty() {
            // A collection's calls say what it needs. One name is enough to show that the next
            // attempt asks for more.
            if self.calls.is_some() {
                fields = fields.pop_first().into_iter().collect();
            }
            missing.get_or_insert_default().missed.note(&self.carried.key, fields);
        }
    }

    /// Adds the last request's calls, whichever key it was that lacked something. `request` is its
    /// hash.
    pub fn report_calls(&self, request: u64, missing: &mut Wanted) {
        missing
            .rehearsals
            .extend(self.calls.as_ref().and_then(|calls| calls.take(&self.carried.key, request)));
    }

    /// Comes before each request.
    pub fn forget_calls(&self) {
        self.calls.iter().for_each(Calls::clear);
    }
}

impl Cells for StandIn<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let Some(field) = cell.get(self.prefix_length..) else {
            return self.carried.header.clone();
        };
        let known = self.carried.fields.get(field);
        if known.is_none() && !self.carried.whole && field.len() <= LONGEST_FIELD_BYTES {
            self.missed_fields.borrow_mut().insert(Bytes::copy_from_slice(field));
            return self.foresight.make_up(field);
        }
        known?.clone().inspect(|value| self.foresight.note_found(value))
    }

    /// A slot only ever scans all of its fields.
    fn scan(&self, from: &[u8], _: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.missed_whole.set(!self.carried.whole);
        let mut fields = self.carried.fields.iter();
        fields.all(|(field, value)| {
            value.as_ref().is_none_or(|value| visit(&[from, field].concat(), value))
        });
    }
}
