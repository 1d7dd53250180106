//! Counts the replicas' answers, and decides when a reply may be believed.
//!
//! Everything counted belongs to the current view's term and comes from its voters; a new term
//! starts every count afresh. So terms are never mixed, and whatever a request follows completed in
//! its term or an earlier one.

use std::sync::Arc;

use super::holding::Hold;
use super::pending::{Id, Kind, Pending, Waiter};
use super::voters::ByVoter;
use super::{Completion, Failure, Outbox, Path, Role, ShardClient};
use crate::forwarding::Ending;
use crate::ids::{Index, Now, OwnWrite, ReplicaId, Seq, SessionId, Term};
use crate::lease::CompleteWrite;
use crate::message::{
    ClientBody, CommitRule, FastPath, Position, ToClient, ToReplica, View, WriteResult,
};
use crate::sabotage::{Break, broken};

/// What a leader's reads of long values come to in a long round trip.
const MIN_HELD_REPLY_BYTES: usize = 32 << 20;

/// How far the current term's log is known to have got.
#[derive(Default)]
pub struct Progress {
    matched: ByVoter<Index>,
    /// A majority of the voters have this entry on disk.
    by_majority: Index,
    /// The leader has said that this entry is committed.
    by_leader: Index,
    /// Some reply has named lease holders, so a report may matter that adds to no majority.
    has_holders: bool,
}

impl Progress {
    /// The last entry that counts as committed under `rule`.
    fn committed(&self, rule: CommitRule) -> Index {
        let by_followers = match rule {
            CommitRule::LeaderOnly | CommitRule::WithHolders { holders: None, .. } => 0,
            CommitRule::WithHolders { holders: Some(holders), .. }
                if !broken(Break::DirectAckIgnoresHolders) =>
            {
                let matched = holders.iter().map(|region| self.matched[usize::from(region)]);
                matched.fold(self.by_majority, Index::min)
            }
            _ => self.by_majority,
        };
        by_followers.max(self.by_leader)
    }
}

impl<T> ShardClient<T> {
    /// Takes a message from one of the shard's replicas.
    pub fn handle(&mut self, now: Now, message: ToClient, out: &mut Outbox<T>) {
        let from = message.from;
        if let ClientBody::Executed { .. } | ClientBody::ReadValue { .. } | ClientBody::View(_) =
            message.body
        {
            self.leader_heard_us = now.mono_us;
            self.admission.silence.hear();
        }
        match message.body {
            ClientBody::View(view) => {
                if view.version.term >= self.term() {
                    let (reading, timeout_us) =
                        ((view.version.term, view.clock_ms), self.settings.timeout_us());
                    self.leader_clock.hear(now, reading, view.date_ms, timeout_us);
                }
                self.adopt(now, view, out)
            }
            ClientBody::Candidacy(it) => self.prepare_for(now, from.node(), it, out),
            ClientBody::Executed { id, result, position, advice } => {
                let Some(write) = self.pending.get(Id::Write(id.seq)) else { return };
                if write.born_ms == id.born_ms {
                    // Usually it is no news, and the keys need not be fetched from memory.
                    if !matches!(write.kind, Kind::Write { hint, .. } if hint == advice.into()) {
                        self.hints.learn(write.write().keys(), advice.into());
                    }
                    self.admission.note_room();
                    self.take_answer(now, Id::Write(id.seq), result, position, out);
                    if !advice.hot {
                        self.ask_missing_witnesses(Id::Write(id.seq), out);
                    }
                }
            }
            ClientBody::ReadValue { ticket, result, position, logged_up_to, should_be_logged } => {
                let Some(&Pending { kind: Kind::Read { logged_as, .. }, born_ms, .. }) =
                    self.pending.get(Id::Read(ticket))
                else {
                    return;
                };
                // Once the copy of the read is logged, so may be the commands that were pipelined
                // behind the read.
                if logged_as.is_none_or(|logged_as| {
                    born_ms == self.session.id().born_ms && logged_up_to < logged_as
                }) {
                    self.take_answer(now, Id::Read(ticket), result, position, out);
                    self.confirm(Id::Read(ticket), from, position.view.term, out);
                }
                if should_be_logged {
                    self.have_logged(now, ticket, out);
                }
            }
            ClientBody::Recorded { id, count, term } => {
                let term = if broken(Break::MixTerms) { self.term() } else { term };
                for seq in (id.seq..=Seq::MAX).take(count.into()) {
                    self.confirm(Id::Write(seq), from, term, out);
                }
            }
            ClientBody::Probed { ticket, term } => {
                self.release(now, from.region(), ticket, out);
                let term = if broken(Break::ProbeAnyTerm) { self.term() } else { term };
                self.confirm_reads(ticket, from, term, out);
            }
            ClientBody::Matched { term, index } => {
                let term = if broken(Break::DirectAckAnyTerm) { self.term() } else { term };
                if let Some(voter) = self.voter_index(from, term) {
                    self.progress.matched[voter] = index.max(self.progress.matched[voter]);
                    self.recount_matched(out);
                }
            }
            ClientBody::Committed { term, index }
                if term == self.term() || broken(Break::CommittedAnyTerm) =>
            {
                self.progress.by_leader = self.progress.by_leader.max(index);
                self.complete_ordered(out);
            }
            ClientBody::Committed { .. }
            | ClientBody::Script { .. }
            | ClientBody::Local { .. }
            | ClientBody::Credit(_)
            | ClientBody::FromLeader(_) => {}
            // With nothing pending, it is about the client's other session, or it is stale.
            ClientBody::Full if self.pending.is_empty() => {}
            ClientBody::Full => self.admission.note_full(now),
            ClientBody::WaitingForKeys => self.admission.note_waiting_for_keys(now),
            ClientBody::Age(age_ms) => self.age.hear(now, age_ms),
        }
    }

    /// Sends a logged copy of a read that has none, or has its gateway send one.
    fn have_logged(&mut self, now: Now, ticket: u64, out: &mut Outbox<T>) {
        let Some(read) = self.pending.get(Id::Read(ticket)) else { return };
        match (&read.kind, &read.waiter) {
            (Kind::Read { logged_as: None, .. }, Waiter::Caller(_)) => {
                self.log_read(now, ticket, out)
            }
            (_, &Waiter::Gateway(gateway, id)) => {
                self.remove(Id::Read(ticket));
                self.end_forwarded(gateway, id, Ending::ShouldBeLogged, out);
            }
            _ => {}
        }
    }

    fn term(&self) -> Term {
        self.view.as_ref().map_or(0, |view| view.version.term)
    }

    /// None if the answer does not count.
    fn voter_index(&self, from: ReplicaId, term: Term) -> Option<usize> {
        self.view.as_ref().filter(|view| view.version.term == term)?.voter_index(from)
    }

    /// Takes up a view, if it is newer. Within a term, what each replica has said still counts.
    fn adopt(&mut self, now: Now, view: Arc<View>, out: &mut Outbox<T>) {
        if self.view.as_ref().is_some_and(|known| known.version >= view.version) {
            return;
        }
        let Some(old) =
            self.view.replace(view.clone()).filter(|old| old.version.term == view.version.term)
        else {
            return self.begin_term(now, out);
        };
        if view.leader != old.leader {
            self.admission.note_new_leader();
        }
        self.progress.matched = view.reindex(&old, self.progress.matched);
        self.probed = view.reindex(&old, self.probed);
        self.pending
            .values_mut()
            .for_each(|pending| pending.confirmed = view.reindex(&old, pending.confirmed));
        self.recount_matched(out);
        if view.leader != old.leader {
            // The old leader passes on what it has, but not what we have held back from it.
            let was_own = Some(old.leader.node()) == self.settings.own_node;
            let is_unheard = self.is_unheard(now);
            self.send_again(now, out, |_, it| {
                it.answer.is_none() && (is_unheard || was_own && it.hold == Hold::Held)
            });
        }
        let has_new_voter = view.voters.iter().any(|&voter| old.voter_index(voter).is_none());
        if std::mem::take(&mut self.has_dropped_read_value) || has_new_voter {
            self.send_again(now, out, |id, _| matches!(id, Id::Read(_)));
        }
    }

    /// Forgets every answer and sends every request again. The new leader may have lost the old
    /// one's entries, so the old one's replies prove nothing.
    fn begin_term(&mut self, now: Now, out: &mut Outbox<T>) {
        if !broken(Break::DirectAckAnyTerm) {
            self.progress = Progress::default();
        }
        if !broken(Break::MixTerms) {
            self.pending.values_mut().for_each(|pending| pending.confirmed = Default::default());
        }
        self.progress.by_leader = 0;
        self.probed = Default::default();
        self.awaiting_order.clear();
        self.held_reply_bytes = 0;
        self.admission.restart(self.pending.len());
        self.forget_unsent();
        self.pending.values_mut().for_each(|pending| (pending.answer, pending.retries) = (None, 0));
        self.send_again(now, out, |_, _| true);
    }

    /// Holds the leader's reply until its commit rule is met.
    fn take_answer(
        &mut self,
        now: Now,
        id: Id,
        result: WriteResult,
        mut position: Position,
        out: &mut Outbox<T>,
    ) {
        let (Some(view), Some(pending)) = (&self.view, self.pending.get_mut(id)) else { return };
        if position.view.term != view.version.term || pending.answer.is_some() {
            return;
        }
        // A leader answers reads even while nobody confirms them. A dropped answer is asked for
        // again.
        let is_long_read = matches!(id, Id::Read(_)) && result.reply_bytes() > pending.bytes;
        if is_long_read
            && self.held_reply_bytes > self.settings.max_pending_bytes.max(MIN_HELD_REPLY_BYTES)
        {
            return;
        }
        // We missed a view, so we may be counting the wrong voters. Older views are no such risk:
        // if a voter has ceased to count since, this entry was committed first.
        if position.view > view.version {
            if position.index.is_none() {
                self.has_dropped_read_value = true;
                return;
            }
            position.commit_rule = CommitRule::LeaderOnly;
        }
        self.progress.has_holders |= matches!(position.commit_rule, CommitRule::WithHolders { .. });
        self.held_reply_bytes += result.reply_bytes();
        pending.answer = Some((result, position));
        if pending.retries > 0 {
            self.admission.note_retry_answered();
        }
        self.admission.note_answer();
        let sent_us = (pending.retries == 0).then_some(pending.sent_us);
        self.answers.note(now.mono_us, sent_us, self.settings.retry_after_us);
        self.try_complete(id, out);
        if self.pending.get(id).is_some() {
            position.awaited().for_each(|index| self.await_order(index, id));
        }
    }

    fn await_order(&mut self, index: Index, id: Id) {
        let queue = &mut self.awaiting_order;
        match queue.back() {
            Some(&(last, _)) if last > index => {
                queue.insert(queue.partition_point(|&(it, _)| it <= index), (index, id))
            }
            _ => queue.push_back((index, id)),
        }
    }

    /// Notes that a witness has recorded the write, or that a voter has confirmed the read's term.
    fn confirm(&mut self, id: Id, from: ReplicaId, term: Term, out: &mut Outbox<T>) {
        if let Some(voter) = self.voter_index(from, term)
            && let Some(pending) = self.pending.get_mut(id)
        {
            pending.confirmed[voter] = true;
            if pending.answer.is_some() {
                self.try_complete(id, out);
            }
        }
    }

    /// Notes that a voter was in `term` after the read `through` had begun. Tickets are given out
    /// in order, so the earlier reads had begun too. A later read may have begun after the voter
    /// answered, when a new leader had completed a write, so the answer says nothing about it.
    fn confirm_reads(&mut self, through: u64, from: ReplicaId, term: Term, out: &mut Outbox<T>) {
        let Some(voter) = self.voter_index(from, term) else { return };
        let newest = self.next_ticket - 1;
        let through =
            if broken(Break::ProbeConfirmsLaterReads) { newest } else { through.min(newest) };
        let confirmed = self.probed[voter];
        self.probed[voter] = confirmed.max(through);
        let Some(oldest) = self.pending.oldest_read() else { return };
        for ticket in oldest.max(confirmed + 1)..=through {
            self.confirm(Id::Read(ticket), from, term, out);
        }
    }

    /// The count can fall: a follower's word on a later entry may arrive before the view in which
    /// an incoming voter counts.
    fn recount_matched(&mut self, out: &mut Outbox<T>) {
        let reached =
            self.view.as_ref().map_or(0, |view| view.reached_by_majority(self.progress.matched));
        if std::mem::replace(&mut self.progress.by_majority, reached) < reached
            || self.progress.has_holders
        {
            self.complete_ordered(out);
        }
    }

    fn complete_ordered(&mut self, out: &mut Outbox<T>) {
        let through = self.progress.by_majority.max(self.progress.by_leader);
        let mut unfinished = Vec::new();
        while let Some((index, id)) = self.awaiting_order.pop_front_if(|it| it.0 <= through) {
            self.try_complete(id, out);
            unfinished.extend(self.pending.get(id).map(|_| (index, id)));
        }
        unfinished.into_iter().rev().for_each(|it| self.awaiting_order.push_front(it));
    }

    /// By which path the request is complete, if by any.
    fn path(&self, id: Id) -> Option<Path> {
        let pending = self.pending.get(id).filter(|it| it.hold.allows_completion())?;
        let (_, position) = pending.answer.as_ref()?;
        assert_eq!(position.view.term, self.term(), "a reply is dropped with its term");
        let committed = self.progress.committed(position.commit_rule);
        let is_committed = |index| index <= committed;
        if let Some(FastPath { quorum, conflict }) = position.commit_rule.fast_path()
            && (conflict.is_none_or(is_committed) || broken(Break::ConflictNeedNotCommit))
            && (quorum.is_met_by(self.view.as_ref()?.regions_that(pending.confirmed))
                || position.index.is_none() && broken(Break::ReadWithoutQuorum))
            && (!pending.follows.iter().any(|&seq| self.pending.has_write(seq))
                || broken(Break::CompleteBeforeFollowed))
        {
            return Some(Path::Fast);
        }
        // A fast read has no log entry, so it has no ordered path to fall back on.
        is_committed(position.index?).then_some(Path::Ordered)
    }

    /// Completes `first` if it can, and then whatever was waiting only for it.
    pub(super) fn try_complete(&mut self, first: Id, out: &mut Outbox<T>) {
        let (mut first, mut followers) = (Some(first), smallvec::SmallVec::<[Id; 4]>::new());
        while let Some(id) = first.take().or_else(|| followers.pop()) {
            let Some(path) = self.path(id) else { continue };
            let pending = self.remove(id).expect("it has a path");
            pending.followers.iter().for_each(|&follower| followers.push(follower));
            let (result, position) = pending.answer.expect("it has a path");
            if let Id::Write(seq) = id {
                self.tell_holder(OwnWrite { born_ms: pending.born_ms, seq }, position, out);
                let session = SessionId { born_ms: pending.born_ms, ..self.session.id() };
                match result {
                    WriteResult::SessionClosed => self.end_session(session, None),
                    WriteResult::SessionExpired { horizon_ms } => {
                        self.end_session(session, Some(horizon_ms))
                    }
                    _ => {}
                }
            }
            self.finish(pending.waiter, result, path, out);
        }
    }

    /// Lets our region's lease holder show a write that has just completed, ahead of its commit.
    fn tell_holder(&self, id: OwnWrite, position: Position, out: &mut Outbox<T>) {
        if let CommitRule::WithHolders { effects: Some((from, until)), .. } = position.commit_rule
            && let (Some(index), Some(node)) = (position.index, self.local_voter())
            && Role::of_birth(id.born_ms) == Role::Plain
        {
            let write = CompleteWrite { id, term: position.view.term, index, effects: from..until };
            out.to_nodes.push((node, ToReplica::Complete(write)));
        }
    }

    fn finish(&mut self, waiter: Waiter<T>, result: WriteResult, path: Path, out: &mut Outbox<T>) {
        match (waiter, result) {
            (Waiter::Caller(token), WriteResult::Reply(reply)) => {
                out.done.push((token, Completion { reply, path }.into_result()));
            }
            (Waiter::Gateway(gateway, id), WriteResult::Reply(reply)) => {
                self.end_forwarded(gateway, id, Ending::Done { reply, path }, out);
            }
            (Waiter::Gateway(gateway, id), WriteResult::OriginExpired { horizon_ms }) => {
                self.end_forwarded(gateway, id, Ending::OriginExpired { horizon_ms }, out);
            }
            (Waiter::Read(ticket), result) => match self.remove(Id::Read(ticket)) {
                Some(read) if matches!(result, WriteResult::Reply(_)) => {
                    self.finish(read.waiter, result, path, out)
                }
                Some(read) => self.fail(read.waiter, Failure::READ_SESSION_ENDED, out),
                None => {}
            },
            (waiter, WriteResult::SessionClosed) => {
                self.fail(waiter, Failure::TryAgain("an earlier write never arrived"), out);
            }
            (waiter, _) => self.fail(waiter, Failure::FORGOTTEN, out),
        }
    }

    pub(super) fn fail(&mut self, waiter: Waiter<T>, failure: Failure, out: &mut Outbox<T>) {
        match waiter {
            Waiter::Caller(token) => out.done.push((token, Err(failure))),
            // Its origin makes another copy safe, whatever became of this one.
            Waiter::Gateway(gateway, id) => self.end_forwarded(gateway, id, Ending::NotRun, out),
            Waiter::Read(_) | Waiter::Nobody => {}
        }
    }
}
