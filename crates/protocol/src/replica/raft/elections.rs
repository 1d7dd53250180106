//! The election timer, and what a vote carries. [`crate::replica::election`] chooses the times.
//!
//! Raft's safety does not depend on timing (thesis, 3.9), and neither does any read of ours. So
//! whatever only moves a timer is safe. A follower's *lease* is merely the election timeout after a
//! leader's message, during which it refuses its votes to others (4.2.3).

use super::{EntryId, MAX_TIMEOUTS, Message, MessageType, Raft, Role};
use crate::ids::{Index, ReplicaId, Term};
use crate::sabotage::{Break, broken};

impl Raft {
    /// The election timeout, which is also the length of a lease.
    pub fn timeout_ticks(&self) -> usize {
        self.node.raft.election_timeout()
    }

    /// The ticks since we last heard from the leader, voted or campaigned.
    pub fn elapsed_ticks(&self) -> usize {
        self.node.raft.election_elapsed
    }

    /// Lets one tick pass, and campaigns if `timeout_ticks` have then elapsed. True if it did.
    ///
    /// Raft draws each timeout at random (thesis, 3.4). Ours come from the caller, so that the best
    /// replica campaigns first, and so that a simulation can be replayed. raft-rs draws a new one
    /// at every change of role, from an unseeded source, so we overwrite it before each tick.
    pub fn tick_follower(&mut self, timeout_ticks: usize) -> bool {
        assert_ne!(self.role(), Role::Leader);
        let longest = MAX_TIMEOUTS * self.timeout_ticks() - 1;
        self.node.raft.set_randomized_election_timeout(timeout_ticks.min(longest));
        self.node.tick()
    }

    /// Acts as if the leader had been silent for exactly one election timeout.
    ///
    /// Raft waits for that time to pass (thesis, 4.2.3), but we may know sooner that the leader is
    /// dead. If we are wrong, a majority still hears from it and refuses our pre-vote.
    pub fn expire_lease(&mut self) {
        assert_eq!(self.role(), Role::Follower);
        self.node.raft.election_elapsed = self.timeout_ticks();
    }

    /// Acts as if the leader had been silent for at least `ticks`. This undoes the renewal by
    /// messages that it sent before it died, and is as safe as [`Raft::expire_lease`].
    pub fn backdate_lease(&mut self, ticks: usize) {
        assert_eq!(self.role(), Role::Follower);
        self.node.raft.election_elapsed = self.elapsed_ticks().max(ticks);
    }

    /// Takes [`Raft::expire_lease`] back, with any round of pre-votes that has followed. `leader`
    /// must have led the current term, so this is what its next heartbeat would do (thesis, 3.4).
    pub fn renew_lease(&mut self, leader: ReplicaId) {
        if matches!(self.role(), Role::Follower | Role::PreCandidate) {
            self.node.raft.become_follower(self.term(), leader.0);
        }
    }

    /// Whether we ignore candidates, since we have lately heard the leader.
    pub fn has_lease(&self) -> bool {
        self.known_leader().is_some() && self.elapsed_ticks() < self.timeout_ticks()
    }

    /// Acts as if the leader had been silent for so many ticks more.
    pub fn shorten_lease(&mut self, ticks: usize) {
        self.node.raft.election_elapsed += ticks;
    }

    /// Gives up a round of pre-votes in favour of a rival's.
    ///
    /// Raft lets both go on, and settles a split vote by random timeouts (thesis, 3.4). A
    /// pre-candidate has changed neither its term nor its vote (9.6), so it has nothing to undo.
    pub fn withdraw_candidacy(&mut self) {
        assert_eq!(self.role(), Role::PreCandidate);
        self.node.raft.become_follower(self.term(), raft_rs::INVALID_ID);
    }

    /// Campaigns without waiting for a timeout (thesis, 3.4), which only serves to keep voters from
    /// competing. The only voter wins at once, and raft-rs requires a new leader's log to be saved.
    pub fn campaign_alone(&mut self) {
        assert_eq!(self.persisted_index(), self.last_index());
        self.node.campaign().expect("campaigning has no errors");
    }

    /// Steps down and campaigns for the next term at once, as a transferee does in Raft (thesis,
    /// 3.10). It asks for no pre-votes, and voters do not wait for our lease to end.
    pub fn campaign_as_leader(&mut self) {
        self.assert_leads();
        assert!(self.may_campaign_as_leader());
        self.campaign_at_once();
    }

    /// Gives up this candidacy, and campaigns for the next term in the same way. To Raft, the votes
    /// were lost and the election has timed out (thesis, 3.4).
    pub fn campaign_again(&mut self) {
        assert_eq!(self.role(), Role::Candidate);
        self.campaign_at_once();
    }

    fn campaign_at_once(&mut self) {
        self.node.raft.become_follower(self.term(), raft_rs::INVALID_ID);
        let order = self.message_from(ReplicaId(self.node.raft.id), MessageType::MsgTimeoutNow);
        self.node.raft.step(order).expect("campaigning has no errors");
    }

    /// False while a committed change of members may be unapplied, since raft-rs then refuses.
    pub fn may_campaign_as_leader(&self) -> bool {
        self.may_change_members() || self.node.raft.raft_log.applied == self.commit_index()
    }

    /// Becomes a follower in `term`, if that is later than ours, as any message of that term would
    /// have us do (thesis, 3.3).
    pub fn enter_term(&mut self, term: Term) {
        if term > self.term() {
            self.node.raft.become_follower(term, raft_rs::INVALID_ID);
        }
    }

    /// Whether `message` is a vote or a pre-vote, or asks for one.
    pub fn is_ballot(message: &Message) -> bool {
        matches!(
            message.msg_type,
            MessageType::MsgRequestPreVote
                | MessageType::MsgRequestPreVoteResponse
                | MessageType::MsgRequestVote
                | MessageType::MsgRequestVoteResponse
        )
    }

    /// Takes such messages out of those that wait for the next [`Ready`](super::Ready). They must
    /// not be sent before that is synced.
    ///
    /// In Raft every vote counts alike (thesis, 3.4). Ours travel with what is known of their
    /// senders' disks, and [the caller](crate::replica::ballots) decides when they suffice.
    pub fn take_ballots(&mut self) -> Vec<Message> {
        let waiting = &mut self.node.raft.msgs;
        let mut ballots: Vec<_> = waiting.extract_if(.., |it| Raft::is_ballot(it)).collect();
        ballots.iter_mut().for_each(|ballot| self.add_log_end(ballot));
        ballots
    }

    /// The term and the index of our last entry, in the order by which logs are compared.
    pub fn log_end(&self) -> (Term, Index) {
        (self.node.raft.raft_log.last_term(), self.last_index())
    }

    /// Whether a candidate whose log ends as `request` says must be refused our vote for it.
    pub fn has_longer_log_than(&self, request: &Message) -> bool {
        request.term >= self.term()
            && !self.node.raft.raft_log.is_up_to_date(request.index, request.log_term)
    }

    /// Makes `message`, if it answers a request for our vote, say where our log ends.
    ///
    /// Raft's votes say only yes or no (thesis, figure 3.1). The vote leaves once all that we have
    /// appended is synced, so it promises as much as the answer to an append would.
    fn add_log_end(&self, message: &mut Message) {
        if message.msg_type == MessageType::MsgRequestVoteResponse && message.term == self.term() {
            let log = &self.node.raft.raft_log;
            (message.index, message.log_term) = (log.last_index(), log.last_term());
        }
    }

    /// Counts `voter` as having our log up to where its own ended, if that entry is in ours. It
    /// must have told us so in the current term.
    ///
    /// Raft's new leader finds that place by probing (thesis, 3.5), which takes a round trip or
    /// two. Two logs that share an entry are equal up to it (the Log Matching Property). And a
    /// voter that is in our term takes no entries from earlier leaders, so none of them can cut its
    /// log back.
    pub fn confirm_log_end(&mut self, voter: ReplicaId, end: EntryId) {
        self.assert_leads();
        let EntryId { index, term } = end;
        if self.node.raft.raft_log.match_term(index, term)
            || broken(Break::TrustAnyLogEnd) && index <= self.last_index()
        {
            let is_probe = |message: &Message| {
                message.to == voter.0 && message.msg_type == MessageType::MsgAppend
            };
            self.node.raft.msgs.retain(|message| !is_probe(message));
            let answer =
                Message { index, ..self.message_from(voter, MessageType::MsgAppendResponse) };
            // This fails only if the voter is no longer a member.
            _ = self.within_holders(|raft| raft.node.step(answer));
        }
    }
}
