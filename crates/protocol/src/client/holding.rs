//! Holds a request back from the replica on the client's own machine, until a majority answers.
//!
//! A machine that has just woken from a freeze has an old time, and only a message from another can
//! [put that right](crate::node::Timestamp). Its leader would meanwhile run overdue writes, show
//! keys that have expired, and give times to live that are already over. None of that could be
//! taken back once it was logged. Its witness would record a time to live with an old date.
//!
//! So the client first probes the other voters, and sends the request to them as usual. Its own
//! replica gets it once their answers make a majority with its own region. The first answer alone
//! may come from a machine that was frozen too, or has restarted. The fast path has to wait for
//! those voters anyway, so it takes no longer. The ordered path through the own leader takes one
//! more trip.
//!
//! A read across shards takes a round trip of its own, but leaves nothing to take back. So the own
//! leader runs it at once. Its value is believed if the majority's answers were prompt, and did not
//! set the clock forward. Only a freeze within the deadlines' margin can hide behind those.
//! Otherwise it is held, and runs again. `journal/held-requests.md` says why no write can do the
//! same.
//!
//! A near leader's abridged entry may come before that. So the own witness is shown a held write at
//! once, and keeps its bytes without recording it.

use std::collections::VecDeque;

use super::deadlines::margin_of_us;
use super::pending::{Id, Kind, Pending};
use super::{Outbox, ShardClient};
use crate::ids::{NodeId, Now, Region, majority};
use crate::message::Read;
use crate::sabotage::{Break, broken};

/// How far a request has got with the replica of its own machine.
#[derive(Clone, Copy, PartialEq)]
pub enum Hold {
    /// It has not needed that replica yet.
    Unneeded,
    Held,
    /// It is a read that the own leader has been sent, when the machine had slept for this long.
    Unproven {
        slept_us: u64,
    },
    /// A majority has answered since the request began.
    Released,
    /// It is a read that may have run by an old time, and only its logged copy can answer it.
    Spoilt,
}

impl Hold {
    /// Whether an answer to the request may be believed.
    pub fn allows_completion(self) -> bool {
        !matches!(self, Hold::Unproven { .. } | Hold::Spoilt)
    }
}

/// The held requests, oldest first, each with the ticket of the probe that releases it. Some may
/// have ended.
pub type HeldRequests = VecDeque<(u64, Id)>;

impl<T> ShardClient<T> {
    /// Holds the request if it has to be, and then returns the node that it must not be sent to.
    pub(super) fn hold(&mut self, now: Now, id: Id, out: &mut Outbox<T>) -> Option<NodeId> {
        let (own, view) = (self.settings.own_node?, self.view.as_ref()?);
        let pending = self.pending.get_mut(id)?;
        if pending.hold != Hold::Unneeded {
            return (pending.hold == Hold::Held).then_some(own);
        }
        let has_timestamps = view.voters.len() > 1;
        let may_have_replica = usize::from(self.region) < view.voters.len();
        let is_at_risk = match view.leader.node() == own {
            true => pending.goes_by_the_time() && !broken(Break::OwnLeaderRunsAtOnce),
            false => pending.announces_span() && !broken(Break::OwnWitnessRecordsAtOnce),
        };
        if !(has_timestamps && may_have_replica && is_at_risk) {
            return None;
        }
        let is_held = self.are_early_runs_wasted
            || !matches!(pending.kind, Kind::Read { may_run_early: true, .. });
        pending.hold = if is_held { Hold::Held } else { Hold::Unproven { slept_us: now.slept_us } };
        self.held.push_back((self.next_ticket, id));
        self.next_ticket += 1;
        self.probe_for_new_ticket(out);
        is_held.then_some(own)
    }

    /// Holds all that a leader on the own machine would have to wait for, ahead of its election.
    pub(super) fn hold_all(&mut self, out: &mut Outbox<T>) {
        let is_at_risk = |it: &Pending<T>| it.hold == Hold::Unneeded && it.goes_by_the_time();
        let at_risk = self.pending.iter().filter(|(_, it)| !it.is_unsent && is_at_risk(it));
        let ids = Vec::from_iter(at_risk.map(|(id, _)| id));
        let Some(&first) = ids.first() else { return };
        for id in ids {
            self.pending.get_mut(id).expect("just listed").hold = Hold::Held;
            self.held.push_back((self.next_ticket, id));
        }
        self.next_ticket += 1;
        self.probe_again(first, out);
    }

    /// A replica in `region` has answered the probe with that ticket, in whatever term.
    pub(super) fn release(&mut self, now: Now, region: Region, ticket: u64, out: &mut Outbox<T>) {
        let (Some(view), Some(heard)) = (&self.view, self.heard.get_mut(usize::from(region)))
        else {
            return;
        };
        *heard = ticket.max(*heard);
        let mut highest_first = self.heard;
        highest_first[usize::from(self.region)] = u64::MAX;
        highest_first.sort_unstable_by(|a, b| b.cmp(a));
        let needed =
            if broken(Break::FirstAnswerReleases) { 2 } else { majority(view.voters.len()) };
        let through = highest_first[needed - 1];
        // The rest of the margin is for the coarseness of timestamps.
        let prompt_us = margin_of_us(self.settings.timeout_us()) * 4 / 5;
        while let Some((_, id)) = self.held.pop_front_if(|it| it.0 <= through) {
            let Some(pending) = self.pending.get_mut(id) else { continue };
            self.are_early_runs_wasted = now.mono_us > pending.began_us + prompt_us;
            match std::mem::replace(&mut pending.hold, Hold::Released) {
                Hold::Unproven { slept_us }
                    if slept_us != now.slept_us && !broken(Break::ReadOutlivesFreeze)
                        || self.are_early_runs_wasted && !broken(Break::LateAnswerProvesRead) =>
                {
                    // A peer whose clock is too fast may set ours forward in every round trip.
                    self.are_early_runs_wasted = true;
                    self.read_again(now, id, out)
                }
                Hold::Unproven { .. } => self.try_complete(id, out),
                _ => {
                    let own = self.settings.own_node;
                    self.send_request_as(id, |node, it| (Some(node) == own).then_some(it), out);
                }
            }
        }
    }

    /// Begins a read anew, under a ticket that no answer to its early run has.
    fn read_again(&mut self, now: Now, id: Id, out: &mut Outbox<T>) {
        let pending = self.pending.get_mut(id).expect("it has just been released");
        // It might see what has been pipelined behind it.
        if let Kind::Read { logged_as: Some(_), .. } = pending.kind {
            return pending.hold = Hold::Spoilt;
        }
        let pending = self.remove(id).expect("it has just been released");
        let Read { command, origin, .. } = pending.read();
        let footprint = self.footprint(pending.stream, &command.keys);
        self.begin_read(now, (&footprint, command), origin, pending.waiter, out);
    }
}
