//! Fetches from memory what the next calls on a client will need.
//!
//! A client's work on one message is short, and most of its time would go in waiting for memory
//! that it last used a round trip ago. So a worker shows it a whole round's messages first, and
//! those waits overlap. None of this changes any state.

use std::slice::from_ref;

use onetrip_commands::Command;

use super::ShardClient;
use super::pending::Id;
use crate::message::ClientBody;
use crate::prefetch::prefetch;

impl<T> ShardClient<T> {
    /// This command is about to be submitted.
    pub(crate) fn prefetch_for_command(&self, command: &Command) {
        self.prefetch_itself();
        command.keys.first().inspect(|key| self.hints.prefetch(key.tag()));
    }

    /// This answer is about to be handled.
    pub(crate) fn prefetch_for_answer(&self, answer: &ClientBody) {
        self.prefetch_itself();
        let id = match *answer {
            ClientBody::Executed { id, .. } | ClientBody::Recorded { id, .. } => Id::Write(id.seq),
            ClientBody::ReadValue { ticket, .. } | ClientBody::Probed { ticket, .. } => {
                Id::Read(ticket)
            }
            _ => return,
        };
        self.pending.get(id).inspect(|&pending| prefetch(from_ref(pending)));
    }

    fn prefetch_itself(&self) {
        prefetch(from_ref(self));
        if let Some(view) = &self.view {
            prefetch(&view.voters);
            prefetch(&view.witnesses);
        }
    }
}
