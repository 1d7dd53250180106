//! Fetches from memory what the next calls on a client will need.
//!
//! A client's work on one message is short, and most of its time would go in waiting for memory
//! that it last used a round trip ago. So a worker shows it a whole round's messages first, and
//! those waits overlap. None of this changes any state.

use onetrip_commands::Command;

use super::ShardClient;
use super::pending::Id;
use crate::ids::Seq;
use crate::message::{ClientBody, ToClient};
use crate::prefetch::{prefetch, prefetch_value};

/// An answer about more requests than this is rare.
const MOST_REQUESTS: usize = 8;

impl<T> ShardClient<T> {
    /// This command is about to be submitted.
    pub(crate) fn prefetch_for_command(&self, stream: u64, command: &Command) {
        self.prefetch_view();
        self.pending.prefetch_next(command.read_only);
        let Some(keys @ [first, ..]) = command.keys.get(..command.keys.len().min(4)) else {
            return;
        };
        let footprint = self.footprint(stream, keys);
        footprint.keys.iter().for_each(|&key| self.newest_writes.prefetch(key));
        for &line in &footprint.lines {
            self.line_ends.prefetch(line);
            self.open_reads.prefetch(line);
        }
        if !command.read_only {
            self.hints.prefetch(first.tag());
        }
    }

    /// This answer is about to be handled. A first call fetches the way to its requests, and one
    /// that `is_whole` fetches those.
    pub(crate) fn prefetch_for_answer(&self, answer: &ToClient, is_whole: bool) {
        match is_whole {
            true => self.prefetch_view(),
            false => _ = self.view.as_deref().inspect(|&view| prefetch_value(view)),
        }
        let fetch = |id| self.pending.prefetch(id, is_whole);
        match answer.body {
            ClientBody::Executed { id, .. } => {
                self.awaiting_order.back().inspect(|&last| prefetch_value(last));
                fetch(Id::Write(id.seq))
            }
            ClientBody::ReadValue { ticket, .. } => fetch(Id::Read(ticket)),
            ClientBody::Recorded { id, count, .. } => {
                let run = (id.seq..=Seq::MAX).take(MOST_REQUESTS.min(count.into()));
                run.map(Id::Write).for_each(fetch)
            }
            ClientBody::Probed { ticket, .. } => {
                let unconfirmed = self.probed[usize::from(answer.from.region())] + 1..=ticket;
                unconfirmed.rev().take(MOST_REQUESTS).map(Id::Read).for_each(fetch)
            }
            _ => {}
        }
    }

    fn prefetch_view(&self) {
        if let Some(view) = &self.view {
            prefetch(&view.voters);
            prefetch(&view.witnesses);
        }
    }
}
