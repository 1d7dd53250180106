//! Answers in place of a voter whose disk is gone, so that [everybody](super::ballots) can answer.
//!
//! Everybody's votes are safe because at most a minority of regions have forgotten anything. A
//! region that has replaced its lost voter is no longer one of those, and its new voter may be the
//! only one that remembers. Any node of the region may hold that voter, and none can tell what the
//! others hold. So the answer goes from node to node, and reaches the candidate only if no voter on
//! its way has a longer log. Nothing is saved, and each node adds the nodes that its own map lists.
//!
//! A list of records needs no such care. It goes to a replica that has won its election, and so
//! knows of every replacement before its term.

use super::Replica;
use super::ballots::{is_pre_vote, is_request};
use crate::ids::{NodeId, ReplicaId};
use crate::message::{Ballot, LostVote, PeerBody, PeerMessage, Recipient, RecordPage};
use crate::node::DiskId;
use crate::sabotage::{Break, broken};

/// What a node has, of all that bears on one shard's lost voters.
pub struct Site<'a> {
    /// This node.
    pub node: NodeId,
    /// The disk that it runs on.
    pub disk: DiskId,
    /// The nodes of its region that have not been removed. Empty until the map is known.
    pub region_nodes: &'a [NodeId],
    /// Its replica of the shard. A host that has yet to open it must not answer.
    pub replica: Option<&'a Replica>,
}

impl Site<'_> {
    /// What the node sends if `message` asks a lost replica, or is the answer for one on its way
    /// through the region. Any other message is for the node's replica.
    pub fn answer_for_lost(&self, message: &PeerMessage) -> Option<PeerMessage> {
        match (message.to, &message.body) {
            (Recipient::Node(_), PeerBody::Lost(vote)) => self.pass_on(vote.clone()),
            (Recipient::Replica(lost), &PeerBody::Ballot(Ballot { ref raft, sender, .. }))
                if is_request(raft) && self.has_lost(lost) =>
            {
                self.pass_on(Box::new(LostVote {
                    lost,
                    candidate: message.from,
                    boot: sender,
                    term: raft.term,
                    is_pre_vote: is_pre_vote(raft),
                    log_end: (raft.log_term, raft.index),
                    agreed: Vec::new(),
                    awaited: Vec::new(),
                }))
            }
            (Recipient::Replica(lost), &PeerBody::ListRecords { term, after, boot, .. })
                if self.has_lost(lost) =>
            {
                let page = RecordPage { after, records: Vec::new(), more: false, is_sure: false };
                let body = PeerBody::RecordIds { term, boot, page };
                Some(PeerMessage { from: lost, to: Recipient::Replica(message.from), body })
            }
            _ => None,
        }
    }

    /// A replica that has merely retired is not lost, and stays silent.
    fn has_lost(&self, id: ReplicaId) -> bool {
        self.replica.is_none_or(|replica| replica.id() != id)
            && (!id.is_of_disk(self.disk) || broken(Break::RetiredCountsAsLost))
    }

    fn pass_on(&self, mut vote: Box<LostVote>) -> Option<PeerMessage> {
        let knows_better = |Replica { core, .. }: &Replica| {
            // One that has just been opened has yet to replay the entry that made it a voter.
            let may_be_voter =
                core.raft.is_voter() || core.committed.index < core.raft.commit_index();
            may_be_voter && core.raft.log_end() > vote.log_end
        };
        if self.region_nodes.is_empty()
            || self.replica.is_some_and(knows_better) && !broken(Break::ReplacedCountsAsLost)
        {
            return None;
        }
        vote.agreed.push(self.node);
        vote.awaited.extend(self.region_nodes);
        vote.awaited.retain(|node| !vote.agreed.contains(node));
        vote.awaited.sort_unstable();
        vote.awaited.dedup();
        let to = match vote.awaited.first().filter(|_| !broken(Break::MovedCountsAsLost)) {
            Some(&node) => Recipient::Node(node),
            None => Recipient::Replica(vote.candidate),
        };
        // A message must name its sender's node, which may have no replica.
        let from = ReplicaId::new(self.node, vote.lost.region(), 0);
        Some(PeerMessage { from, to, body: PeerBody::Lost(vote) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use crate::ids::{Index, Now};
    use crate::replica::raft::{Entry, HardState};
    use crate::replica::{LogReader, Saved};
    use crate::settings::ReplicaSettings;
    use crate::state::State;

    struct OneTerm;

    impl LogReader for OneTerm {
        fn entries(&self, from: Index, until: Index, _: u64) -> Vec<Entry> {
            (from..until).map(|index| Entry { index, term: 1, ..Entry::default() }).collect()
        }

        fn entries_if_ready(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry> {
            self.entries(from, until, max_bytes)
        }
    }

    /// Whether the answer gets past a longer log that has just been opened with this commit index,
    /// and whose store knows it as a learner.
    fn passes_learner(commit: Index) -> bool {
        let voters = Vec::from_iter((0..3).map(|region| ReplicaId::new(region.into(), region, 1)));
        let (successor, mut state) = (ReplicaId::new(3, 1, 1), State::initial(voters.clone()));
        state.members.learners.push(successor);
        let saved = Saved {
            state: Some(codec::encode(&state)),
            hard_state: HardState { commit, ..HardState::default() },
            log: Some((2, 5)),
            ..Saved::default()
        };
        let (settings, now) = (ReplicaSettings::new(3), Now { mono_us: 0, wall_ms: 1 });
        let replica = Replica::open(successor, 0, settings, saved, Box::new(OneTerm), 0, now);
        let site =
            Site { node: 3, disk: 0, region_nodes: &[1, 3], replica: Some(&replica.unwrap()) };
        let vote = LostVote {
            lost: voters[1],
            candidate: voters[0],
            boot: 0,
            term: 2,
            is_pre_vote: false,
            log_end: (1, 1),
            agreed: vec![1],
            awaited: vec![3],
        };
        site.pass_on(Box::new(vote)).is_some()
    }

    #[test]
    fn a_learner_that_has_yet_to_replay_its_log_may_be_a_voter() {
        assert!(passes_learner(1), "a learner cannot campaign, so it must stop nobody");
        assert!(!passes_learner(5));
    }
}
