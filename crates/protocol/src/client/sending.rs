//! Sends requests to the leader and the witnesses, and sends them again when they may have been
//! lost.
//!
//! A repeat is always safe, because the leader runs each id once.
//! But timeouts often mean overload, which repeats make worse. So a request is sent again only if
//! the leader's other answers do not explain the delay, and only within a budget for each tick.

use super::encoder::unshare;
use super::hints::Hint;
use super::holding::Hold;
use super::pending::{Id, Kind, Pending, Waiter};
use super::users::class_of;
use super::{Failure, Outbox, ShardClient};
use crate::deadline::is_ahead;
use crate::ids::{NodeId, Now, Regions};
use crate::message::{Execute, ToReplica, View};
use crate::sabotage::{Break, broken};
use crate::settings::WritePath;

const MAX_RETRY_DOUBLINGS: u32 = 1;

impl<T> ShardClient<T> {
    /// Sends whatever a request that began earlier still needs.
    fn send(&mut self, now: Now, id: Id, out: &mut Outbox<T>) {
        let pending = self.pending.get_mut(id).expect("only pending requests are sent");
        if self.view.is_some() {
            pending.sent_us = now.mono_us;
        }
        let is_held = pending.hold == Hold::Held;
        // Otherwise the leader has it. Asking for the view tells us how far the log has committed.
        if pending.answer.is_none() {
            let newest_hint = match id {
                Id::Write(_) => self.hints.get(pending.write().keys()),
                Id::Read(_) => Hint::Unknown,
            };
            if let Kind::Write { deadline, hint, .. } = &mut pending.kind {
                deadline.renew(now, &self.leader_clock, &mut pending.request);
                *hint = newest_hint;
            }
            self.send_request(now, id, out);
        }
        if is_held || matches!(id, Id::Read(_)) {
            self.probe_again(id, out);
        }
    }

    /// Sends a request to the leader, and a write to its witnesses too. It waits for a view, and
    /// for credit.
    pub(super) fn send_request(&mut self, now: Now, id: Id, out: &mut Outbox<T>) {
        if self.view.is_none() {
            return self.ask_for_view(now, out);
        }
        if self.take_credit(id, out) {
            self.send_with_credit(now, id, out);
        }
    }

    pub(super) fn send_with_credit(&mut self, now: Now, id: Id, out: &mut Outbox<T>) {
        let held_from = self.hold(now, id, out);
        let unless_held = |node, message| match message {
            _ if Some(node) != held_from => Some(message),
            ToReplica::Write { request, execute: None, .. } => {
                Some(ToReplica::Write { request, record: false, execute: None })
            }
            _ => None,
        };
        self.send_request_as(id, unless_held, out);
    }

    /// Sends each receiver of the request what `choose` makes of its message.
    pub(super) fn send_request_as(
        &mut self,
        id: Id,
        choose: impl Fn(NodeId, ToReplica) -> Option<ToReplica>,
        out: &mut Outbox<T>,
    ) {
        let Some(view) = &self.view else { return };
        let mut send =
            |node, message| out.to_nodes.extend(choose(node, message).map(|it| (node, it)));
        let pending = self.pending.get_mut(id).expect("only pending requests are sent");
        let class = class_of(pending.stream);
        let request = &pending.request;
        let Kind::Write { hint, deadline, is_unwitnessed, is_import, .. } = &pending.kind else {
            let read = ToReplica::Read { read: request.clone(), view: view.version };
            return send(view.leader.node(), read.in_class(class));
        };
        let witnesses = match (self.settings.write_path, hint) {
            _ if *is_unwitnessed || !deadline.sent.allows_fast_path(view.version.term) => {
                Regions::NONE
            }
            (WritePath::Raft | WritePath::Direct, _) | (WritePath::Best, Hint::Hot) => {
                Regions::NONE
            }
            (WritePath::Best, Hint::AtHome) => view.named_witnesses(self.region),
            (WritePath::Best, Hint::Unknown) | (WritePath::Textbook, _) => {
                Regions::all(view.voters.len())
            }
        };
        pending.asked = witnesses;
        // Its tags probably have no home yet, so the log will be as quick, and no entry could refer
        // to its records. If the log is stalled, its witnesses are asked as if they were silent.
        let is_put_off =
            *is_import && (self.settings.write_path, *hint) == (WritePath::Best, Hint::Unknown);
        let witnesses = if is_put_off { Regions::NONE } else { witnesses };
        if pending.first_view.term != view.version.term || broken(Break::ResendLooksNew) {
            pending.first_view = view.version;
        }
        let write =
            |record, execute| ToReplica::Write { request: request.clone(), record, execute };
        let asked = view.counted().filter(|voter| witnesses.contains(voter.region()));
        let leader_records = asked.clone().any(|voter| voter == view.leader);
        let execute = Some(Execute { view: pending.first_view, witnesses });
        send(view.leader.node(), write(leader_records, execute).in_class(class));
        let others = asked.filter(|&voter| voter != view.leader);
        others.for_each(|voter| send(voter.node(), write(true, None)));
    }

    /// If our hint was wrong, the write's quorum names witnesses that we did not ask, so we ask
    /// them now. The ordered path will usually finish first, but not if the log is stalled.
    pub(super) fn ask_missing_witnesses(&mut self, id: Id, out: &mut Outbox<T>) {
        let (Some(view), Some(pending)) = (&self.view, self.pending.get_mut(id)) else { return };
        let (asked, everyone) = (pending.asked, Regions::all(view.voters.len()));
        if matches!(pending.kind, Kind::Write { is_unwitnessed: false, .. })
            && ask_more_witnesses(view, pending, asked, everyone, self.settings.own_node, out)
        {
            pending.asked = everyone;
        }
    }

    /// Sends an answered write again to the witnesses that have not recorded it, if they could
    /// still complete it. False if they could not.
    ///
    /// A copy may have been lost, or left out by a congested link. The ordered path usually makes
    /// up for that. But while the log is stalled, the write would wait for as long as the stall
    /// lasts, and so would every reply behind it on its connection.
    fn ask_silent_witnesses(&mut self, now: Now, id: Id, out: &mut Outbox<T>) -> bool {
        let (Some(view), Some(pending)) = (&self.view, self.pending.get_mut(id)) else {
            return false;
        };
        let recorded = view.regions_that(pending.confirmed);
        let lacks_witnesses =
            ask_more_witnesses(view, pending, recorded, pending.asked, self.settings.own_node, out);
        if lacks_witnesses {
            pending.sent_us = now.mono_us;
            if pending.hold == Hold::Held {
                self.probe_again(id, out);
            }
        }
        lacks_witnesses
    }

    pub(super) fn send_again(
        &mut self,
        now: Now,
        out: &mut Outbox<T>,
        wanted: impl Fn(Id, &Pending<T>) -> bool,
    ) {
        let wanted = self.pending.iter().filter(|&(id, pending)| wanted(id, pending));
        let mut ids = Vec::from_iter(wanted.map(|(id, pending)| (pending.began_us, id)));
        // Oldest first, reads too: a connection's later replies all wait for the oldest.
        ids.sort();
        ids.into_iter().for_each(|(_, id)| self.send(now, id, out));
    }

    /// Whether a request is overdue, and nothing has shown for as long that the leader hears us.
    ///
    /// A leader that hands off passes on what it has not run. But if it has handed off because it
    /// is cut off from us, it has nothing of ours. Retries would then take seconds, since each
    /// round waits for the answers to the last, and a write waits for all before it on its key.
    pub(super) fn is_unheard(&self, now: Now) -> bool {
        let is_long_ago = |at_us| now.mono_us >= at_us + self.settings.retry_after_us;
        is_long_ago(self.answers.latest_direct_us)
            && self.pending.iter().any(|(_, it)| it.answer.is_none() && is_long_ago(it.began_us))
    }

    fn ask_for_view(&mut self, now: Now, out: &mut Outbox<T>) {
        if now.mono_us < self.ask_for_view_at_us {
            return;
        }
        self.ask_for_view_at_us = now.mono_us + self.settings.retry_after_us / 4;
        self.ask_all(ToReplica::AskView, out);
    }

    /// Keeps the client's word of the shard's age fresh, so that no send need wait for it.
    pub fn ask_for_age(&mut self, now: Now, out: &mut Outbox<T>) {
        let leader = self.leader().filter(|_| !self.age.is_unanswered());
        if self.age.take_turn_to_ask(now, self.settings.grace_ms()) {
            match leader {
                Some(node) => out.to_nodes.push((node, ToReplica::AskAge)),
                None => self.ask_all(ToReplica::AskAge, out),
            }
        }
    }

    /// Asks every node that may be the leader.
    fn ask_all(&self, question: ToReplica, out: &mut Outbox<T>) {
        let mut nodes = self.owners.clone();
        nodes.extend(self.view.iter().flat_map(|view| view.counted()).map(|voter| voter.node()));
        nodes.sort_unstable();
        nodes.dedup();
        out.to_nodes.extend(nodes.into_iter().map(|node| (node, question.clone())));
    }

    /// A link to `node` has come up. What was sent on its last one may be lost.
    pub fn handle_reconnect(&mut self, now: Now, node: NodeId, out: &mut Outbox<T>) {
        if !self.pending.is_empty()
            && self.view.as_ref().is_some_and(|view| view.leader.node() == node)
        {
            out.to_nodes.push((node, ToReplica::AskView));
            self.send_again(now, out, |_, pending| pending.answer.is_none());
        }
    }

    /// Sends overdue requests again, and tells the callers of very late ones that they failed. Call
    /// it every [`TICK_US`](crate::settings::TICK_US).
    pub fn tick(&mut self, now: Now, out: &mut Outbox<T>) {
        self.session.tick();
        self.admission.tick();
        self.admission.silence.tick(!self.pending.is_empty());
        self.probe_reserve(out);
        self.tidy();
        if self.view.is_none() && !self.pending.is_empty() {
            self.ask_for_view(now, out);
        }
        // Writes and reads are each in order of age, so only the old ones are looked at.
        let timeout_us = self.settings.retry_after_us.min(self.settings.give_up_after_us);
        let is_old = |pending: &Pending<T>| now.mono_us >= pending.began_us + timeout_us;
        let old_writes = self.pending.writes().take_while(|(_, pending)| is_old(pending));
        let old_reads = self.pending.reads().take_while(|(_, pending)| is_old(pending));
        let old: Vec<_> = old_writes.chain(old_reads).map(|(id, _)| id).collect();
        if !old.is_empty() {
            self.ask_for_view(now, out);
        }
        let mut retries_left = self.admission.retry_budget();
        // A leader that is full but takes some of each round has room again once those are
        // committed.
        let is_draining = self.admission.found_full(now)
            && now.mono_us < self.answers.latest_us + self.settings.retry_after_us;
        for id in old {
            let pending = self.pending.get_mut(id).expect("just listed");
            if std::mem::take(&mut pending.is_shared) {
                unshare(&mut pending.request);
            }
            if now.mono_us >= pending.began_us + self.settings.give_up_after_us {
                if matches!(id, Id::Read(_)) {
                    let read = self.remove(id).expect("just listed");
                    self.fail(read.waiter, Failure::READ_TIMED_OUT, out);
                    continue;
                }
                let may_yet_run = match &pending.kind {
                    Kind::Write { deadline, .. } => is_ahead(deadline.at_us, now),
                    Kind::Read { .. } => false,
                };
                // A gateway gives up by itself, and still needs to hear of the write's end.
                if matches!(pending.waiter, Waiter::Caller(_))
                    && !may_yet_run
                    && let Waiter::Caller(token) =
                        std::mem::replace(&mut pending.waiter, Waiter::Nobody)
                {
                    out.done.push((token, Err(Failure::timed_out())));
                }
            }
            let is_with_leader = matches!(id, Id::Write(_)) && pending.answer.is_some();
            let wait_us = if is_draining {
                self.settings.retry_after_us / 4
            } else {
                self.settings.retry_after_us << pending.retries.min(MAX_RETRY_DOUBLINGS)
            };
            let is_due = now.mono_us >= pending.sent_us + wait_us;
            let is_queued = pending.answer.is_none()
                && self.answers.explain_delay(now.mono_us, pending.sent_us, wait_us);
            if !is_due || is_queued || pending.is_unsent && !is_with_leader || retries_left == 0 {
                continue;
            }
            if is_with_leader {
                retries_left -= usize::from(self.ask_silent_witnesses(now, id, out));
            } else {
                retries_left -= 1;
                pending.retries += 1;
                self.admission.note_retry_sent();
                self.send(now, id, out);
            }
        }
    }
}

/// If the leader has given the write a fast quorum that the regions of `so_far` do not meet, asks
/// the rest of `wanted` to record it. Says whether that was so.
fn ask_more_witnesses<T>(
    view: &View,
    pending: &Pending<T>,
    so_far: Regions,
    wanted: Regions,
    own_node: Option<NodeId>,
    out: &mut Outbox<T>,
) -> bool {
    let Pending { request, answer: Some((_, position)), .. } = pending else { return false };
    let lacks_witnesses = position
        .commit_rule
        .fast_path()
        .is_some_and(|it| it.conflict.is_none() && !it.quorum.is_met_by(so_far));
    if lacks_witnesses {
        let write = ToReplica::Write { request: request.clone(), record: true, execute: None };
        let voters = view.counted().filter(|voter| wanted.without(so_far).contains(voter.region()));
        let held_from = own_node.filter(|_| pending.hold == Hold::Held);
        let nodes = voters.map(|voter| voter.node()).filter(|&node| Some(node) != held_from);
        out.to_nodes.extend(nodes.map(|node| (node, write.clone())));
    }
    lacks_witnesses
}
