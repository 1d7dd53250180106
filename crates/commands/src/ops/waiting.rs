//! Decides whether it is a try's [turn](crate::turn), and what becomes of it otherwise.

use super::{Pop, Scope};
use crate::blocking::{ENDED, lengths_of};
use crate::keyspace::Slot;
use crate::keyspace::line::{Line, Seen, Waiter};
use crate::program::Program;
use crate::turn::{self, Stage, Turn};
use crate::{Reply, limits};

/// One of a pop's keys that has elements.
struct Filled {
    /// Its place among the pop's keys.
    position: usize,
    has_one_for_us: bool,
    /// A write, an expiry or another waiter waits for its elements to go.
    is_waited_on: bool,
    /// When the oldest and the youngest of the waiters to whom its elements are owed began.
    owed_ms: (u64, u64),
}

/// The reply of a try that may take nothing. It then stays in all its lines, unless its wait ends.
pub fn reply_unless_in_turn(
    program: &Program,
    turn: Turn,
    pop: &Pop,
    scope: &mut Scope,
) -> Result<Option<Reply>, Reply> {
    let id = turn::id_of(scope.slots.last().expect("it has a token").key);
    let is_for_sorted_set = pop.is_of_sorted_sets();
    let mut us = Waiter { is_for_sorted_set, ..Waiter::at((turn.since_ms, turn.serial, id)) };
    let mut is_in_all_lines = true;
    for &key in pop.sources() {
        // A repeat keeps the place of its first send, also in a line that has passed it over.
        match scope.slot(key)?.header.line.find(id) {
            Some(listed) => (us.since_ms, us.serial) = (listed.since_ms, listed.serial),
            None => is_in_all_lines = false,
        }
    }
    // The keys that have had elements while it waited, each with whether it has been empty too.
    let (mut filled, mut busy, date) = (Vec::new(), Vec::new(), scope.date);
    for (position, &key) in pop.sources().iter().enumerate() {
        let slot = scope.slot(key)?;
        let length = lengths_of(&slot.header.value)[usize::from(is_for_sorted_set)];
        let seen = slot.header.line.find(id).map_or(us.seen, |it| it.seen);
        busy.extend((length > 0 || seen.was_filled).then_some(seen.was_empty));
        if length > 0 {
            let line = &slot.header.line;
            let (owed_ms, rank) = (line.owed_ms(&us, length), line.rank_of(&us));
            if filled.is_empty() && length.saturating_sub(pop.most_taken()) >= rank {
                return Ok(None);
            }
            let is_waited_on = line.is_waited_on() || slot.header.is_overdue(date.now_ms);
            filled.push(Filled { position, has_one_for_us: rank < length, is_waited_on, owed_ms });
        } else if slot.exists() && filled.is_empty() && !program.has_waited {
            // The pop itself says that the key has another type.
            return Ok(None);
        }
    }

    let were_all_empty = filled.is_empty() || is_in_all_lines && busy == [true];
    let may_end = match turn.stage {
        Stage::Waiting => false,
        Stage::Insisting { .. } if !were_all_empty => false,
        Stage::Ending { behind_ms } | Stage::Insisting { behind_ms } => {
            filled.iter().all(|it| it.owed_ms.0 > behind_ms)
        }
    };
    if may_end && !filled.iter().any(|it| it.has_one_for_us) {
        return Ok(Some(ENDED));
    }
    // It can take what a later key owes it only once the earlier ones are empty.
    let awaited = filled.iter().rev().find(|it| it.has_one_for_us && it.is_waited_on);
    let before_awaited = awaited.map_or(0, |it| it.position);
    let insists = matches!(turn.stage, Stage::Insisting { .. }) && !were_all_empty;
    for (position, &key) in pop.sources().iter().enumerate() {
        let is_in_the_way = filled.iter().any(|it| it.position == position && !it.has_one_for_us);
        let slot = scope.slot(key)?;
        let (line, listed) = (&slot.header.line, slot.header.line.find(id).unwrap_or(&us));
        let is_urgent =
            (insists || position < before_awaited) && (is_in_the_way || listed.is_urgent);
        // A full line would have it folded as soon as it was urgent no longer.
        let is_urgent_once =
            is_urgent && busy.len() == 1 && line.rank_of(&us) < limits::LINE_WAITERS;
        let seen = Seen { was_empty: listed.seen.was_empty && is_in_all_lines, ..listed.seen };
        let waiter = Waiter { is_urgent, is_urgent_once, seen, ..us };
        slot.set_line(line.with(waiter, program.moment.now_ms));
    }
    let youngest_ms = filled.iter().map(|it| it.owed_ms.1).max();
    Ok(Some(youngest_ms.map_or(Reply::NilArray, |ms| Reply::Int(ms as i64))))
}

/// Takes a pop out of all its lines, once its token has a reply. That is the last of the slots.
pub fn leave(slots: &mut [Slot], now_ms: u64) {
    let id = turn::id_of(slots.last().expect("it has a token").key);
    for slot in slots.iter_mut().filter(|slot| slot.header.line.find(id).is_some()) {
        slot.set_line(slot.header.line.without(&[id], now_ms));
    }
}

impl Slot<'_> {
    /// No user can see that change, so it fails no WATCH.
    pub fn set_line(&mut self, line: Line) {
        self.changed |= line != self.header.line;
        self.header.line = line;
    }
}
