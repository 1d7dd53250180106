//! Gives what a link receives to the batches that wait for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tokio::time::Instant;

use super::leases::{Failure, Lease};
use super::{Event, Flight, Repeater, State};
use crate::batch::{Form, Key, Send};
use crate::clock::Clock;
use crate::link::error_in;
use crate::subscriptions::{is_confirmation, is_message};
use crate::watcher::Hint;

/// After these, the node is no use for a while.
const REASONS_TO_LEAVE: [&str; 2] = ["has not heard from a majority", "is shutting down"];
const TOO_LATE: &str = "ERR it is too late";

/// What a link's next replies answer.
pub(super) enum Owed {
    Send {
        key: Key,
        send: Send,
    },
    /// `CLIENT MOVED`, which a node of 0.5.0 refuses.
    Move,
    /// A command that gives a new link some of the client's subscriptions.
    Resubscription,
}

impl Repeater {
    pub(super) fn handle_frame(
        &mut self,
        lease: &mut Lease,
        mut frame: Bytes,
        now: Instant,
    ) -> Result<(), Failure> {
        let is_confirming = match lease.owed.front() {
            Some(Owed::Send { key, send, .. }) => {
                !send.awaits_header && self.flights[key].batch.form == Form::Subscriptions
            }
            Some(Owed::Resubscription) => true,
            Some(Owed::Move) | None => false,
        };
        let may_be_message = !self.profile.is_resp3() && (is_confirming || self.is_subscribed());
        let is_push = frame[0] == b'>' || may_be_message && is_message(&frame);
        let gathered = &mut lease.confirmations;
        if is_confirming {
            let is_own = matches!(lease.owed.front(), Some(Owed::Resubscription));
            let follows_confirmation = !is_own && gathered.first().is_some_and(|&it| it != b'-');
            if is_confirmation(&frame)
                || is_push && follows_confirmation
                || frame[0] == b'-' && gathered.is_empty()
            {
                gathered.extend_from_slice(&frame);
                return Ok(());
            }
        }
        if is_push {
            self.events.push_back(Event::Push(frame));
            return Ok(());
        } else if is_confirming && !gathered.is_empty() {
            frame = std::mem::take(gathered).into();
            self.subscriptions.note(&frame);
        }
        match lease.owed.front_mut() {
            None => return Err(Failure("a node has sent a reply to nothing".into(), true)),
            Some(Owed::Move) => {}
            Some(Owed::Resubscription) => {
                error_in(&frame).map_or(Ok(()), |error| Err(Failure(error.into(), true)))?
            }
            Some(Owed::Send { send, .. }) if send.awaits_header => {
                return self.handle_header(lease, &frame, now);
            }
            Some(Owed::Send { .. }) => return self.handle_reply(lease, frame, now),
        }
        lease.owed.pop_front();
        Ok(())
    }

    fn handle_header(
        &mut self,
        lease: &mut Lease,
        frame: &[u8],
        now: Instant,
    ) -> Result<(), Failure> {
        let Some(Owed::Send { key, send, .. }) = lease.owed.front_mut() else { unreachable!() };
        let (key, link) = (*key, lease.link.as_mut().expect("it has received"));
        send.awaits_header = false;
        match error_in(frame) {
            None => {
                let reading = Clock::read(frame, &self.cluster.shared.freezes);
                link.clock
                    .iter_mut()
                    .zip(reading)
                    .for_each(|(it, new)| it.hear(new, send.stamp_ms));
                Ok(())
            }
            // Each of its commands gets the same.
            Some(error) if error.starts_with("NOAUTH ") => Ok(()),
            Some(error) if error.starts_with(TOO_LATE) => {
                lease.owed.pop_front();
                self.flights.get_mut(&key).expect("it was sent").batch.tries.problem =
                    Some(error.into());
                self.give_up(key, None, now);
                Err(Failure("another batch was too late".into(), false))
            }
            Some(error) => Err(Failure(error.into(), false)),
        }
    }

    fn handle_reply(
        &mut self,
        lease: &mut Lease,
        frame: Bytes,
        now: Instant,
    ) -> Result<(), Failure> {
        let Some(Owed::Send { key, send }) = lease.owed.front_mut() else { unreachable!() };
        let key = *key;
        let Flight { batch, state } = self.flights.get_mut(&key).expect("it was sent");
        let has_succeeded = frame[0] != b'-' && frame[0] != b'_' && !frame.starts_with(b"*-1");
        if let Some(place) = send.count(&frame).filter(|_| !matches!(state, State::Void(_))) {
            let freezes = &self.cluster.shared.freezes;
            let reply = batch.take_reply(send, (place, frame), freezes, now);
            let reply = reply.filter(|_| batch.form != Form::GivingUp);
            self.events.extend(reply.map(|(id, reply)| Event::Reply(id, reply)));
        }
        if !send.is_over() {
            return Ok(());
        }
        lease.owed.pop_front();
        if !batch.is_answered() {
            return self.handle_failed_send(lease, key, now);
        }
        let settings = std::mem::take(&mut batch.settings);
        let is_alone = batch.is_one_command();
        self.finish(key, true);
        if !settings.is_empty() && has_succeeded {
            self.note_settings(lease, &settings)?;
        }
        match settings.is_empty() || is_alone {
            true => Ok(()),
            false => {
                Err(Failure("a block may have changed only some of its settings".into(), false))
            }
        }
    }

    fn handle_failed_send(
        &mut self,
        lease: &mut Lease,
        key: Key,
        now: Instant,
    ) -> Result<(), Failure> {
        let unsent = self.void_those_behind(lease, key);
        let batch = &self.flights[&key].batch;
        let problem = batch.tries.problem.clone().unwrap_or_default();
        let must_leave = REASONS_TO_LEAVE.iter().any(|reason| problem.contains(reason));
        let is_spoiled = batch.changes_link() && batch.form != Form::Subscriptions;
        self.repeat(key, &lease.address, must_leave, now);
        unsent.into_iter().for_each(|key| self.set_state(key, State::Due));
        if must_leave {
            self.cluster.hint(Hint::Look(lease.address.clone()));
        }
        if is_spoiled { Err(Failure(problem, false)) } else { Ok(()) }
    }

    /// Voids the sends that trail this failed one, directly or not. Returns those that were only
    /// queued. Each comes behind all that it trails.
    fn void_those_behind(&mut self, lease: &mut Lease, key: Key) -> Vec<Key> {
        let (mut failed, mut unsent) = (BTreeSet::from([key]), Vec::new());
        let mut is_behind = |key: Key, flight: &Flight| {
            flight.batch.trails.iter().any(|it| failed.contains(it)) && failed.insert(key)
        };
        for owed in &lease.owed {
            if let Owed::Send { key, .. } = owed
                && let Some(flight) = self.flights.get_mut(key).filter(|it| is_behind(*key, it))
            {
                flight.state = State::Void(lease.number);
            }
        }
        lease.queued.retain(|&key| {
            let is_void = is_behind(key, &self.flights[&key]);
            unsent.extend(is_void.then_some(key));
            !is_void
        });
        unsent
    }

    fn note_settings(&mut self, lease: &mut Lease, settings: &[Vec<Bytes>]) -> Result<(), Failure> {
        let before = self.profile.clone();
        settings.iter().for_each(|words| Arc::make_mut(&mut self.profile).note(words));
        let link = lease.link.as_mut().expect("it has received");
        link.profile = self.profile.clone();
        if self.profile.login() != before.login() {
            self.cluster.hint(Hint::Login(self.profile.login()));
        }
        match self.has_written && self.profile.allows_stale_reads() && !before.allows_stale_reads()
        {
            true => {
                Err(Failure("only a new link says that reads must follow writes".into(), false))
            }
            false => Ok(()),
        }
    }
}
