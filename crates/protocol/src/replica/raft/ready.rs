//! What Raft asks to have saved, sent and applied, and how it is told that this is done.

use super::members::conf_state;
use super::{Entry, HardState, Message, MessageType, Raft};
use crate::ids::{Index, ReplicaId, Term};
use crate::state::State;

/// All the work that Raft has made since the last one.
pub struct Ready {
    /// For [`Raft::handle_synced`].
    pub number: u64,
    /// Whether there are entries, a snapshot, a term or a vote to save.
    pub must_sync: bool,
    /// The index of a snapshot that replaces the log, before `entries` are added.
    pub snapshot: Option<Index>,
    pub entries: Vec<Entry>,
    /// A leader's messages need not wait for its own disk (thesis, 10.2.1).
    pub send_now: Vec<Message>,
    pub send_when_synced: Vec<Message>,
    /// Entries that are committed and on our disk. Apply them, then call [`Raft::note_applied`].
    pub committed: Vec<Entry>,
}

impl Raft {
    pub fn has_ready(&self) -> bool {
        self.node.has_ready()
    }

    /// Takes the work that is waiting, if any, and adds its entries to [`Raft::log`].
    pub fn take_ready(&mut self) -> Option<Ready> {
        if !self.has_ready() {
            return None;
        }
        let mut raw = self.node.ready();
        let ready = Ready {
            number: raw.number(),
            must_sync: raw.must_sync(),
            snapshot: (!raw.snapshot().is_empty()).then(|| raw.snapshot().get_metadata().index),
            entries: raw.take_entries(),
            send_now: raw.take_messages(),
            send_when_synced: raw.take_persisted_messages(),
            committed: raw.take_committed_entries(),
        };
        if ready.entries.first().is_some_and(|first| first.index <= self.log().last()) {
            self.last_replacing = ready.number;
        }
        self.log_mut().append(&ready.entries);
        self.node.advance_append_async(raw);
        Some(ready)
    }

    /// Whether one of [`Ready::send_when_synced`] may go at once, if `synced_term` is on disk.
    ///
    /// Raft saves its state before it answers anything (thesis, 3.8). But raft-rs's answer to a
    /// heartbeat confirms no entry and casts no vote: it promises only the term. If it waited
    /// behind entries, a slow disk would look like a dead node.
    pub fn may_precede_sync(message: &Message, synced_term: Term) -> bool {
        message.msg_type == MessageType::MsgHeartbeatResponse && message.term == synced_term
    }

    /// The term, the vote and the commit index, as they are to be saved.
    pub fn hard_state(&self) -> HardState {
        self.node.raft.hard_state()
    }

    /// The [`Ready`] with this number is on disk, and so are all before it.
    ///
    /// One leader may replace an entry, and the next put it back, while its first save is still
    /// under way. raft-rs would take that save for the last, and the store could get the entry
    /// while the disk has the other. So it hears nothing until every replacement is on disk.
    pub fn handle_synced(&mut self, number: u64) {
        if number >= self.last_replacing {
            self.within_holders(|raft| raft.node.on_persist_ready(number));
        }
    }

    /// The committed entries through `index` have been applied.
    pub fn note_applied(&mut self, index: Index) {
        self.node.advance_apply_to(index);
    }

    /// Offers a snapshot that ends at `state`, from the leader of `term`. True if it replaces our
    /// log, which the next [`Ready`] then says. Any earlier snapshot must have been taken.
    ///
    /// Raft's leader sends a snapshot in messages (thesis, 5.1). Our hosts stream the cells, and
    /// make them durable before this call. We then make up the message, so that raft-rs decides by
    /// its usual rules whether the snapshot is of use.
    pub fn install_snapshot(&mut self, from: ReplicaId, term: Term, state: &State) -> bool {
        assert!(self.node.snap().is_none());
        let mut message = Message { term, ..self.message_from(from, MessageType::MsgSnapshot) };
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (state.index, state.term);
        metadata.set_conf_state(conf_state(&state.members));
        let is_taken = self.node.step(message).is_ok() && self.node.snap().is_some();
        if is_taken {
            self.log_mut().restart_after_snapshot(state.index, state.term);
            // raft-rs's own call for this refuses until the install is synced, but a campaign in
            // between would look for unapplied entries that are gone.
            self.node.raft.raft_log.applied = state.index;
        }
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::{Disk, voter};
    use crate::replica::raft::Log;
    use crate::settings::ReplicaSettings;

    /// The store would get the entry, and a crash could leave the log with the second leader's.
    #[test]
    fn an_entry_that_was_replaced_and_came_back_is_applied_only_once_it_is_saved_again() {
        let (state, settings) =
            (State::initial((0..5).map(voter).collect()), ReplicaSettings::new(5));
        let log = Log::open(&state, HardState::default(), None, Box::<Disk>::default(), &settings);
        let mut raft = Raft::open(voter(0), &settings, log.unwrap()).unwrap();
        let index = state.index + 1;
        let mut append = |leader, term, entry_term, commit| {
            let mut message = raft.message_from(voter(leader), MessageType::MsgAppend);
            (message.term, message.commit) = (term, commit);
            (message.index, message.log_term) = (state.index, state.term);
            message.entries.push(Entry { index, term: entry_term, ..Entry::default() });
            raft.step(message);
            raft.take_ready().unwrap().number
        };
        let saves = [append(1, 5, 5, 0), append(2, 6, 6, 0), append(1, 7, 5, index)];

        let applied = saves.map(|number| {
            raft.handle_synced(number);
            raft.take_ready().map_or(0, |ready| ready.committed.len())
        });
        assert_eq!(applied, [0, 0, 1]);
    }
}
