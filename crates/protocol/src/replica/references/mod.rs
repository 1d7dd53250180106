//! Leaves out of an entry, on its way to a follower, the values that its witness already has.
//!
//! A value is most of a write, and a witness gets it twice: in the client's request, and in the
//! leader's entry. So the leader sends such a follower an *abridged* entry, with a *reference* to
//! the record in place of each value. The follower restores the entry before Raft sees it, so
//! neither Raft nor the disk knows of any of this.
//!
//! An abridged entry's data is what is left of it. Its context, which is otherwise empty, is
//!
//! ```text
//! context   = hash of the whole data: u64 | its length | reference...
//! reference = session's number, or SPELLED_OUT and the session | seq, less that session's last
//!           | bytes of the data that come first | offset in the request's program | length
//! ```
//!
//! The leader only guesses what a witness has, from whom the client says that it asked. Safety
//! rests on the follower alone: it takes only an entry that it has restored to the leader's hash,
//! and treats any other as lost. [`held`] has what it does then. Progress rests on the leader
//! abridging an entry only when it has just closed it. Every later copy is whole.

mod held;

use std::ops::Range;

use bytes::BufMut;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

pub use self::held::Held;
use super::raft::{Entry, EntryType};
use crate::codec::{self, put_varint, take_varint};
use crate::entry;
use crate::ids::{Index, Region, Regions, RequestId};
use crate::sabotage::{Break, broken};

/// In place of a session's number: the session itself follows, and takes the next number, from 1.
const SPELLED_OUT: u64 = 0;
/// An entry refers to the records of only so many sessions, which bounds the search for a number.
const MOST_SESSIONS: usize = 100;
/// So many of a write's values are looked for in its request, each in so many places.
const SOUGHT_VALUES: usize = 16;
const TRIED_PLACES: usize = 1024;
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

/// The leader's references for the entries that it has yet to send, in the order of the log.
#[derive(Default)]
pub struct References(Vec<Reference>);

impl References {
    /// Looks for the write's values in its request. Its effects begin at `offset` among those of
    /// its entry. Only a run of `least_bytes` or more is worth a reference.
    pub fn note(&mut self, write: Recorded, effects: &[u8], offset: usize, least_bytes: usize) {
        let Recorded { index, id, witnesses, program } = write;
        let (mut rest, mut sought) = (&effects[offset..], 0);
        while !rest.is_empty() && sought < SOUGHT_VALUES {
            let (_, value) = entry::take_effect(&mut rest);
            let Some(value) = value.filter(|value| value.len() >= least_bytes) else { continue };
            sought += 1;
            if let Some(found) = find_end_of(value, program, least_bytes) {
                let end = effects.len() - rest.len();
                let (in_effects, program_offset) = (end - found.len()..end, found.start);
                self.0.push(Reference { index, id, witnesses, in_effects, program_offset });
            }
        }
    }

    /// Takes out of `entry` whatever the witness in `region` was sent.
    pub fn abridge(&self, entry: &mut Entry, region: Region) {
        let first = self.0.partition_point(|it| it.index < entry.index);
        let of_entry = self.0[first..].iter().take_while(|it| it.index == entry.index);
        let mut references = of_entry.filter(|it| it.witnesses.contains(region)).peekable();
        if references.peek().is_none() {
            return;
        }
        let whole = &entry.data;
        let effects_at = whole.len() - entry::effect_list(whole).len();
        let (count, saved) = (references.clone())
            .fold((0, 0), |(count, saved), it| (count + 1, saved + it.in_effects.len()));
        let mut data = Vec::with_capacity(whole.len() - saved);
        let mut context = Vec::with_capacity(64 + 8 * count);
        context.put_u64_le(xxh3_64(whole));
        put_varint(&mut context, whole.len() as u64);

        let (mut last_ids, mut copied) = (SmallVec::<[RequestId; 8]>::new(), 0);
        for &Reference { id, ref in_effects, program_offset, .. } in references {
            let last_seq = match last_ids.iter().position(|last| last.session == id.session) {
                Some(position) => {
                    put_varint(&mut context, position as u64 + 1);
                    std::mem::replace(&mut last_ids[position], id).seq
                }
                None if last_ids.len() == MOST_SESSIONS => continue,
                None => {
                    codec::encode_into(&(SPELLED_OUT, id.session), &mut context);
                    last_ids.push(id);
                    0
                }
            };
            put_varint(&mut context, id.seq.wrapping_sub(last_seq));
            let before = &whole[copied..effects_at + in_effects.start];
            for number in [before.len(), program_offset, in_effects.len()] {
                put_varint(&mut context, number as u64);
            }
            data.extend_from_slice(before);
            copied = effects_at + in_effects.end;
        }
        data.extend_from_slice(&whole[copied..]);
        (entry.data, entry.context) = (data.into(), context.into());
    }

    /// From now on, the entries through `index` are sent whole.
    pub fn forget_through(&mut self, index: Index) {
        if self.0.first().is_some_and(|first| first.index <= index) {
            self.0.retain(|it| it.index > index);
            self.0.shrink_to(1024);
        }
    }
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

fn is_abridged(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryNormal && !entry.context.is_empty()
}

/// The whole data of an abridged entry. `None` if a request is missing, or is not the leader's.
fn restore<'a>(
    entry: &Entry,
    program_of: impl Fn(RequestId) -> Option<&'a [u8]>,
) -> Option<Vec<u8>> {
    let (hash, mut context) = entry.context.split_first_chunk()?;
    let size = |context: &mut &[u8]| {
        usize::try_from(take_varint(context)?).ok().filter(|&size| size <= MAX_ENTRY_BYTES)
    };
    let (whole_bytes, mut data) = (size(&mut context)?, &entry.data[..]);
    // Nothing is copied until all is found, since the newest record is the likeliest to be late.
    let mut pieces = Vec::with_capacity(context.len() / 3 + 1);
    let mut last_ids = SmallVec::<[RequestId; 8]>::new();
    while !context.is_empty() {
        let id = match take_varint(&mut context)? {
            SPELLED_OUT => {
                let session;
                (session, context) = codec::decode_prefix(context).ok()?;
                last_ids.push(RequestId { session, seq: 0 });
                last_ids.last_mut()?
            }
            number => last_ids.get_mut(number as usize - 1)?,
        };
        id.seq = id.seq.wrapping_add(take_varint(&mut context)?);
        pieces.push(data.split_off(..size(&mut context)?)?);
        let (offset, length) = (size(&mut context)?, size(&mut context)?);
        let made_up = broken(Break::MissingRecordMadeUp).then_some(&[b'?'; 1 << 16][..]);
        pieces.push(program_of(*id).or(made_up)?.get(offset..offset + length)?);
    }
    pieces.push(data);
    let is_of_size = pieces.iter().map(|piece| piece.len()).sum::<usize>() == whole_bytes;
    let whole = is_of_size.then(|| pieces.concat())?;
    (xxh3_64(&whole).to_le_bytes() == *hash || broken(Break::MissingRecordMadeUp)).then_some(whole)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::entry::{Builder, Op};
    use crate::ids::SessionId;

    const VALUE_BYTES: usize = 300;

    /// An entry with two values from each write. Region 1 was sent every request, and region 2
    /// every other one.
    fn logged(writes: u64, sessions: u64) -> (Entry, References, BTreeMap<RequestId, Vec<u8>>) {
        let (mut builder, mut references) = (Builder::default(), References::default());
        let mut programs = BTreeMap::new();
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
            builder.push_effects(&values.map(|value| (vec![9], value.map(Into::into))).into());
            let witnesses = Regions::from_iter([1, 2 + turn as Region % 2]);
            let write = Recorded { index: 7, id, witnesses, program: &program };
            references.note(write, builder.effects(), offset, 32);
            programs.insert(id, program);
        }
        builder.begin_with(&Op::Nonce(1));
        (
            Entry { index: 7, data: builder.finish().into(), ..Entry::default() },
            references,
            programs,
        )
    }

    #[test]
    fn each_follower_is_spared_what_it_was_sent_and_restores_the_entry() {
        for (sessions, referred) in [(1, [0, 240, 120]), (7, [0, 240, 120]), (240, [0, 100, 100])] {
            let (whole, references, programs) = logged(240, sessions);
            for (region, writes) in (0..).zip(referred) {
                let mut entry = whole.clone();
                references.abridge(&mut entry, region);
                let spared = whole.data.len() - entry.data.len();
                assert_eq!(spared / (2 * VALUE_BYTES), writes);
                assert_eq!(is_abridged(&entry), writes > 0);
                let restored = restore(&entry, |id| Some(&programs[&id]));
                assert_eq!(restored.map_or(entry.data, Into::into), whole.data);
            }
        }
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
    fn no_other_entry_comes_of_another_record_or_of_a_damaged_reference() {
        let (mut entry, references, programs) = logged(3, 2);
        references.abridge(&mut entry, 1);
        let (&last, program) = programs.last_key_value().unwrap();
        let mut changed = program.clone();
        changed[100] ^= 1;
        for other in [None, Some(&program[..50]), Some(&changed[..])] {
            let program_of = |id| if id == last { other } else { Some(&programs[&id][..]) };
            assert_eq!(restore(&entry, program_of), None);
        }
        for at in 0..entry.context.len() {
            let flipped = (0..8).map(|bit| {
                let mut context = entry.context.to_vec();
                context[at] ^= 1 << bit;
                context.into()
            });
            for context in flipped.chain([entry.context.slice(..at)]) {
                let damaged = Entry { context, ..entry.clone() };
                assert_eq!(restore(&damaged, |id| Some(programs.get(&id)?)), None);
            }
        }
    }
}
