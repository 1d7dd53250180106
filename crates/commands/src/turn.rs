//! Whose turn it is among the [blocking pops](crate::blocking) that wait for a key.
//!
//! A try that takes nothing joins the *line* in each of its keys' headers. So a replay and a new
//! leader know every waiter. A key's elements are *owed* to its oldest waiters, one to each.
//!
//! - A try takes only from the first of its keys that has elements, and only if it leaves one
//!   for each older waiter.
//! - Any other write that would take what is owed is [held back](crate::awaited).
//! - A wait ends with a try too, so the log decides between nil and an element.
//!
//! Invariant: a waiter stays in its line, listed or [folded](Fold), until its wait ends or it is
//! [passed over](pass_over). No try pushes another one out. One that finds a line full waits from
//! when the usher has added it to the overflow.
//!
//! Invariant: an element leaves its key only by an ordinary atomic pop. The line decides when that
//! may run, and never what it answers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::blocking::{self, Source, lengths_of};
use crate::keyspace::line::Line;
pub use crate::keyspace::line::{Overflow, Place, Waiter, WaiterId};
use crate::keyspace::{Header, Slot, layout};
use crate::program::kind;
use crate::wire::{Put, Reader};
use crate::{Command, Key, Release, Reply};

/// What a try says of its wait. It follows the program's calls, so no fingerprint covers it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Turn {
    pub since_ms: u64,
    pub serial: u16,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Waiting,
    /// Its time is up, and it has once found all its keys empty, which is the instant of its nil.
    /// But the elements that were there at the timeout may be owed to callers that have died. So it
    /// ends only when nothing is owed to a waiter that began by `behind_ms`.
    Ending {
        behind_ms: u64,
    },
    /// The same, but it has never found all its keys empty. Unless their lines show such an
    /// instant, it holds up pushes until there is one.
    Insisting {
        behind_ms: u64,
    },
}

/// The caller's side of one wait: it makes the tries, and learns from their replies.
#[derive(Clone)]
pub struct Wait {
    attempt: Command,
    since_ms: u64,
    serial: u16,
    has_seen_empty: bool,
    is_time_up: bool,
    behind_ms: Option<u64>,
}

impl Wait {
    /// For a pop's [attempt](blocking::BlockingPop::attempt), which began to wait at `since_ms`.
    pub fn new(attempt: Command, since_ms: u64) -> Wait {
        let attempt = attempt.under(Release::V0_7);
        Wait {
            attempt,
            since_ms,
            serial: 0,
            has_seen_empty: false,
            is_time_up: false,
            behind_ms: None,
        }
    }

    /// Puts it behind the waits of the same millisecond that have lower numbers.
    pub fn numbered(self, serial: u16) -> Wait {
        Wait { serial, ..self }
    }

    /// Its name in the lines.
    pub fn id(&self) -> WaiterId {
        id_of(self.attempt.keys.last().expect("a try has a token"))
    }

    pub fn place(&self) -> Place {
        (self.since_ms, self.serial, self.id())
    }

    /// The try with which it begins.
    pub fn first_try(&self) -> Command {
        let behind_ms = self.behind_ms.unwrap_or(u64::MAX);
        let stage = match (self.is_time_up, self.has_seen_empty) {
            (false, _) => Stage::Waiting,
            (true, true) => Stage::Ending { behind_ms },
            (true, false) => Stage::Insisting { behind_ms },
        };
        let turn = Turn { since_ms: self.since_ms, serial: self.serial, stage };
        let program = postcard::to_extend(&turn, self.attempt.program.to_vec());
        let program = program.expect("writing to memory cannot fail").into();
        Command { keys: self.attempt.keys.clone(), read_only: false, program }
    }

    /// The try to make now, if it has made one before.
    pub fn next_try(&self) -> Command {
        blocking::in_turn(&self.first_try())
    }

    /// Takes the reply of a try that was made since the last change of stage. Returns whether the
    /// pop [still waits](still_waits).
    pub fn note_reply(&mut self, reply: &Bytes) -> bool {
        self.has_seen_empty |= blocking::found_nothing(reply);
        if let (true, Reply::Int(youngest_ms @ 1..)) = (self.is_time_up, Reply::decode(reply)) {
            self.behind_ms.get_or_insert(youngest_ms as u64);
        }
        still_waits(reply)
    }

    /// Whether a [look](blocking::BlockingPop::look) may spare it from holding up pushes later.
    pub fn wants_look(&self) -> bool {
        !self.has_seen_empty
    }

    pub fn note_look(&mut self, reply: &Bytes) {
        self.has_seen_empty |= *reply == Reply::Int(0).encode();
    }

    /// From now on its tries end the wait if they can.
    pub fn note_time_up(&mut self) {
        self.is_time_up = true;
    }
}

/// Whether the try with this encoded reply has left its token unused. It has found nothing, or it
/// answers when the youngest of those began to whom the elements are owed.
pub fn still_waits(reply: &Bytes) -> bool {
    blocking::found_nothing(reply) || matches!(Reply::decode(reply), Reply::Int(_))
}

pub(crate) fn id_of(token: &Key) -> WaiterId {
    xxh3_64(token.as_bytes())
}

/// Takes these waiters out of the key's line, and renews that. One that is still there joins again
/// with its next try, in its old place.
pub fn pass_over(key: &Key, ids: &[WaiterId], now_ms: u64) -> Command {
    let mut program = vec![kind::PASS_OVER];
    program.put_number(now_ms);
    ids.iter().for_each(|&id| program.put_number(id));
    Command { keys: vec![key.clone()], read_only: false, program: program.into() }
}

/// Replaces the overflow of one kind of waiters, unless that has changed since it was seen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fold {
    pub seen: Option<Overflow>,
    /// It stands for all who are folded from then on.
    pub overflow: Option<Overflow>,
    /// Those that are to be listed no longer.
    pub ids: Vec<WaiterId>,
    /// Those for whom the old overflow may stand, and who were seen to be listed again. A change of
    /// leader may have undone that.
    pub relisted: Vec<Place>,
}

impl Fold {
    /// Its overflow, which also stands for the relisted waiters that the line lacks.
    fn overflow_in(&self, line: &Line) -> Option<Overflow> {
        let revision = self.seen.map_or(0, |it| it.revision + 1);
        let lacking = self.relisted.iter().filter(|it| line.find(it.2).is_none());
        lacking.fold(self.overflow, |overflow, &from| {
            let it = overflow.unwrap_or(Overflow { from, count: 0, revision });
            Some(Overflow { from: from.min(it.from), count: it.count + 1, ..it })
        })
    }

    pub fn command(&self, source: &Source, now_ms: u64) -> Command {
        let mut program = vec![kind::FOLD];
        program.put_number(now_ms);
        let program = postcard::to_extend(&(source.is_sorted_set, self), program);
        let program = program.expect("writing to memory cannot fail").into();
        Command { keys: vec![source.key.clone()], read_only: false, program }
    }
}

/// Runs a command of those three kinds. None shows the value to a user, so it may be overdue.
pub(crate) fn run(kind: u8, slot: &mut Slot, mut body: Reader) -> Option<Reply> {
    if kind == kind::LINE {
        let view = View::of(&slot.header, body.byte()? == 1);
        let view = postcard::to_stdvec(&(&view, view.overflow));
        return Some(Reply::Bulk(view.expect("writing to memory cannot fail").into()));
    }
    let (now_ms, line) = (body.number()?, &slot.header.line);
    if kind == kind::PASS_OVER {
        let ids = Vec::from_iter(std::iter::from_fn(|| body.number()));
        slot.set_line(line.without(&ids, now_ms));
    } else if let (is_sorted_set, fold) = postcard::from_bytes::<(_, Fold)>(body.0).ok()?
        && line.overflow(is_sorted_set) == fold.seen
    {
        slot.set_line(line.folded((is_sorted_set, fold.overflow_in(line)), &fold.ids, now_ms));
    }
    Some(Reply::OK)
}

/// What a key has for one kind of pop, and who waits for that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub length: usize,
    /// Oldest first.
    pub waiters: Vec<Waiter>,
    /// In a reply it follows the view, whose form is older.
    #[serde(skip)]
    pub overflow: Option<Overflow>,
}

impl View {
    pub(crate) fn of(header: &Header, is_sorted_set: bool) -> View {
        let length = lengths_of(&header.value)[usize::from(is_sorted_set)];
        let waiters = header.line.waiters(is_sorted_set).copied().collect();
        View { length, waiters, overflow: header.line.overflow(is_sorted_set) }
    }

    /// The read whose reply is for [`View::from_reply`].
    pub fn command(source: &Source) -> Command {
        let program = vec![kind::LINE, source.is_sorted_set.into()].into();
        Command { keys: vec![source.key.clone()], read_only: true, program }
    }

    pub fn from_reply(reply: &Bytes) -> Option<View> {
        let Reply::Bulk(bytes) = Reply::decode(reply) else { return None };
        let (view, overflow) = postcard::from_bytes(&bytes).ok()?;
        Some(View { overflow, ..view })
    }

    /// If the effect writes a key's header: the new views of those of its sources that are wanted.
    pub fn shown_by(
        (cell, value): (&[u8], Option<&[u8]>),
        is_wanted: impl Fn(&Source) -> bool,
    ) -> impl Iterator<Item = (Source, View)> {
        let key = layout::owner_of(cell).filter(|&(_, header_bytes)| header_bytes == cell.len());
        let sources = key.into_iter().flat_map(|(key, _)| Source::both(key));
        sources.filter(is_wanted).map(move |source| {
            let header = value.and_then(|value| Header::decode(&Bytes::copy_from_slice(value)));
            let view = View::of(&header.unwrap_or_default(), source.is_sorted_set);
            (source, view)
        })
    }
}
