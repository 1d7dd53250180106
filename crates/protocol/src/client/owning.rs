//! Runs the requests that the region's gateways forward, as [`crate::forwarding`] describes.
//!
//! They are ordinary requests of this session. The owner keeps nothing that must survive it, and no
//! promise rests on there being only one.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::pending::Waiter;
use super::users::USER_SHIFT;
use super::{Outbox, ShardClient};
use crate::forwarding::{Ending, Forward, ForwardId, OwnersTime, ToGateway, ToOwner};
use crate::ids::{ClientId, Now};
use crate::sabotage::{Break, broken};
use crate::version::Version;

/// What the owner calls a gateway's stream. Each gateway numbers its own. They mostly give a user
/// the same number, and where they do not, only the users' parts of the session are uneven.
pub(crate) fn owners_stream(gateway: ClientId, stream: u64) -> u64 {
    let number = FixedState::default().hash_one((gateway, stream));
    (stream >> USER_SHIFT << USER_SHIFT) + number % (1 << USER_SHIFT)
}

impl<T> ShardClient<T> {
    /// Says how many gateways share this session. Each may have as much pending as one alone could.
    pub fn set_gateways(&mut self, count: usize) {
        self.gateways = count.max(1);
    }

    /// Takes a message from another gateway of this region.
    pub fn handle_gateway(&mut self, now: Now, message: ToOwner, out: &mut Outbox<T>) {
        match message {
            ToOwner::Forward(gateway, mut forward) => {
                forward.stream = owners_stream(gateway, forward.stream);
                self.run_forwarded(now, gateway, forward, true, out);
            }
            // Our silence makes the gateway try by itself, and it may have a way to the leader that
            // we lack.
            ToOwner::Check(..) if !self.hears_leader(now) => {}
            ToOwner::Check(gateway, mut missing) => {
                missing.retain(|&id| !self.forwarded.contains(&(gateway, id)));
                let (asked, date_ms) = (now, now.wall_ms);
                let now = OwnersTime { owner: self.session.id().client, us: now.mono_us };
                out.to_gateways.push((gateway, ToGateway::Working { missing, now, date_ms }));
                if self.serves_other_keys(asked) && self.settings.version.has(Version::V0_7) {
                    out.to_gateways.push((gateway, ToGateway::WaitingForKeys));
                }
            }
        }
    }

    /// The shard's owner has passed on the leader's word that it serves other keys.
    pub(crate) fn hear_of_wait_for_keys(&mut self, now: Now) {
        self.admission.note_waiting_for_keys(now);
    }

    /// Runs a forwarded request in this session. Its ending goes to `gateway`, which may be this
    /// client's own.
    pub fn run_forwarded(
        &mut self,
        now: Now,
        gateway: ClientId,
        Forward { id, stream, origin, command, deadline }: Forward,
        may_refuse: bool,
        out: &mut Outbox<T>,
    ) {
        let own = self.session.id().client;
        let deadline_us = match broken(Break::OwnerRenewsDeadline) {
            true => self.settings.deadline_us(now.mono_us as i64),
            false => deadline.us,
        };
        // It was meant for an earlier process, or was long on its way. Its gateway knows better
        // how much time it has left.
        if gateway != own && (deadline.owner != own || deadline_us <= now.mono_us) {
            return self.end_forwarded(gateway, id, Ending::NotRun, out);
        }
        if may_refuse && let Some(why) = self.refusal(now, stream, &command.keys) {
            return out.to_gateways.push((gateway, ToGateway::Ended(id, Ending::Refused(why))));
        }
        self.forwarded.insert((gateway, id));
        let footprint = self.footprint(stream, &command.keys);
        self.log_open_reads(now, &footprint, out);
        let waiter = Waiter::Gateway(gateway, id);
        if id.is_logged {
            self.begin_write(now, (&footprint, &command, deadline_us), origin, waiter, out);
        } else {
            self.begin_read(now, (&footprint, command), origin, waiter, out);
        }
    }

    pub(super) fn end_forwarded(
        &mut self,
        gateway: ClientId,
        id: ForwardId,
        ending: Ending,
        out: &mut Outbox<T>,
    ) {
        self.forwarded.remove(&(gateway, id));
        out.to_gateways.push((gateway, ToGateway::Ended(id, ending)));
    }

    /// A client asks for the view once a request is overdue, and a leader's answer takes less than
    /// half as long again.
    ///
    /// A node that has just started has nothing pending, but its links to other regions may not be
    /// up yet. A leader sends the view as soon as one is, and nothing can be sent without it.
    fn hears_leader(&self, now: Now) -> bool {
        let is_recent = now.mono_us < self.leader_heard_us + self.settings.retry_after_us * 3 / 2;
        self.view.is_some() && (self.pending.is_empty() || is_recent)
    }
}
