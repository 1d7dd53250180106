//! What a transaction's steps know of the [waiters](crate::awaited) for their keys.
//!
//! Only the decision sees what a request does to a key. The key's line travels in its header, and a
//! lock counts the waiters that only its leader knows. Whatever waiters change completes by the
//! ordered path.

use super::Run;
use crate::awaited::{self, Overtaken};
use crate::keyspace::Slot;
use crate::program::Program;
use crate::{Command, Key};

impl Run<'_> {
    /// How many pops of either kind wait for the key outside its line, here or where it was locked.
    pub(super) fn waiters(&self, key: &Key) -> usize {
        let Some(awaited) = self.awaited.filter(|_| key.user_name().is_some()) else { return 0 };
        self.carried_waiters.get(key).copied().unwrap_or_else(|| awaited.all_waiters(key))
    }

    /// Whether the key is past its time at `date_ms`, unless it is kept for its waiters, and each
    /// of the `requests` is one of theirs.
    pub(super) fn has_expired(&self, slot: &Slot, date_ms: u64, requests: &[Command]) -> bool {
        if !slot.header.is_overdue(date_ms) {
            return false;
        }
        let has_waited = |request: &Command| {
            Program::decode(&request.program)
                .is_some_and(|it| awaited::has_waited_for(&it, slot.key))
        };
        let waiters = self.waiters(slot.key) + awaited::listed_for(&slot.header);
        let is_kept = slot.header.value.members() > 0
            && awaited::outlasts_deadline(slot, waiters, date_ms)
            && requests.iter().all(has_waited);
        if is_kept {
            self.date.go_by();
        }
        !is_kept
    }

    /// A lock on the whole shard keeps the waiters' pops out until it is flushed.
    pub(super) fn note_flush(&self) {
        if self.awaited.is_some_and(|it| it.is_serving(&it.keys(), self.cells)) {
            self.overtaken.set(Some(Overtaken::Waiters));
        }
    }

    /// Whom the program would get ahead of by turning the `originals` into the `copies`.
    pub(super) fn overtaken_by(
        &self,
        program: &Program,
        (originals, copies): (&[&Slot], &mut [Slot]),
    ) -> Option<Overtaken> {
        let mut overtaken = None;
        for (found, slot) in originals.iter().zip(copies) {
            let unlisted = self.awaited.map(|_| |_: &_| self.waiters(found.key));
            let found = (&found.header, &found.edits);
            if let Some(whom) = awaited::overtaken(program, found, slot, self.date, unlisted) {
                overtaken.get_or_insert(whom);
                awaited::drop_idle_line(slot, self.date);
                self.date.go_by();
            }
        }
        overtaken
    }
}
