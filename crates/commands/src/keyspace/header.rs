//! The one cell that every command reads for each of its keys.

use bytes::Bytes;
use smallvec::SmallVec;

use super::collection::{Kind, Summary};
use super::line::Line;
use super::list::Ids;
use super::loan::Loan;
use super::stream;
use super::timer::Timer;
use crate::transaction::AttemptId;
use crate::wire::{Put, Reader};
use crate::{Key, scratch};

/// A key with no cell has the default header. A key that does not exist still has a cell while it
/// is watched or locked, or has garbage, a loan or waiters.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Header {
    pub value: Value,
    /// By the cluster's date. A token or an absent key has this only if it came from a backup of
    /// format 1.
    pub expire_at_ms: Option<u64>,
    /// How long it had to live when it was given that deadline, or zero if that is not known. It
    /// means nothing without a deadline.
    pub span_ms: u64,
    /// How long a token, or the watch mark or loan of an absent key, is to be kept.
    pub timer: Option<Timer>,
    /// Left by the first WATCH since the key last changed, and unique to that request.
    pub mark: Option<Bytes>,
    /// The transaction that has locked the key.
    pub holder: Option<AttemptId>,
    /// The oldest transaction that is waiting for it. No younger one may lock it.
    pub claimant: Option<AttemptId>,
    pub traffic: Traffic,
    /// Which of the key's field cells are its hash's. Those of earlier generations are
    /// [garbage](super::garbage).
    pub generation: u64,
    /// The later generation in which a [job](crate::job) last began to build the key's next value.
    /// Invariant: if it is zero, no generation after the present one has cells.
    pub staged: u64,
    pub loan: Option<Loan>,
    pub line: Line,
}

/// How many transactions have lately been decided on a key. It warns a gateway that has seen none
/// of them not to lock a guild's bank. The clocks are the commands' own, so replay agrees.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traffic {
    second: u64,
    /// Halved each second.
    count: u8,
}

impl Traffic {
    const BUSY: u8 = 12;

    fn count_at(self, now_ms: u64) -> u8 {
        self.count >> (now_ms / 1000).abs_diff(self.second).min(7)
    }

    pub fn is_busy(self, now_ms: u64) -> bool {
        self.count_at(now_ms) >= Traffic::BUSY
    }

    pub fn note(&mut self, now_ms: u64) -> u8 {
        // Gateways' clocks straddle the turn of a second, and that must halve the count only once.
        let now_ms =
            if now_ms / 1000 + 1 == self.second { now_ms.saturating_add(1000) } else { now_ms };
        *self = Traffic { second: now_ms / 1000, count: self.count_at(now_ms).saturating_add(1) };
        self.count
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value {
    #[default]
    Absent,
    String(Bytes),
    /// Invariant: a key has field cells of its generation only if its value [has
    /// cells](Value::has_cells), and then it has some unless it is a stream.
    Hash(Census),
    /// A [string](super::string) whose bytes are in a cell of their own.
    LongString {
        length: usize,
    },
    /// A [set or sorted set](super::collection).
    Collection(Summary),
    /// A [list](super::list), which is never empty.
    List(Ids),
    /// A [stream](super::stream), which may be empty.
    Stream(Box<stream::Summary>),
}

/// What a header knows of its hash's size.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Census {
    /// A small hash is not counted, so that adding a field need not rewrite the header. A sample of
    /// the additions is, to notice when it is no longer small.
    Sampled {
        additions: u8,
    },
    Exact {
        fields: usize,
        name_bytes: usize,
    },
}

const TYPE: u8 = 3;
const EXPIRES: u8 = 1 << 2;
const MARKED: u8 = 1 << 3;
const HELD: u8 = 1 << 4;
const CLAIMED: u8 = 1 << 5;
const TRAFFIC: u8 = 1 << 6;
const TIMED: u8 = 1 << 7;
/// These follow the type of a sampled hash, in place of its count of additions, which is never so
/// high.
const LONG_STRING: u8 = u8::MAX;
const SET: u8 = u8::MAX - 1;
const SORTED_SET: u8 = u8::MAX - 2;
const LIST: u8 = u8::MAX - 3;
const STREAM: u8 = u8::MAX - 4;
/// In place of the flags: a generation comes first, and then the flags. As flags it would mean a
/// timed hash.
const GENERATION: u8 = u8::MAX;
/// The same for a staged generation, which comes before the present one. No other header has these
/// bytes there, since a generation of zero is written only before flags that look like the mark.
const STAGED: [u8; 3] = [GENERATION, 0, 0];
/// The same for a loan, which comes before both. A staged generation of zero is never written.
const LOAN: [u8; 4] = [GENERATION, 0, 0, 0];
/// The same for the span, which comes before any generation. An old backup may have a date there,
/// which reads as a span that began long ago.
const SPAN: u8 = u8::MAX - 1;
/// The same for a line, which comes first of all. A span of zero is written only before flags that
/// look like its mark.
const LINE: [u8; 3] = [SPAN, 0, 0];

impl Header {
    /// When it was given its deadline, if that is known.
    pub fn deadline_given_ms(&self) -> Option<u64> {
        self.expire_at_ms.filter(|_| self.span_ms > 0)?.checked_sub(self.span_ms)
    }

    pub fn is_overdue(&self, now_ms: u64) -> bool {
        self.holder.is_none() && self.expire_at_ms.is_some_and(|at_ms| at_ms < now_ms)
    }

    /// `None` if the key needs no cell.
    pub fn encode(&self) -> Option<Bytes> {
        if self.value == Value::Absent
            && *self == (Header { span_ms: self.span_ms, ..Header::default() })
        {
            return None;
        }
        let (mut out, mut string) = (SmallVec::<[u8; 64]>::new(), &[][..]);
        out.push(0);
        if let Some(at_ms) = self.expire_at_ms {
            out[0] |= EXPIRES;
            out.put_number(at_ms);
        }
        for (flag, part) in [
            (MARKED, self.mark.as_deref()),
            (HELD, self.holder.as_ref().map(|id| id.0.as_bytes())),
            (CLAIMED, self.claimant.as_ref().map(|id| id.0.as_bytes())),
        ] {
            if let Some(part) = part {
                out[0] |= flag;
                out.put_bytes(part);
            }
        }
        if self.traffic != Traffic::default() {
            out[0] |= TRAFFIC;
            out.put_number(self.traffic.second);
            out.push(self.traffic.count);
        }
        if let Some(timer) = self.timer {
            out[0] |= TIMED;
            out.put_number(timer.life_ms);
            out.put_number(timer.id);
        }
        match &self.value {
            Value::Absent => {}
            Value::String(bytes) => {
                out[0] |= 1;
                string = bytes;
            }
            Value::LongString { length } => {
                out[0] |= 2;
                out.push(LONG_STRING);
                out.put_number(*length as u64);
            }
            Value::Collection(Summary { kind, members, last_number }) => {
                out[0] |= 2;
                out.push(if *kind == Kind::Set { SET } else { SORTED_SET });
                out.put_number(*members as u64);
                out.put_number(*last_number);
            }
            Value::List(ids) => {
                out[0] |= 2;
                out.push(LIST);
                ids.encode(&mut out);
            }
            Value::Stream(summary) => {
                out[0] |= 2;
                out.push(STREAM);
                summary.encode(&mut out);
            }
            Value::Hash(Census::Sampled { additions }) => {
                out[0] |= 2;
                out.push(*additions);
            }
            Value::Hash(Census::Exact { fields, name_bytes }) => {
                out[0] |= 3;
                out.put_number(*fields as u64);
                out.put_number(*name_bytes as u64);
            }
        }
        if self.generation > 0 || out[0] == GENERATION {
            let mut prefix = vec![GENERATION];
            prefix.put_number(self.generation);
            out.insert_from_slice(0, &prefix);
        }
        if self.staged > 0 {
            let mut prefix = STAGED.to_vec();
            prefix.put_number(self.staged);
            out.insert_from_slice(0, &prefix);
        }
        if let Some(Loan {
            id,
            latest_ms,
            is_of_sorted_set,
            notes_renames,
            is_renamed,
            is_displaced,
            borrowers,
            lost_deadline_ms,
            lapsed_ms,
        }) = self.loan
        {
            let mut prefix = LOAN.to_vec();
            prefix.put_number(id);
            prefix.put_number(latest_ms);
            prefix.push(
                u8::from(is_of_sorted_set)
                    | u8::from(is_renamed) << 1
                    | u8::from(notes_renames) << 2
                    | u8::from(is_displaced) << 3,
            );
            prefix.put_number(borrowers);
            prefix.put_number(lost_deadline_ms.unwrap_or(0));
            prefix.put_number(lapsed_ms);
            out.insert_from_slice(0, &prefix);
        }
        let span_ms = self.expire_at_ms.map_or(0, |_| self.span_ms);
        if span_ms > 0 || out[0] == SPAN {
            let rest = out.len();
            out.push(SPAN);
            out.put_number(span_ms);
            out.rotate_left(rest);
        }
        if !self.line.is_empty() {
            let mut prefix = LINE.to_vec();
            self.line.encode(&mut prefix);
            out.insert_from_slice(0, &prefix);
        }
        Some(scratch::concat(&out, string))
    }

    pub fn decode(cell: &Bytes) -> Option<Header> {
        let mut reader = Reader(cell.strip_prefix(&LINE).unwrap_or(cell));
        let has_line = reader.0.len() < cell.len();
        let line = if has_line { Line::decode(&mut reader)? } else { Line::default() };
        let (span_ms, flags) = match reader.byte()? {
            SPAN => (reader.number()?, reader.byte()?),
            flags => (0, flags),
        };
        let (loan, flags) = match flags {
            GENERATION if reader.0.starts_with(&LOAN[1..]) => {
                reader.take(LOAN.len() - 1)?;
                let (id, latest_ms) = (reader.number()?, reader.number()?);
                let (bits, borrowers) = (reader.byte()?, reader.number()?);
                let lost_deadline_ms = Some(reader.number()?).filter(|&at_ms| at_ms > 0);
                let lapsed_ms = reader.number()?;
                let loan = Loan {
                    id,
                    latest_ms,
                    is_of_sorted_set: bits & 1 != 0,
                    is_renamed: bits & 2 != 0,
                    notes_renames: bits & 4 != 0,
                    is_displaced: bits & 8 != 0,
                    borrowers,
                    lost_deadline_ms,
                    lapsed_ms,
                };
                (Some(loan), reader.byte()?)
            }
            flags => (None, flags),
        };
        let (staged, flags) = match flags {
            GENERATION if reader.0.starts_with(&STAGED[1..]) => {
                reader.take(STAGED.len() - 1)?;
                (reader.number()?, reader.byte()?)
            }
            flags => (0, flags),
        };
        let (generation, flags) = match flags {
            GENERATION => (reader.number()?, reader.byte()?),
            flags => (0, flags),
        };
        let expire_at_ms = if flags & EXPIRES == 0 { None } else { Some(reader.number()?) };
        let mut part = |flag| if flags & flag == 0 { Some(None) } else { reader.bytes().map(Some) };
        let mark = part(MARKED)?.map(|mark| cell.slice_ref(mark));
        let holder = part(HELD)?.map(Key::from_bytes).map(AttemptId);
        let claimant = part(CLAIMED)?.map(Key::from_bytes).map(AttemptId);
        let traffic = match flags & TRAFFIC {
            0 => Traffic::default(),
            _ => Traffic { second: reader.number()?, count: reader.byte()? },
        };
        let timer = match flags & TIMED {
            0 => None,
            _ => Some(Timer { life_ms: reader.number()?, id: reader.number()? }),
        };
        let size = |reader: &mut Reader| Some(u32::try_from(reader.number()?).ok()? as usize);
        let value = match flags & TYPE {
            0 => Value::Absent,
            1 => Value::String(cell.slice_ref(reader.0)),
            2 => match reader.byte()? {
                LONG_STRING => Value::LongString { length: size(&mut reader)? },
                marker @ (SET | SORTED_SET) => Value::Collection(Summary {
                    kind: if marker == SET { Kind::Set } else { Kind::Sorted },
                    members: size(&mut reader)?,
                    last_number: reader.number()?,
                }),
                LIST => Value::List(Ids::decode(&mut reader)?),
                STREAM => Value::Stream(Box::new(stream::Summary::decode(&mut reader)?)),
                additions => Value::Hash(Census::Sampled { additions }),
            },
            _ => Value::Hash(Census::Exact {
                fields: size(&mut reader)?,
                name_bytes: size(&mut reader)?,
            }),
        };
        let span_ms = expire_at_ms.map_or(0, |_| span_ms);
        Some(Header {
            value,
            expire_at_ms,
            span_ms,
            timer,
            mark,
            holder,
            claimant,
            traffic,
            generation,
            staged,
            loan,
            line,
        })
    }

    /// The store checksums its cells, so one that does not decode is our own bug.
    pub fn of_cell(cell: Option<&Bytes>) -> Header {
        cell.map(|cell| Header::decode(cell).expect("a stored header is well formed"))
            .unwrap_or_default()
    }
}

impl Value {
    pub fn type_name(&self) -> &'static str {
        match self {
            Value::Absent => "none",
            Value::String(_) | Value::LongString { .. } => "string",
            Value::Hash(_) => "hash",
            Value::Collection(Summary { kind: Kind::Set, .. }) => "set",
            Value::Collection(Summary { kind: Kind::Sorted, .. }) => "zset",
            Value::List(_) => "list",
            Value::Stream(_) => "stream",
        }
    }

    /// The members of a collection, or the elements of a list. Zero for any other value.
    pub fn members(&self) -> usize {
        match self {
            Value::Collection(summary) => summary.members,
            Value::List(ids) => ids.len(),
            _ => 0,
        }
    }

    pub fn is_hash(&self) -> bool {
        matches!(self, Value::Hash(_))
    }

    pub fn is_collection(&self) -> bool {
        matches!(self, Value::Collection(_))
    }

    pub fn stream(&self) -> Option<&stream::Summary> {
        if let Value::Stream(summary) = self { Some(summary) } else { None }
    }

    /// Whether its cells are found by names that its header or other cells lead to.
    pub fn is_indexed(&self) -> bool {
        matches!(self, Value::Collection(_) | Value::List(_) | Value::Stream(_))
    }

    pub fn is_long_string(&self) -> bool {
        matches!(self, Value::LongString { .. })
    }

    /// Whether it is kept in field cells, whose names depend on the header's generation.
    pub fn has_cells(&self) -> bool {
        self.is_hash() || self.is_long_string() || self.is_indexed()
    }

    /// Those that are in the header itself.
    pub fn string_bytes(&self) -> usize {
        if let Value::String(bytes) = self { bytes.len() } else { 0 }
    }
}
