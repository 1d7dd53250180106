//! Lets a restarted replica back in, by an entry or a term that began after its restart.
//!
//! A replica that is not [sure](super::standing) *calls* the others with its boot. A leader that is
//! called *readmits* it within its term (`leader/fencer.rs`).
//!
//! Without a leader it takes an election. As a candidate's real campaign begins, it copies the
//! boots that it has heard. That is its *roll*, and every run on it is older than the term. The
//! winner welcomes those runs. A leader that is called while it recovers campaigns for the next
//! term, since it may need the caller's list.

use std::collections::BTreeMap;

use super::{Context, Core, Milestone, Replica};
use crate::ids::{Index, NodeId, ReplicaId, Term};
use crate::message::{PeerBody, PeerMessage, Recipient};
use crate::node::BootId;
use crate::sabotage::{Break, broken};

/// The election timeouts between two campaigns for restarted replicas. Nodes that come back at
/// about the same time then share one.
const CAMPAIGN_GAP_TIMEOUTS: u64 = 2;
/// A replica calls once in each election timeout, so it has stopped once it is silent for so many.
const CALL_STANDS_TIMEOUTS: u64 = 3;

/// The last boot that was heard from each node's replica.
pub type Roll = BTreeMap<NodeId, BootId>;

/// What a replica knows of the others' restarts.
#[derive(Default)]
pub struct RollCall {
    heard: Roll,
    /// The last election that this run won. A transferee has won none, and so welcomes nobody.
    won: Option<Won>,
    call_at_us: u64,
    campaign_at_us: u64,
}

struct Won {
    term: Term,
    roll: Roll,
    by_everybody: bool,
    /// The roll has been sent its welcomes. Those that are lost are repeated when asked for.
    has_welcomed: bool,
}

impl Won {
    /// A restarted replica may have forgotten a vote for a later term, which is still on its way.
    /// If everybody voted for us, that candidate has given up, or is none of our voters and [must
    /// win again](super::ballots). Otherwise it must first be denied a majority, by one that
    /// commits our first entry without the restarted replicas.
    fn may_welcome(&self, core: &Core) -> bool {
        self.by_everybody || core.committed.term >= self.term || broken(Break::WelcomeBeforeCommit)
    }
}

impl RollCall {
    /// Notes the boot of a replica that is not sure.
    pub fn note(&mut self, from: ReplicaId, boot: BootId) {
        self.heard.insert(from.node(), boot);
    }

    /// The roll of a campaign that begins now.
    pub fn roll(&self) -> Roll {
        self.heard.clone()
    }

    /// We have won the current term, by the campaign that began with `roll`.
    pub fn note_won(&mut self, core: &mut Core, roll: Roll, by_everybody: bool) {
        let term = core.term();
        core.standing.welcome(term);
        self.won = Some(Won { term, roll, by_everybody, has_welcomed: false });
    }

    /// Whether this run was elected in `term`.
    pub fn has_won(&self, term: Term) -> bool {
        self.won.as_ref().is_some_and(|won| won.term == term)
    }

    /// Welcomes the roll, once that is safe.
    pub fn welcome_if_due(&mut self, core: &Core, cx: &mut Context) {
        let is_due =
            |won: &&mut Won| !won.has_welcomed && won.term == core.term() && won.may_welcome(core);
        let Some(won) = self.won.as_mut().filter(is_due) else { return };
        won.has_welcomed = true;
        for (&node, &boot) in &won.roll {
            let body = PeerBody::Welcome { term: won.term, boot };
            cx.out.to_peers.push(PeerMessage { from: core.id, to: Recipient::Node(node), body });
        }
    }
}

impl Replica {
    pub(super) fn handle_call(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        boot: BootId,
        is_mute: bool,
    ) {
        let core = &mut self.core;
        self.roll_call.note(from, boot);
        if core.committed.members.voters.contains(&from) {
            core.calls_until_us[usize::from(from.region())] =
                cx.now.mono_us + CALL_STANDS_TIMEOUTS * core.settings.election_timeout_us;
        }
        if is_mute {
            core.mute_peers.insert(from.node());
        }
        let Some(leader) = self.leader.as_mut().filter(|_| is_mute) else { return };
        let is_on_roll = |won: &&Won| {
            won.term == core.term()
                && (won.roll.get(&from.node()) == Some(&boot) || broken(Break::WelcomeInOldTerm))
        };
        match self.roll_call.won.as_ref().filter(is_on_roll) {
            Some(won) if won.may_welcome(core) => {
                core.tell_peer(cx, from, PeerBody::Welcome { term: won.term, boot })
            }
            None if core.committed.members.contains(from) => leader.let_in(core, cx, from, boot),
            _ => {}
        }
    }

    /// `readmission` is the entry to commit, if `term` may be older than this run.
    pub(super) fn handle_welcome(
        &mut self,
        cx: &mut Context,
        term: Term,
        boot: BootId,
        readmission: Option<Index>,
    ) {
        let core = &mut self.core;
        if boot == core.standing.boot && core.standing.is_mute() {
            match readmission {
                Some(index) => core.standing.readmit(index),
                None => core.standing.welcome(term),
            }
            // From now on, no earlier leader can use us.
            core.raft.enter_term(term);
            self.follow_raft_role(cx);
        }
    }

    /// Calls the others until we are sure. As the leader, campaigns for those who have called.
    pub(super) fn tick_roll_call(&mut self, cx: &mut Context) {
        let (core, roll_call) = (&mut self.core, &mut self.roll_call);
        let (now_us, timeout_us) = (cx.now.mono_us, core.settings.election_timeout_us);
        if !core.is_sure() && now_us >= roll_call.call_at_us {
            roll_call.call_at_us = now_us + timeout_us;
            core.tell_all(cx, core.standing.call());
        }
        if now_us >= roll_call.campaign_at_us
            && self.leader.as_mut().is_some_and(|leader| leader.prepare_new_term(core, cx))
        {
            roll_call.campaign_at_us = now_us + CAMPAIGN_GAP_TIMEOUTS * timeout_us;
            core.report(cx, Milestone::CampaigningForRestarted);
            self.stop_leading(cx);
            self.core.raft.campaign_as_leader();
            self.send_ballots(cx, None);
        }
    }
}
