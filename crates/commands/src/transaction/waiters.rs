//! What a transaction's steps know of the [waiters](crate::awaited) for their keys.
//!
//! Only the decision sees what a request does to a key. The key's line travels in its header, and a
//! lock counts the waiters that only its leader knows. Whatever waiters change completes by the
//! ordered path.

use super::Run;
use crate::awaited::{self, Awaited, Overtaken};
use crate::keyspace::Slot;
use crate::program::Program;
use crate::{Command, Key};

impl Run<'_> {
    /// How many pops of either kind wait for the key outside its line, here or where it was locked.
    pub(super) fn waiters(&self, key: &Key) -> usize {
        let Some(awaited) = self.awaited.filter(|_| key.user_name().is_some()) else { return 0 };
        self.carried_waiters.get(key).copied().unwrap_or_else(|| awaited.all_waiters(key))
    }

    /// Whether the key is past its time at `date_ms`, and is not kept for its waiters. Another
    /// shard's leader has kept one if it has locked it.
    pub(super) fn has_expired(&self, slot: &Slot, date_ms: u64) -> bool {
        if !slot.header.is_overdue(date_ms) {
            return false;
        }
        let is_kept = slot.header.value.members() > 0
            && (self.carried_waiters.contains_key(slot.key)
                || awaited::listed_for(&slot.header) > 0
                    && self.keys.binary_search(slot.key).is_err()
                || self.awaited.is_some_and(|it| it.keeps(slot, date_ms)));
        if is_kept {
            self.date.go_by();
        }
        !is_kept
    }

    /// The first of the `requests` that must wait until one of the `slots` has expired, with its
    /// key. Only its waiters' tries may have a key that is kept.
    pub(super) fn first_behind_expiry<'s>(
        requests: &[Command],
        slots: impl Iterator<Item = &'s Slot<'s>>,
        date_ms: u64,
    ) -> Option<(usize, Key)> {
        let kept = slots.filter(|slot| slot.header.is_overdue(date_ms));
        let first_for = |slot: &Slot| {
            let is_behind = |request: &Command| {
                request.keys.binary_search(slot.key).is_ok()
                    && !Program::decode(&request.program)
                        .is_some_and(|it| awaited::has_waited_for(&it, slot.key))
            };
            Some((requests.iter().position(is_behind)?, slot.key.clone()))
        };
        kept.filter_map(first_for).min()
    }

    /// A lock on the whole shard keeps the waiters' pops out until it is flushed.
    pub(super) fn note_flush(&self, is_granted: bool) {
        let must_wait = |it: &Awaited| it.delays_flush(self.cells, self.date.now_ms);
        if self.awaited.is_some_and(must_wait) && is_granted {
            self.overtaken.set(Some(Overtaken::Waiters));
        }
    }

    /// Whom the program would get ahead of by turning the `originals` into the `copies`.
    pub(super) fn overtaken_by(
        &self,
        program: &Program,
        (originals, copies): (&[&Slot], &[Slot]),
    ) -> Option<Overtaken> {
        let whom = originals.iter().zip(copies).filter_map(|(found, slot)| {
            let awaited = self.awaited.map(|it| (it, |_: &_| self.waiters(found.key)));
            awaited::overtaken(program, (&found.header, &found.edits), slot, self.date, awaited)
        });
        whom.max().inspect(|_| _ = self.date.go_by())
    }
}
