//! Has a pipeline's reads wait for room, where their replies would otherwise end the connection.
//! [`crate::replies`] says which can.

use onetrip_driver::Sent;

use super::batch::SKIPPED;
use super::state::Session;

/// Replies may take this part of what their user may hold.
const PART_OF_ALLOWANCE: usize = 16;

impl Session {
    fn room_for_replies(&self) -> usize {
        self.shared.budget.allowance_bytes(&self.account()) / PART_OF_ALLOWANCE
    }

    /// Frees the memory that only spares a client from sending a batch again, or a read from
    /// running again.
    pub fn make_room(&mut self) {
        self.kept.iter_mut().for_each(|kept| kept.forget());
        self.drop_replies_beyond(self.room_for_replies());
    }

    /// Call when replies have been collected.
    pub(super) fn take_back_refused_reads(&mut self) {
        if self.replies.has_refused_read() && !self.is_detached {
            self.drop_replies_beyond(usize::MAX);
        }
    }

    fn drop_replies_beyond(&mut self, room_bytes: usize) {
        // A command that waits for earlier replies waits for these too.
        let is_starting = self.suspended.as_ref().is_some_and(|it| !it.behind_earlier);
        // One at the door has sent nothing yet, so it can be made to wait for them.
        let can_wait = self.is_at_door() && self.batch.is_none();
        let may_write = is_starting && !can_wait || self.has_unsent();
        self.replies.drop_beyond(room_bytes, &SKIPPED, may_write);
        if can_wait && self.replies.has_dropped() {
            self.suspended.iter_mut().for_each(|suspended| suspended.behind_earlier = true);
        }
    }

    /// Whether the next reply can stay where it is until the client has taken the earlier ones.
    pub fn can_wait_for_room(&self) -> bool {
        self.replies.may_drop_next()
    }

    /// Call when there is room for more output.
    pub(super) fn read_again(&mut self) {
        if !self.replies.has_dropped() {
            return;
        }
        for (command, recipient, ticket) in self.replies.take_dropped(self.room_for_replies()) {
            match command.read_only {
                true => self.send(command, recipient, ticket),
                // It has run, and only fetches its reply.
                false => self.send_in_stream(command, Sent::own_work(), (recipient, ticket)),
            }
        }
    }
}
