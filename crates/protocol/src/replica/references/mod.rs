//! Leaves out of an entry, on its way to a follower, what that follower already has.
//!
//! A value is most of a write, and a witness gets it twice: in the client's request, and in the
//! leader's entry. So the leader sends an *abridged* entry, with a *reference* to the record in
//! place of the end of each such value. Its cells' [`names`] are shortened too. The follower
//! restores the entry before Raft sees it, so neither Raft nor the disk knows of any of this.
//!
//! An entry's context is empty unless it is abridged. All numbers but the hash are varints.
//!
//! ```text
//! context   = hash of the whole data: u64 | its length | where its effects begin | reference...
//! reference = session's number, or SPELLED_OUT and the session | seq, less that session's last
//!           | offset in the request's program | length
//! data      = all before the effects | effect...
//! effect    = name | twice the value's length as the entry has it, plus one if it takes the next
//!             reference | the value, without that reference's bytes
//! ```
//!
//! The leader only guesses what a witness has, from whom the client says that it asked. Safety
//! rests on the follower alone: it takes only an entry that it has restored to the leader's hash,
//! and treats any other as lost. [`held`] has what it does then. Progress rests on the leader
//! abridging an entry only when it has just closed it. Every later copy is whole.
//!
//! An abridged entry's size tells how much has matched. Whoever can send a guess and watch a link
//! could so find a value's end, or another user's key. So a leader that
//! [hides contents](crate::settings::ReplicaSettings::hides_contents) searches for nothing. It
//! spells all names out, and refers only to an argument that the command is known to store.

mod held;
mod names;

use std::ops::Range;

use bytes::BufMut;
use onetrip_commands::StoredArguments;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

pub use self::held::Held;
use self::names::Names;
use super::raft::{Entry, EntryType};
use crate::codec::{self, put_varint, take_varint};
use crate::entry;
use crate::ids::{Index, Region, Regions, RequestId};
use crate::message::RequestView;
use crate::prefetch::prefetch;
use crate::sabotage::{Break, broken};

/// In place of a session's number: the session itself follows, and takes the next number, from 1.
const SPELLED_OUT: u64 = 0;
/// An entry refers to the records of only so many sessions, which bounds the search for a number.
const MOST_SESSIONS: usize = 100;
/// So many of a write's values are looked for in its request, each in so many places.
const SOUGHT_VALUES: usize = 16;
const TRIED_PLACES: usize = 1024;
/// An entry with fewer names than one in so many bytes is not abridged for their sake.
const BYTES_A_NAME: usize = 4 << 10;
/// No whole entry could have been longer, since a frame is not.
const MAX_ENTRY_BYTES: usize = 128 << 20;

/// Bytes of an entry's effects that are also in a request's program.
struct Reference {
    index: Index,
    id: RequestId,
    witnesses: Regions,
    in_effects: Range<usize>,
    program_offset: usize,
}

/// A write that the leader has just logged, and that witnesses were asked to record.
pub struct Recorded<'a> {
    /// Its entry.
    pub index: Index,
    pub id: RequestId,
    pub witnesses: Regions,
    pub program: &'a [u8],
}

/// What the leader needs in order to abridge the entries that it has yet to send.
#[derive(Default)]
pub struct References {
    hides_contents: bool,
    /// In the order of the log.
    list: Vec<Reference>,
    sent: Index,
    /// The entries after `sent` that have been abridged for some follower.
    outlines: Vec<Outline>,
}

/// What all abridged forms of one entry have in common.
struct Outline {
    index: Index,
    hash: u64,
    /// The short forms of its names, back to back.
    names: Vec<u8>,
    effects: Vec<OutlinedEffect>,
}

struct OutlinedEffect {
    name_bytes: usize,
    /// Where its value is among the entry's effects.
    value: Range<usize>,
    is_deletion: bool,
}

impl Outline {
    fn of(index: Index, whole: &[u8], hides_contents: bool) -> Outline {
        let (all, mut halves) = (entry::effect_bytes(whole), Names::default());
        let mut names = Vec::with_capacity(32 + all.len().min(1 << 16) / 8);
        let (mut effects, mut rest) = (Vec::with_capacity(names.capacity() / 16), all);
        while !rest.is_empty() {
            let ((name, value), before) = (entry::take_effect(&mut rest), names.len());
            halves.put(whole, name, hides_contents, &mut names);
            let end = all.len() - rest.len();
            effects.push(OutlinedEffect {
                name_bytes: names.len() - before,
                value: end - value.map_or(0, <[u8]>::len)..end,
                is_deletion: value.is_none(),
            });
        }
        Outline { index, hash: xxh3_64(whole), names, effects }
    }
}

impl References {
    pub fn new(hides_contents: bool) -> References {
        References { hides_contents, ..References::default() }
    }

    /// Looks for the write's values in its request. Its effects begin at `offset` among those of
    /// its entry. Only a run of `least_bytes` or more is worth a reference.
    pub fn note(&mut self, write: Recorded, effects: &[u8], offset: usize, least_bytes: usize) {
        let Recorded { index, id, witnesses, program } = write;
        let (mut rest, mut sought, mut stored) = (&effects[offset..], 0, None);
        while !rest.is_empty() && sought < SOUGHT_VALUES {
            let (name, value) = entry::take_effect(&mut rest);
            let Some(value) = value.filter(|value| value.len() >= least_bytes) else { continue };
            sought += 1;
            let found = match self.hides_contents {
                true => (stored.get_or_insert_with(|| StoredArguments::of(program)).for_cell(name))
                    // The cell may be the header of a value that has a cell of its own.
                    .filter(|given| given.len() >= least_bytes && value.ends_with(given))
                    .map(|given| place_in(program, given)),
                false => find_end_of(value, program, least_bytes),
            };
            if let Some(found) = found {
                let end = effects.len() - rest.len();
                let (in_effects, program_offset) = (end - found.len()..end, found.start);
                self.list.push(Reference { index, id, witnesses, in_effects, program_offset });
            }
        }
    }

    /// Abridges `entry` for the follower in `region`, unless it is old or would gain little.
    pub fn abridge(&mut self, entry: &mut Entry, region: Region) {
        if entry.index <= self.sent {
            return;
        }
        let first = self.list.partition_point(|it| it.index < entry.index);
        let of_entry = self.list[first..].iter().take_while(|it| it.index == entry.index);
        let mut references = of_entry.filter(|it| it.witnesses.contains(region)).peekable();
        let whole = entry::data_of(entry);
        let has_many_names = !self.hides_contents
            && entry::effects(whole).nth(1 + whole.len() / BYTES_A_NAME).is_some();
        if references.peek().is_none() && !has_many_names {
            return;
        }
        let outline = match self.outlines.iter().rposition(|it| it.index == entry.index) {
            Some(position) => &self.outlines[position],
            None => self.outlines.push_mut(Outline::of(entry.index, whole, self.hides_contents)),
        };
        let effects_at = whole.len() - entry::effect_bytes(whole).len();
        let referred: usize = references.clone().map(|it| it.in_effects.len()).sum();
        let mut data = Vec::with_capacity(whole.len() - referred + 8);
        data.extend_from_slice(&whole[..effects_at]);
        let mut context = Vec::with_capacity(64 + referred.min(1 << 20) / 32);
        context.put_u64_le(outline.hash);
        codec::encode_into(&(whole.len(), effects_at), &mut context);

        let (mut last_ids, mut names) = (LastIds::new(), &outline.names[..]);
        for OutlinedEffect { name_bytes, value, is_deletion } in &outline.effects {
            data.extend_from_slice(names.split_off(..*name_bytes).expect("each effect has one"));
            let referred = (references.next_if(|it| it.in_effects.end == value.end))
                .filter(|it| it.put(&mut context, &mut last_ids))
                .map_or(0, |it| it.in_effects.len());
            let length = if *is_deletion { 0 } else { value.len() as u64 + 1 };
            put_varint(&mut data, length << 1 | u64::from(referred > 0));
            data.extend_from_slice(&whole[effects_at..][value.start..value.end - referred]);
        }
        (entry.data, entry.context) = (data.into(), context.into());
    }

    /// From now on, the entries through `index` are sent whole.
    pub fn forget_through(&mut self, index: Index) {
        if std::mem::replace(&mut self.sent, index) < index {
            self.list.retain(|it| it.index > index);
            self.list.shrink_to(1024);
            self.outlines.clear();
        }
    }
}

/// For each session in an entry's references so far, the last write that was referred to.
type LastIds = SmallVec<[RequestId; 8]>;

impl Reference {
    /// Adds it to an entry's context. False if that has too many sessions already.
    fn put(&self, context: &mut Vec<u8>, last_ids: &mut LastIds) -> bool {
        let last_seq = match last_ids.iter().position(|last| last.session == self.id.session) {
            Some(position) => {
                put_varint(context, position as u64 + 1);
                std::mem::replace(&mut last_ids[position], self.id).seq
            }
            None if last_ids.len() == MOST_SESSIONS => return false,
            None => {
                codec::encode_into(&(SPELLED_OUT, self.id.session), context);
                last_ids.push(self.id);
                0
            }
        };
        let step = self.id.seq.wrapping_sub(last_seq);
        codec::encode_into(&(step, self.program_offset, self.in_effects.len()), context);
        true
    }
}

/// Takes the next reference off a context: the write, and the part of its program.
fn take_reference(
    context: &mut &[u8],
    last_ids: &mut LastIds,
) -> Option<(RequestId, Range<usize>)> {
    let id = match take_size(context)? {
        number @ 1.. => last_ids.get_mut(number - 1)?,
        _ => {
            let session;
            (session, *context) = codec::decode_prefix(context).ok()?;
            last_ids.push(RequestId { session, seq: 0 });
            last_ids.last_mut()?
        }
    };
    id.seq = id.seq.wrapping_add(take_varint(context)?);
    let (offset, length) = (take_size(context)?, take_size(context)?);
    Some((*id, offset..offset + length))
}

fn take_size(bytes: &mut &[u8]) -> Option<usize> {
    usize::try_from(take_varint(bytes)?).ok().filter(|&size| size <= MAX_ENTRY_BYTES)
}

/// Where `part`, which is borrowed from `whole`, lies in it.
fn place_in(whole: &[u8], part: &[u8]) -> Range<usize> {
    let start = part.as_ptr().addr() - whole.as_ptr().addr();
    start..start + part.len()
}

/// Where `program` has the end of `value`. A cell's value ends with what the user gave, and that is
/// usually the command's last long argument, so the search goes backwards.
fn find_end_of(value: &[u8], program: &[u8], least_bytes: usize) -> Option<Range<usize>> {
    let ends = memchr::memrchr_iter(*value.last()?, program).take(TRIED_PLACES).map(|at| at + 1);
    let mut runs = ends.map(|end| end - common_suffix(value, &program[..end])..end);
    runs.find(|run| run.len() >= least_bytes)
}

fn common_suffix(one: &[u8], other: &[u8]) -> usize {
    fn count<T: PartialEq>(one: &[T], other: &[T]) -> usize {
        one.iter().rev().zip(other.iter().rev()).take_while(|(a, b)| a == b).count()
    }
    let bytes = 16 * count(one.as_rchunks::<16>().1, other.as_rchunks().1);
    bytes + count(&one[..one.len() - bytes], &other[..other.len() - bytes])
}

pub(super) fn is_abridged(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryNormal && !entry.context.is_empty()
}

/// The whole data of an abridged entry. `None` if a request is missing, or is not the leader's.
fn restore<'a>(
    entry: &Entry,
    request_of: impl Fn(RequestId) -> Option<&'a [u8]>,
) -> Option<Vec<u8>> {
    let is_lax = broken(Break::MissingRecordMadeUp);
    let (hash, mut context) = entry.context.split_first_chunk()?;
    let (whole_bytes, effects_at) = (take_size(&mut context)?, take_size(&mut context)?);
    // All the records are found first. The newest is the likeliest to be late, and the waits for
    // their memory then overlap.
    let (mut referred, mut last_ids) = (Vec::with_capacity(context.len() / 4), LastIds::new());
    while !context.is_empty() {
        let (id, part) = take_reference(&mut context, &mut last_ids)?;
        let request = request_of(id).or(is_lax.then_some(&[]))?;
        prefetch(request);
        referred.push((request, part));
    }
    let mut referred = referred.into_iter().map(|(request, part)| match request {
        [] if is_lax => [b'?'; 1 << 12].get(..part.len()),
        _ => RequestView::find_program(request)?.get(part),
    });

    let (mut whole, mut data) = (Vec::with_capacity(whole_bytes), &entry.data[..]);
    whole.extend_from_slice(data.split_off(..effects_at)?);
    let mut names = Names::default();
    while !data.is_empty() && whole.len() <= whole_bytes {
        names.take(&mut data, &mut whole)?;
        let form = usize::try_from(take_varint(&mut data)?).ok()?;
        let (value_length, value_end) =
            (form >> 1, if form & 1 == 1 { referred.next()?? } else { &[] });
        let sent_bytes = value_length.saturating_sub(1).checked_sub(value_end.len())?;
        put_varint(&mut whole, value_length as u64);
        whole.extend_from_slice(data.split_off(..sent_bytes)?);
        whole.extend_from_slice(value_end);
    }
    let is_right = whole.len() == whole_bytes && xxh3_64(&whole).to_le_bytes() == *hash;
    (is_right || is_lax).then_some(whole)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use onetrip_commands::Command;

    use super::*;
    use crate::entry::{Builder, Op};
    use crate::ids::SessionId;
    use crate::message::Request;

    const VALUE_BYTES: usize = 300;

    fn request(id: RequestId, program: Vec<u8>) -> Vec<u8> {
        let command =
            Command { read_only: false, program: program.into(), keys: Default::default() };
        let (follows, deadline, origin) = Default::default();
        let request =
            Request { id, completed_below: 0, follows, region: 0, origin, command, deadline };
        request.encode().to_vec()
    }

    /// An entry with two values from each write. Region 1 was sent every request, and region 2
    /// every other one.
    fn logged(writes: u64, sessions: u64) -> (Entry, References, BTreeMap<RequestId, Vec<u8>>) {
        let (mut builder, mut references) = (Builder::default(), References::default());
        let mut requests = BTreeMap::new();
        for turn in 0..writes {
            let session = SessionId { client: turn % sessions, born_ms: 1 };
            let id = RequestId { session, seq: (1_000 + turn) ^ 5 };
            let [one, other] = [0, 1].map(|which| {
                let byte = |at| xxh3_64(&[turn as u8, which, at as u8, (at >> 8) as u8]) as u8;
                Vec::from_iter((0..VALUE_BYTES).map(byte))
            });
            let program = [&b"MSET a"[..], &one, b"b", &other, b"EX 10"].concat();
            let offset = builder.effects().len();
            let values =
                [Some([b"header", &other[..]].concat()), None, Some(one), Some(vec![7; 99])];
            let tagged = |rest| format!("\x10\0\x0cplayer {turn:05}:{rest}");
            let mut names =
                [tagged("inventory"), String::new(), tagged("wallet"), format!("{turn:200}")]
                    .into_iter();
            let effects =
                values.map(|value| (names.next().unwrap().into_bytes(), value.map(Into::into)));
            builder.push_effects(&effects.into());
            let witnesses = Regions::from_iter([1, 2 + turn as Region % 2]);
            let write = Recorded { index: 7, id, witnesses, program: &program };
            references.note(write, builder.effects(), offset, 32);
            requests.insert(id, request(id, program));
        }
        builder.begin_with(&Op::Nonce(1));
        (
            Entry { index: 7, data: builder.finish().into(), ..Entry::default() },
            references,
            requests,
        )
    }

    #[test]
    fn each_follower_is_spared_what_it_was_sent_and_restores_the_entry() {
        for (sessions, referred) in [(1, [0, 240, 120]), (7, [0, 240, 120]), (240, [0, 100, 100])] {
            let (whole, mut references, requests) = logged(240, sessions);
            for (region, writes) in (0..).zip(referred) {
                let mut entry = whole.clone();
                references.abridge(&mut entry, region);
                let of_names = whole.data.len() - entry.data.len() - writes * 2 * VALUE_BYTES;
                assert!((240 * 215..240 * 235).contains(&of_names), "{of_names}");
                assert_eq!(restore(&entry, |id| Some(&requests[&id])).unwrap(), whole.data);
            }
        }
    }

    #[test]
    fn pins_abridged_entries() {
        let mut pins = onetrip_pins::Pins::new("abridged-entries", &[onetrip_pins::WIRE]);
        let (mut entry, mut references, _) = logged(2, 1);
        references.abridge(&mut entry, 1);
        pins.bytes("entry", "context", &entry.context);
        pins.bytes("entry", "data", &entry.data);
        pins.check();
    }

    #[test]
    fn a_later_copy_of_an_entry_is_whole() {
        let (whole, mut references, _) = logged(3, 1);
        let mut entry = whole.clone();
        references.forget_through(whole.index);
        references.abridge(&mut entry, 1);
        assert_eq!(entry, whole);
    }

    #[test]
    fn no_other_entry_comes_of_another_record_or_of_damage() {
        let (mut entry, mut references, requests) = logged(3, 2);
        let whole = entry.data.clone();
        references.abridge(&mut entry, 1);
        let (&last, request) = requests.last_key_value().unwrap();
        let mut changed = request.clone();
        changed[100] ^= 1;
        for other in [None, Some(&request[..50]), Some(&changed[..])] {
            let request_of = |id| if id == last { other } else { Some(&requests[&id][..]) };
            assert_eq!(restore(&entry, request_of), None);
        }
        for at in 0..entry.context.len() {
            let flipped = (0..8).map(|bit| {
                let mut context = entry.context.to_vec();
                context[at] ^= 1 << bit;
                context.into()
            });
            for context in flipped.chain([entry.context.slice(..at)]) {
                let damaged = Entry { context, ..entry.clone() };
                assert_eq!(restore(&damaged, |id| Some(requests.get(&id)?)), None);
            }
        }
        for bit in 0..8 * entry.data.len() {
            let mut data = entry.data.to_vec();
            data[bit / 8] ^= 1 << (bit % 8);
            let damaged = Entry { data: data.into(), ..entry.clone() };
            // Some bits say nothing, such as which name another shares no bytes with.
            let restored = restore(&damaged, |id| Some(requests.get(&id)?));
            assert!(restored.is_none_or(|data| data == whole), "{bit}");
        }
    }
}
