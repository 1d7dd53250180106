//! Sends requests to the leader and the witnesses, and sends them again when they may have been lost.

use super::hints::Hint;
use super::pending::{Id, Kind, Pending};
use super::{Failure, Outbox, ShardClient};
use crate::ids::{NodeId, Now, Regions};
use crate::message::{Execute, Place, ToReplica, Verdict};
use crate::sabotage::{Break, broken};
use crate::settings::{TICK_US, WritePath};

const MAX_RETRY_DOUBLINGS: u32 = 1;

/// When the leader last answered, and when the newest request that it has answered was sent.
#[derive(Default)]
pub struct LastAnswer {
    pub at_us: u64,
    pub sent_us: u64,
}

impl<T> ShardClient<T> {
    /// Sends whatever the request still needs. With no view it waits for one.
    pub(super) fn send(&mut self, now: Now, id: Id, out: &mut Outbox<T>) {
        let Some(view) = &self.view else { return self.ask_for_view(now, out) };
        let pending = self.pending.get_mut(id).expect("only pending requests are sent");
        pending.sent_us = now.mono_us;
        match &pending.kind {
            // The leader has it. Asking for the view also tells us how far the log has committed.
            Kind::Write { .. } if pending.answer.is_some() => {}
            Kind::Write { keys, request, .. } => {
                let everyone = Regions::all(view.voters.len());
                let witnesses = match (self.settings.write_path, self.hints.get(keys)) {
                    (WritePath::Raft | WritePath::Direct, _) | (WritePath::Best, Hint::Hot) => Regions::NONE,
                    (WritePath::Best, Hint::AtHome) => {
                        view.witnesses.get(usize::from(self.region)).copied().unwrap_or(everyone)
                    }
                    (WritePath::Best, Hint::Unknown) | (WritePath::Textbook, _) => everyone,
                };
                pending.asked = witnesses;
                let write = |record, execute| ToReplica::Write { request: request.clone(), record, execute };
                let asked = view.seated().filter(|voter| witnesses.contains(voter.region()));
                let leader_records = asked.clone().any(|voter| voter == view.leader);
                let execute = Execute { view: view.version, witnesses };
                out.to_nodes.push((view.leader.node(), write(leader_records, Some(execute))));
                let others = asked.filter(|&voter| voter != view.leader);
                out.to_nodes.extend(others.map(|voter| (voter.node(), write(true, None))));
            }
            Kind::Read { read, .. } => {
                if pending.answer.is_none() {
                    out.to_nodes.push((
                        view.leader.node(),
                        ToReplica::Read { read: read.clone(), view: view.version },
                    ));
                }
                // All are asked, not just the nearest, so that a dead one delays no read.
                let voters = view.seated().filter(|&voter| voter != view.leader || pending.answer.is_some());
                out.to_nodes
                    .extend(voters.map(|voter| (voter.node(), ToReplica::Probe { ticket: read.ticket })));
            }
        }
    }

    /// Our hint was wrong, so the write's rule names witnesses that we did not ask. The ordered path will
    /// usually finish first, but not if the log is stalled.
    pub(super) fn ask_missing_witnesses(&mut self, id: Id, out: &mut Outbox<T>) {
        let (Some(view), Some(pending)) = (&self.view, self.pending.get_mut(id)) else { return };
        if let (Kind::Write { request, .. }, Some((_, Place { verdict: Verdict::Fast(rule), .. }))) =
            (&pending.kind, &pending.answer)
            && !rule.is_met_by(pending.asked)
        {
            let asked = std::mem::replace(&mut pending.asked, Regions::all(view.voters.len()));
            let write = ToReplica::Write { request: request.clone(), record: true, execute: None };
            let missing = view.seated().filter(|voter| !asked.contains(voter.region()));
            out.to_nodes.extend(missing.map(|voter| (voter.node(), write.clone())));
        }
    }

    pub(super) fn send_again(
        &mut self,
        now: Now,
        out: &mut Outbox<T>,
        wanted: impl Fn(Id, &Pending<T>) -> bool,
    ) {
        let ids = self.pending.iter().filter(|&(id, pending)| wanted(id, pending)).map(|(id, _)| id);
        for id in ids.collect::<Vec<_>>() {
            self.send(now, id, out);
        }
    }

    fn ask_for_view(&mut self, now: Now, out: &mut Outbox<T>) {
        if now.mono_us < self.ask_for_view_at_us {
            return;
        }
        self.ask_for_view_at_us = now.mono_us + self.settings.retry_after_us / 4;
        let mut nodes = self.owners.clone();
        nodes.extend(self.view.iter().flat_map(|view| view.seated()).map(|voter| voter.node()));
        nodes.sort_unstable();
        nodes.dedup();
        out.to_nodes.extend(nodes.into_iter().map(|node| (node, ToReplica::AskView)));
    }

    /// A link to `node` has come up. What was sent on its last one may be lost.
    pub fn handle_reconnect(&mut self, now: Now, node: NodeId, out: &mut Outbox<T>) {
        if !self.pending.is_empty() && self.view.as_ref().is_some_and(|view| view.leader.node() == node) {
            out.to_nodes.push((node, ToReplica::AskView));
            self.send_again(now, out, |_, pending| pending.answer.is_none());
        }
    }

    pub fn tick(&mut self, now: Now, out: &mut Outbox<T>) {
        if self.session.horizon_ms > 0 {
            self.session.horizon_ms = self.session.horizon_ms.saturating_add(TICK_US / 1000);
        }
        self.admission.tick(now);
        if self.view.is_none() && !self.pending.is_empty() {
            self.ask_for_view(now, out);
        }
        // Writes and reads are each in order of age, so only the old ones are looked at.
        let patience_us = self.settings.retry_after_us.min(self.settings.give_up_after_us);
        let is_old = |pending: &Pending<T>| now.mono_us >= pending.began_us + patience_us;
        let old_writes = self.pending.writes().take_while(|(_, pending)| is_old(pending));
        let old_reads = self.pending.reads().take_while(|(_, pending)| is_old(pending));
        let old: Vec<_> = old_writes.chain(old_reads).map(|(id, _)| id).collect();
        if !old.is_empty() {
            self.ask_for_view(now, out);
        }
        let mut retries_left = self.admission.take_retry_budget();
        // A leader that is full but takes some of each round has room again once those are committed.
        let is_draining = self.admission.found_full(now)
            && now.mono_us < self.last_answer.at_us + self.settings.retry_after_us;
        for id in old {
            let pending = self.pending.get_mut(id).expect("just listed");
            if now.mono_us >= pending.began_us + self.settings.give_up_after_us {
                if matches!(id, Id::Read(_)) {
                    let token = self.remove(id).and_then(|read| read.token);
                    out.done.extend(
                        token.map(|token| (token, Err(Failure::TryAgain("the shard did not answer")))),
                    );
                    continue;
                }
                let failure =
                    if broken(Break::TimeoutIsTryAgain) { Failure::TryAgain } else { Failure::Unknown };
                let unknown = failure("the shard did not confirm the write in time");
                out.done.extend(pending.token.take().map(|token| (token, Err(unknown))));
            }
            let is_with_leader = matches!(id, Id::Write(_)) && pending.answer.is_some();
            let wait_us = if is_draining {
                self.settings.retry_after_us / 4
            } else {
                self.settings.retry_after_us << pending.retries.min(MAX_RETRY_DOUBLINGS)
            };
            let is_due = now.mono_us >= pending.sent_us + wait_us;
            // While the leader is still answering older requests, this one is in a queue, not lost.
            let is_queued = pending.answer.is_none()
                && self.last_answer.sent_us <= pending.sent_us
                && now.mono_us < self.last_answer.at_us + wait_us;
            if is_due && !is_queued && !is_with_leader && retries_left > 0 {
                retries_left -= 1;
                pending.retries += 1;
                self.send(now, id, out);
            }
        }
    }
}
