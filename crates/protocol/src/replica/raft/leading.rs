//! Taking the lead without an election, proposing entries, and giving the lead up.

use super::{Entry, HEARTBEAT_TICKS, Raft, Role};
use crate::ids::{Index, ReplicaId, Term};
use crate::settings::TICK_US;

impl Raft {
    /// Whether the handoff entry at this position ends our log, is synced, and is of the current
    /// term, and whether we may lead at all.
    pub fn can_accept_handoff(&self, term: Term, index: Index) -> bool {
        (self.term(), self.persisted_index(), self.last_index()) == (term, index, index)
            && self.is_voter()
    }

    /// Becomes leader without an election, on the strength of a handoff entry that names us.
    ///
    /// Unlike Raft's leadership transfer (thesis, 3.10), this keeps the term, so witnesses' records
    /// stay valid. Raft allows one leader in a term (figure 3.2) so that an index and a term name
    /// one entry. They still do: the old leader appends nothing after its handoff entry, and we
    /// append only after it. Our log is the old leader's, so it has all that is committed. The
    /// caller must accept each entry at most once, even across restarts: see
    /// [`crate::replica::handoff`].
    ///
    /// `streaming` has the followers that were sent the old leader's whole log, each with the index
    /// that it had confirmed. That was in this term, so it holds for us too, and we need not hold
    /// up the log for a round trip by probing them.
    pub fn accept_handoff(&mut self, term: Term, index: Index, streaming: &[(ReplicaId, Index)]) {
        assert!(self.can_accept_handoff(term, index));
        let raft = &mut self.node.raft;
        // raft-rs lets only a candidate become leader, and its own way to become one raises the
        // term.
        raft.state = Role::Candidate;
        raft.become_leader();
        let own_id = raft.id;
        for &(id, matched) in streaming.iter().filter(|(id, _)| id.0 != own_id) {
            if let Some(progress) = raft.mut_prs().get_mut(id.0) {
                progress.matched = matched;
                progress.become_replicate();
                progress.next_idx = index + 1;
            }
        }
    }

    /// Gives a new leader two election timeouts, not one, in which to hear from a majority.
    ///
    /// Raft deposes a leader that has not heard from one for a timeout (thesis, 6.2), so that its
    /// clients look elsewhere. Safety does not depend on that. Later answers come in a steady
    /// stream however long each takes, but the first ones need a whole round trip. A slow node
    /// would be deposed before it had them, and then be handed the lead again.
    pub fn waive_first_quorum_check(&mut self) {
        self.assert_leads();
        self.node.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.recent_active = true);
    }

    /// Lets one tick pass, which may send heartbeats, or depose us for want of a quorum.
    ///
    /// A host skips the ticks that a long round has made it miss, while the followers go by their
    /// clocks. So a tick that took as long as heartbeats are apart always sends one.
    pub fn tick_leader(&mut self, took_us: u64) {
        self.assert_leads();
        if took_us >= HEARTBEAT_TICKS as u64 * TICK_US {
            self.node.ping();
        }
        self.node.tick();
    }

    /// Becomes a follower in the same term.
    ///
    /// Raft's leader does so when it has lost its majority (thesis, 6.2) or been removed (4.2.2).
    /// Ours also does when it cannot commit, or has handed off. This keeps the term, the vote and
    /// the log, so to the others it is like a restart, which is safe at any moment.
    pub fn step_down(&mut self) {
        self.assert_leads();
        self.node.raft.become_follower(self.term(), raft_rs::INVALID_ID);
    }

    /// Appends an entry with `data` to the log, and returns it.
    pub fn propose(&mut self, data: Vec<u8>) -> &Entry {
        // A follower would pass the proposal to its leader, behind our back.
        self.assert_leads();
        self.node.propose(Vec::new(), data).expect("a leader that is a voter can propose");
        self.node.raft.raft_log.unstable.entries.last().expect("it was just proposed")
    }

    /// The size of the entries that [`Raft::log`] does not have yet.
    pub fn proposed_bytes(&self) -> usize {
        self.node.raft.raft_log.unstable.entries_size
    }
}
