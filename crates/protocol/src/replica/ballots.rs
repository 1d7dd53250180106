//! Asks for votes, gives them and counts them, when some voters may have old disks.
//!
//! Raft's majority is safe only if its voters remember. So a sure candidate needs a majority of
//! [sure](super::standing) votes, and any other needs everybody's. Raft is shown no vote until they
//! suffice. Pre-votes are counted alike, so that a candidate that cannot win disturbs nobody.
//!
//! A voter whose disk is gone would never answer, and a power cut that cost a disk would then stop
//! the shard for good. So its node [says that it is lost](super::lost), which counts towards
//! everybody but is no vote.
//!
//! A voter that the candidate's log [bars](crate::fence) is no part of a majority. One that it
//! excuses is no part of everybody either, if all the others really vote. Were some of those lost,
//! the fence might have been lifted in their name.
//!
//! A winner by everybody's votes takes it that all its rivals have given up. But a voter that is
//! being replaced, or that replaces one, may be none of the winner's voters. Such a candidate
//! must therefore win two terms in a row.

use std::collections::{BTreeMap, BTreeSet};

use super::raft::{Message, MessageType, Role};
use super::roll_call::Roll;
use super::{Context, Core, Replica, vote_piggyback};
use crate::fence::Fence;
use crate::ids::{ReplicaId, Term, majority};
use crate::message::{Ballot, LostVote, PeerBody};
use crate::node::BootId;
use crate::sabotage::{Break, broken};

/// The answers to our last round of requests for votes or pre-votes.
#[derive(Default)]
pub struct Tally {
    /// The term that is asked for.
    term: Term,
    is_pre_vote: bool,
    roll: Roll,
    /// Each with whether its sender was sure.
    grants: BTreeMap<ReplicaId, (Message, bool)>,
    lost: BTreeSet<ReplicaId>,
    /// The voters that have [answered from memory](super::detours).
    unsaved: BTreeSet<ReplicaId>,
    /// A sure majority voted for us in the term before.
    follows_a_win: bool,
}

impl Tally {
    /// Whether we are still waiting for answers to that round.
    fn is_open(&self, core: &Core, term: Term, is_pre_vote: bool) -> bool {
        let role = if is_pre_vote { Role::PreCandidate } else { Role::Candidate };
        (self.term, self.is_pre_vote) == (term, is_pre_vote)
            && core.raft.role() == role
            && core.term() + Term::from(is_pre_vote) == term
    }

    fn is_answered_by(&self, core: &Core, vote: &LostVote) -> bool {
        vote.boot == core.standing.boot && self.is_open(core, vote.term, vote.is_pre_vote)
    }

    fn has_sure_majority(&self, core: &Core, fence: &Fence) -> bool {
        let is_sure = |id: &ReplicaId, counts_barred| {
            *id == core.id
                || (counts_barred || !fence.barred.contains(id))
                    && self
                        .grants
                        .get(id)
                        .is_some_and(|&(_, is_sure)| is_sure || broken(Break::CountDoubtedVotes))
        };
        let members = &core.committed.members;
        (core.is_sure() || broken(Break::DoubtedCandidateWins))
            && [&members.voters, &members.outgoing].into_iter().all(|half| {
                let counts_barred =
                    core.is_fence_overruled(fence, half) || broken(Break::CountBarredVotes);
                half.is_empty()
                    || half.iter().filter(|id| is_sure(id, counts_barred)).count()
                        >= majority(half.len())
            })
    }

    fn has_everybody(&self, core: &Core, fence: &Fence) -> bool {
        let members = &core.committed.members;
        let voters = members.voters.iter().chain(&members.outgoing);
        let has_voted = |id: &ReplicaId| *id == core.id || self.grants.contains_key(id);
        // Whatever the others forget, a majority then has this term on its disks.
        let is_saved = [&members.voters, &members.outgoing].into_iter().all(|half| {
            let votes = half.iter().filter(|id| has_voted(id) && !fence.barred.contains(id));
            half.is_empty() || votes.count() >= majority(half.len())
        });
        let mut missing =
            voters.filter(|id| !(has_voted(id) || is_saved && self.unsaved.contains(id)));
        missing.clone().all(|id| self.lost.contains(id))
            || missing.clone().all(|id| fence.excused.contains(id))
            // A sure majority remembers all. Barred votes may count, since no rival is left.
            || missing.all(|id| self.lost.contains(id) || core.has_given_up(*id))
                && self.has_sure_majority(core, &Fence::default())
    }

    /// Whether the election would need voters that are [stopping](Core::is_stopping). It goes ahead
    /// all the same if nobody is missing, or if there is a crashed voter to fence.
    fn needs_the_stopping(&self, core: &Core, cx: &Context, fence: &Fence) -> bool {
        let voters = &core.committed.members.voters;
        let (present, absent): (Vec<ReplicaId>, Vec<_>) = voters
            .iter()
            .filter(|id| !fence.barred.contains(id))
            .partition(|&id| *id == core.id || self.grants.contains_key(id));
        let staying = present.iter().filter(|&&id| !core.is_stopping(cx, id)).count();
        self.is_pre_vote
            && staying < majority(voters.len()).min(present.len())
            && !absent.is_empty()
            && !absent.iter().any(|id| core.ended.has_crashed(id.node()))
    }

    /// Whether a sure majority's votes give us only the right to ask for the next term.
    ///
    /// We are in just one half of a joint configuration. Some of the votes may have been forgotten
    /// since, and the other half may have elected a leader for an earlier term without asking us.
    /// That cannot be if a majority had voted in the term before ours when our campaign began: one
    /// of them remembers, so any later winner by everybody's votes has at least our term.
    fn must_win_again(&self, core: &Core) -> bool {
        let members = &core.committed.members;
        let is_in_one_half = !members.outgoing.is_empty()
            && members.voters.contains(&core.id) != members.outgoing.contains(&core.id);
        is_in_one_half
            && !self.is_pre_vote
            && !self.follows_a_win
            && !broken(Break::HalfVoterWinsOnce)
    }
}

pub(super) fn is_request(message: &Message) -> bool {
    matches!(message.msg_type, MessageType::MsgRequestVote | MessageType::MsgRequestPreVote)
}

pub(super) fn is_pre_vote(message: &Message) -> bool {
    use MessageType::{MsgRequestPreVote, MsgRequestPreVoteResponse};
    matches!(message.msg_type, MsgRequestPreVote | MsgRequestPreVoteResponse)
}

impl Replica {
    pub(super) fn handle_ballot(&mut self, cx: &mut Context, from: ReplicaId, ballot: Ballot) {
        if !ballot.is_sure {
            self.roll_call.note(from, ballot.sender);
        }
        let is_for_this_boot = ballot.receiver == Some(self.core.standing.boot);
        if is_request(&ballot.raft) {
            self.enter_term_of_lone_voter(from, &ballot);
            if is_pre_vote(&ballot.raft) && self.core.raft.has_lease() {
                self.election.note_ignored(from, &ballot, cx.now);
            }
            self.handle_request(cx, from, ballot, is_for_this_boot);
        } else if is_for_this_boot || broken(Break::CountVotesForEarlierBoot) {
            self.handle_vote(cx, ballot.raft, ballot.is_sure);
        }
    }

    /// A voter can win its pre-vote, and then be ignored by all since the leader is back. Raft has
    /// its answer to the next heartbeat depose that leader. But if none reaches it, it would stay
    /// alone in its term, and confirm no read for the clients that need it for their majority.
    fn enter_term_of_lone_voter(&mut self, from: ReplicaId, request: &Ballot) {
        if is_pre_vote(&request.raft)
            && request.is_sure
            && self.core.raft.role() == Role::Follower
            && self.core.raft.has_lease()
            && self.core.committed.members.voters.contains(&from)
            && !self.bars(from)
        {
            // It asks about the term after its own.
            self.core.raft.enter_term(request.raft.term.saturating_sub(1));
        }
    }

    fn handle_request(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        ballot: Ballot,
        is_named: bool,
    ) {
        let Ballot { raft: request, sender, is_sure, .. } = ballot;
        let (is_barred, core) = (self.bars(from), &mut self.core);
        // Only the longest log gets everybody's votes, and with a hung disk we cannot lead.
        if core.answers_from_memory(cx)
            && !is_sure
            && !is_barred
            && let Some(append) = core.raft.offer_extension(&request, catch_up_bytes(core))
        {
            core.tell_peer(cx, from, PeerBody::Extension(append));
        // The entries count as our pre-vote, so they wait for our disk as our vote will. Otherwise,
        // with our disk hung, the candidate would go ahead on them, never get our vote, and miss
        // the entries of a voter that it does need. A sure candidate would take them for a sure
        // pre-vote. A doubted one needs them most, since the longest log may not reach everybody.
        } else if (core.is_sure() || !is_sure)
            && !is_barred
            && let Some(append) = core.raft.offer_catch_up(&request, catch_up_bytes(core))
        {
            self.saves.send_when_synced(from, PeerBody::PreVoteCatchUp(append));
            return self.election.note_pre_vote_granted(core, cx, from, is_sure);
        }
        if !is_pre_vote(&request) {
            // A doubted vote counts only in a campaign that began after its sender's restart. And
            // a doubted candidate may have won this very term before, with the vote that Raft would
            // now repeat.
            let is_repeat = request.term <= core.term() && !broken(Break::RepeatVoteForDoubted);
            if !core.is_sure() && !is_named || !is_sure && is_repeat {
                return;
            }
            if core.raft.has_longer_log_than(&request) {
                self.election.note_shorter_candidate(core, cx);
            }
        }
        if self.step_raft(cx, request) {
            self.election.note_pre_vote_granted(&mut self.core, cx, from, is_sure);
        }
        self.send_ballots(cx, Some(sender));
    }

    /// Takes a vote or a pre-vote, granted or not, that was meant for this run.
    pub(super) fn handle_vote(&mut self, cx: &mut Context, vote: Message, is_sure: bool) {
        // A doubted voter takes no entries until it is welcomed.
        if is_sure && !is_pre_vote(&vote) {
            self.vote_piggyback.note_vote(&self.core, &vote);
        }
        if vote.reject || self.core.raft.role() == Role::Leader {
            self.step_raft(cx, vote);
        } else if self.tally.is_open(&self.core, vote.term, is_pre_vote(&vote)) {
            // A relayed copy may come before or after it.
            self.tally.grants.entry(ReplicaId(vote.from)).or_insert((vote, false)).1 |= is_sure;
            self.count_votes(cx);
        }
    }

    pub(super) fn handle_lost(&mut self, cx: &mut Context, lost: ReplicaId, vote: &LostVote) {
        if self.tally.is_answered_by(&self.core, vote) {
            self.tally.lost.insert(lost);
            self.count_votes(cx);
        }
    }

    pub(super) fn handle_unsaved_vote(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        vote: &LostVote,
    ) {
        if self.tally.is_answered_by(&self.core, vote) {
            self.tally.unsaved.insert(from);
            self.count_votes(cx);
        }
    }

    /// Shows Raft the votes, if they suffice. It still wants a majority of real ones.
    fn count_votes(&mut self, cx: &mut Context) {
        let fence = self.core.last_fence();
        let by_everybody = self.tally.has_everybody(&self.core, &fence);
        if !by_everybody
            && (!self.tally.has_sure_majority(&self.core, &fence)
                || self.tally.needs_the_stopping(&self.core, cx, &fence))
        {
            return;
        }
        if !by_everybody && self.tally.must_win_again(&self.core) {
            self.core.raft.campaign_again();
            self.send_ballots(cx, None);
            self.tally.follows_a_win = true;
            return;
        }
        let Tally { is_pre_vote, roll, grants, lost, .. } = std::mem::take(&mut self.tally);
        for (vote, _) in grants.into_values() {
            if by_everybody && !is_pre_vote {
                self.vote_piggyback.note_vote(&self.core, &vote);
            }
            self.core.raft.step(vote);
        }
        if self.core.raft.role() == Role::Leader {
            self.roll_call.note_won(&mut self.core, roll, by_everybody);
            self.core.lost_voters = lost;
        }
        self.vote_piggyback.skip_probes(&mut self.core);
        self.follow_raft_role(cx);
        self.run_advance_copies(cx);
        self.send_ballots(cx, None);
    }

    /// Sends the votes and the requests for votes that Raft has just made, once our own vote is on
    /// disk. Call it after everything that can make any. `asker` is the boot that a vote answers.
    pub(super) fn send_ballots(&mut self, cx: &mut Context, asker: Option<BootId>) {
        let core = &mut self.core;
        let messages = core.raft.take_ballots();
        if let Some(request) = messages.iter().rfind(|message| is_request(message)) {
            let (term, is_pre_vote) = (request.term, is_pre_vote(request));
            self.tally =
                Tally { term, is_pre_vote, roll: self.roll_call.roll(), ..Tally::default() };
            if !is_pre_vote {
                self.advance_copies.invite(core, cx);
            }
        }
        for raft in messages {
            let to = ReplicaId(raft.to);
            let named = self.tally.roll.get(&to.node()).copied();
            let receiver = if is_request(&raft) { named } else { asker };
            let question = vote_piggyback::early_question(core, &raft);
            let ballot =
                Ballot { raft, sender: core.standing.boot, is_sure: core.is_sure(), receiver };
            self.saves.send_when_synced(to, PeerBody::Ballot(ballot));
            question.into_iter().for_each(|question| self.saves.send_when_synced(to, question));
        }
    }
}

/// How far behind a candidate may be for us to catch it up. A dead leader had no more than this on
/// its way to any follower.
fn catch_up_bytes(core: &Core) -> usize {
    core.settings.in_flight_bytes + 2 * core.settings.page_bytes()
}
