//! Counts the replicas' answers, and decides when a reply may be believed.
//!
//! Everything counted belongs to the current view's term and comes from its voters; a new term starts
//! every count afresh. So terms are never mixed, and whatever a request follows completed in its term or
//! an earlier one.

use std::sync::Arc;

use super::pending::{Id, Kind};
use super::seats::BySeat;
use super::sending::LastAnswer;
use super::{Completion, Failure, Outbox, Path, ShardClient};
use crate::ids::{Index, Now, ReplicaId, Term};
use crate::message::{ClientBody, Place, ToClient, Verdict, View, WriteResult};
use crate::sabotage::{Break, broken};

/// How far the current term's log is known to have got.
#[derive(Default)]
pub struct Progress {
    matched: BySeat<Index>,
    /// A majority of the voters have this entry on disk.
    by_majority: Index,
    by_leader: Index,
}

impl<T> ShardClient<T> {
    pub fn handle(&mut self, now: Now, message: ToClient, out: &mut Outbox<T>) {
        let from = message.from;
        match message.body {
            ClientBody::View(view) => self.adopt(now, view, out),
            ClientBody::Executed { id, result, place, advice } => {
                let Some(Kind::Write { session, keys, .. }) =
                    self.pending.get(Id::Write(id.seq)).map(|p| &p.kind)
                else {
                    return;
                };
                if *session == id.session {
                    self.hints.learn(keys, advice);
                    self.admission.note_room();
                    self.take_answer(now, Id::Write(id.seq), result, place, out);
                    if !advice.hot {
                        self.ask_missing_witnesses(Id::Write(id.seq), out);
                    }
                }
            }
            ClientBody::ReadValue { ticket, reply, place, logged_up_to } => {
                let Some(Kind::Read { read, shadow, .. }) =
                    self.pending.get(Id::Read(ticket)).map(|p| &p.kind)
                else {
                    return;
                };
                // Once the shadow is logged, so may be the commands that were pipelined behind the read.
                if shadow.is_none_or(|shadow| read.session == self.session.id && logged_up_to < shadow) {
                    self.take_answer(now, Id::Read(ticket), WriteResult::Reply(reply), place, out);
                    self.confirm(Id::Read(ticket), from, place.view.term, out);
                }
            }
            ClientBody::Recorded { id, term } => {
                let term = if broken(Break::MixTerms) { self.term() } else { term };
                self.confirm(Id::Write(id.seq), from, term, out);
            }
            ClientBody::Probed { ticket, term } => {
                let term = if broken(Break::ProbeAnyTerm) { self.term() } else { term };
                self.confirm(Id::Read(ticket), from, term, out);
            }
            ClientBody::Matched { term, index } => {
                let term = if broken(Break::DirectAckAnyTerm) { self.term() } else { term };
                if let Some(seat) = self.seat(from, term) {
                    self.progress.matched[seat] = index.max(self.progress.matched[seat]);
                    self.recount_matched(out);
                }
            }
            ClientBody::Committed { term, index }
                if term == self.term() || broken(Break::CommittedAnyTerm) =>
            {
                self.progress.by_leader = self.progress.by_leader.max(index);
                self.complete_ordered(out);
            }
            ClientBody::Committed { .. } => {}
            // With nothing pending, it is about the client's other session, or it is stale.
            ClientBody::Full if self.pending.is_empty() => {}
            ClientBody::Full => self.admission.note_full(now),
        }
    }

    fn term(&self) -> Term {
        self.view.as_ref().map_or(0, |view| view.version.term)
    }

    /// None if the answer does not count.
    fn seat(&self, from: ReplicaId, term: Term) -> Option<usize> {
        self.view.as_ref().filter(|view| view.version.term == term)?.seat_of(from)
    }

    fn adopt(&mut self, now: Now, view: Arc<View>, out: &mut Outbox<T>) {
        if self.view.as_ref().is_some_and(|known| known.version >= view.version) {
            return;
        }
        let Some(old) = self.view.replace(view.clone()).filter(|old| old.version.term == view.version.term)
        else {
            return self.begin_term(now, out);
        };
        // An heir in another region is at another distance.
        if view.leader.region() != old.leader.region() {
            let unanswered =
                self.pending.iter().map(|(_, pending)| pending).filter(|pending| pending.answer.is_none());
            self.admission.restart(unanswered.map(|pending| pending.stream()));
        }
        self.progress.matched = view.reseat(&old, self.progress.matched);
        self.pending
            .values_mut()
            .for_each(|pending| pending.confirmed = view.reseat(&old, pending.confirmed));
        self.recount_matched(out);
        if view.voters.iter().any(|&voter| old.seat_of(voter).is_none()) {
            self.send_again(now, out, |id, _| matches!(id, Id::Read(_)));
        }
    }

    fn begin_term(&mut self, now: Now, out: &mut Outbox<T>) {
        if !broken(Break::DirectAckAnyTerm) {
            self.progress = Progress::default();
        }
        if !broken(Break::MixTerms) {
            self.pending.values_mut().for_each(|pending| pending.confirmed = Default::default());
        }
        self.progress.by_leader = 0;
        self.awaiting_order.clear();
        self.admission.restart(self.pending.iter().map(|(_, pending)| pending.stream()));
        self.pending.values_mut().for_each(|pending| (pending.answer, pending.retries) = (None, 0));
        self.send_again(now, out, |_, _| true);
    }

    fn take_answer(&mut self, now: Now, id: Id, result: WriteResult, mut place: Place, out: &mut Outbox<T>) {
        let (Some(view), Some(pending)) = (&self.view, self.pending.get_mut(id)) else { return };
        if place.view.term != view.version.term || pending.answer.is_some() {
            return;
        }
        // We missed a view, so we may be counting the wrong voters. Older views are no such risk: if a
        // voter has ceased to count since, this entry was committed first.
        if place.view > view.version {
            if place.index == 0 {
                return;
            }
            place.verdict = Verdict::LeaderOnly;
        }
        if place.index > 0 {
            self.awaiting_order.insert((place.index, id));
        }
        pending.answer = Some((result, place));
        // A new leader may answer from its own witness just as we send again, which would look like no distance.
        // Nor is a queue behind its recovery a sign of overload: that ends by itself.
        let is_measure = pending.sent_us == pending.began_us && !place.view.is_recovering();
        self.admission
            .note_answer(pending.stream(), is_measure.then(|| now.mono_us.saturating_sub(pending.sent_us)));
        // A retry's answer may be its first copy's. Taken for the second's, it would make the whole queue
        // behind it look lost, and each of those retries would do the same.
        let sent_us = if pending.retries == 0 { pending.sent_us } else { 0 };
        self.last_answer = LastAnswer { at_us: now.mono_us, sent_us: self.last_answer.sent_us.max(sent_us) };
        self.try_complete(id, out);
    }

    fn confirm(&mut self, id: Id, from: ReplicaId, term: Term, out: &mut Outbox<T>) {
        if let Some(seat) = self.seat(from, term)
            && let Some(pending) = self.pending.get_mut(id)
        {
            pending.confirmed[seat] = true;
            self.try_complete(id, out);
        }
    }

    /// The count can fall: a follower's word on a later entry may arrive before the view that has a twin count.
    fn recount_matched(&mut self, out: &mut Outbox<T>) {
        let reached = self.view.as_ref().map_or(0, |view| view.reached_by_majority(self.progress.matched));
        if std::mem::replace(&mut self.progress.by_majority, reached) < reached {
            self.complete_ordered(out);
        }
    }

    fn complete_ordered(&mut self, out: &mut Outbox<T>) {
        let through = self.progress.by_majority.max(self.progress.by_leader);
        let reached = self.awaiting_order.iter().take_while(|&&(index, _)| index <= through);
        for id in reached.map(|&(_, id)| id).collect::<Vec<_>>() {
            self.try_complete(id, out);
        }
    }

    /// By which path the request is complete, if by any.
    fn path(&self, id: Id) -> Option<Path> {
        let pending = self.pending.get(id)?;
        let (_, place) = pending.answer.as_ref()?;
        if let Verdict::Fast(rule) = place.verdict
            && (rule.is_met_by(self.view.as_ref()?.regions_that(pending.confirmed))
                || place.index == 0 && broken(Break::ReadWithoutQuorum))
            && (!pending.follows.iter().any(|&seq| self.pending.get(Id::Write(seq)).is_some())
                || broken(Break::CompleteBeforeFollowed))
        {
            return Some(Path::Fast);
        }
        let by_majority = if place.verdict == Verdict::LeaderOnly { 0 } else { self.progress.by_majority };
        (1..=by_majority.max(self.progress.by_leader)).contains(&place.index).then_some(Path::Ordered)
    }

    /// Completes `first` if it can, and then whatever was waiting only for it.
    fn try_complete(&mut self, first: Id, out: &mut Outbox<T>) {
        let mut candidates = smallvec::SmallVec::<[Id; 4]>::from_slice(&[first]);
        while let Some(id) = candidates.pop() {
            let Some(path) = self.path(id) else { continue };
            let pending = self.remove(id).expect("it has a path");
            candidates.extend(pending.followers);
            let mut token = pending.token;
            let mut outcome = match pending.answer.expect("it has a path").0 {
                WriteResult::Reply(reply) => Ok(Completion { reply, path }),
                WriteResult::SessionClosed => Err((0, Failure::TryAgain("an earlier write never arrived"))),
                WriteResult::SessionExpired { horizon_ms } => {
                    Err((horizon_ms, Failure::Unknown("the shard has forgotten this client's session")))
                }
            };
            if let Kind::Write { session, shadow_of, .. } = pending.kind {
                if let Err((horizon_ms, _)) = outcome {
                    self.end_session(session, horizon_ms);
                }
                if let Some(ticket) = shadow_of {
                    token = self.remove(Id::Read(ticket)).and_then(|read| read.token);
                    outcome = outcome.map_err(|_| (0, Failure::TryAgain("the client's session ended")));
                }
            }
            out.done.extend(token.map(|token| (token, outcome.map_err(|(_, failure)| failure))));
        }
    }
}
