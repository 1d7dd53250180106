//! The links that a repeater has borrowed: choosing them, writing to them, and leaving them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use onetrip_resp::encode;
use tokio::time::Instant;

use super::replies::Owed;
use super::{Event, Reading, Repeater, State, TICK, Watch};
use crate::batch::{Batch, Form, Key, Terms};
use crate::link::{Address, Link};
use crate::request::Kind;
use crate::view::Health;
use crate::watcher::Hint;

/// No batch is written while so much waits for the socket, since its deadline would run meanwhile.
const UNWRITTEN_BYTES: usize = 64 << 10;
/// After reading so much, the caller is asked whether it has room for more.
const BYTES_A_POLL: usize = 256 << 10;
/// A node answers within its `request_timeout_ms`, and a pop this often. It gets a little longer.
const POPS_ANSWER_EVERY: Duration = Duration::from_secs(10);
const GRACE: Duration = Duration::from_secs(5);
/// Tells a client to drop its whole cache.
const INVALIDATE_ALL: &[u8] = b">2\r\n$10\r\ninvalidate\r\n_\r\n";

pub(super) struct Lease {
    pub number: u64,
    pub address: Address,
    lane: u16,
    dialing: Option<Pin<Box<dyn Future<Output = io::Result<Link>> + Send>>>,
    pub link: Option<Box<Link>>,
    /// The batches that have yet to be written.
    pub queued: VecDeque<Key>,
    pub owed: VecDeque<Owed>,
    /// The answer to a change of subscriptions, until the PING behind it has its reply. That is the
    /// confirmations and the messages among them, or else an error.
    pub confirmations: Vec<u8>,
    heard_at: Instant,
    lacks_subscriptions: bool,
    /// It has had state that its profile does not show.
    is_spoiled: bool,
}

/// Why a lease must end, and whether another node may do better.
pub(super) struct Failure(pub String, pub bool);

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure(format!("the connection to a node was lost: {error}"), false)
    }
}

impl Lease {
    pub fn queue(&mut self, key: Key, now: Instant) -> u64 {
        if !self.is_busy() {
            self.heard_at = now;
        }
        self.queued.push_back(key);
        self.number
    }

    pub fn held_bytes(&self) -> usize {
        self.link.as_ref().map_or(0, |link| link.held_bytes())
    }

    fn is_busy(&self) -> bool {
        !self.queued.is_empty() || !self.owed.is_empty()
    }
}

impl Batch {
    /// Whether it changes what its link's node knows of the client.
    pub(super) fn changes_link(&self) -> bool {
        matches!(self.form, Form::Subscriptions | Form::Alone(Kind::Watch))
            || self.ends_watch
            || !self.settings.is_empty()
    }
}

impl Repeater {
    pub(super) fn take_lease(&mut self, number: u64) -> Option<Lease> {
        Some(self.leases.swap_remove(self.leases.iter().position(|it| it.number == number)?))
    }

    /// The place of the lease for this batch's next send, unless no node is up.
    pub(super) fn find_lease(&mut self, key: Key, now: Instant) -> Option<usize> {
        let needs_one_link = self.needs_one_link();
        let batch = &mut self.flights.get_mut(&key).expect("it is due").batch;
        let (needs_pin, lane, view) =
            (needs_one_link || batch.changes_link(), batch.lane, &self.view);
        let pinned = self.leases.iter().position(|it| needs_pin && Some(it.number) == self.pinned);
        if let Some(place) =
            pinned.filter(|&it| !batch.tries.tried.contains(&self.leases[it].address))
        {
            return Some(place);
        }
        if !batch.tries.tried.is_empty() {
            self.sender.note_move();
        }
        let slot = batch.slot.filter(|_| !batch.publishes && !needs_one_link);
        let preferred = match slot {
            Some(slot) => view.holder_of(slot).map(|place| &view.nodes[place]),
            None => self.home.as_ref().and_then(|home| view.node(home)),
        };
        let address = view.pick(preferred, self.turn, &batch.tries.tried).or_else(|| {
            batch.tries.tried.clear();
            view.pick(preferred, self.turn, &[])
        })?;
        if slot.is_none() {
            self.home = Some(address.clone());
        }
        if let Some(place) = pinned.filter(|&it| self.leases[it].address != address) {
            let lease = self.leases.swap_remove(place);
            self.lose(lease, "its node was left", false, now);
        }
        Some(self.lease_at(address, lane, needs_pin, now))
    }

    fn lease_at(&mut self, address: Address, lane: u16, pins: bool, now: Instant) -> usize {
        let held = self.leases.iter().position(|it| it.lane == lane && it.address == address);
        let place = held.unwrap_or(self.leases.len());
        if held.is_none() {
            let link = self.cluster.shared.take_idle(&address, &self.profile);
            let dial =
                || Box::pin(self.cluster.clone().dial(address.clone(), self.profile.clone()));
            self.next_number += 1;
            self.leases.push(Lease {
                number: self.next_number,
                dialing: link.is_none().then(|| dial() as _),
                address,
                lane,
                link,
                queued: VecDeque::new(),
                owed: VecDeque::new(),
                confirmations: Vec::new(),
                heard_at: now,
                lacks_subscriptions: false,
                is_spoiled: false,
            });
        }
        let lease = &mut self.leases[place];
        if pins && self.pinned.replace(lease.number).is_none() {
            lease.lacks_subscriptions = !self.subscriptions.is_empty();
        }
        place
    }

    pub(super) fn drive_leases(&mut self, cx: &mut Context, reading: Reading, now: Instant) {
        let awaited = match reading {
            Reading::Towards(id) => self.flights.values().find(|it| it.batch.has(id)),
            _ => None,
        };
        let only = match (reading, awaited.map(|flight| flight.state)) {
            (Reading::Nothing, _) => Some(None),
            (_, Some(State::Sent(number) | State::Void(number))) => Some(Some(number)),
            // Any batch may be one that the request waits for.
            _ => None,
        };
        // A failure may end other leases too.
        let mut place = self.leases.len();
        while let Some(next) = place.min(self.leases.len()).checked_sub(1) {
            place = next;
            let mut lease = self.leases.swap_remove(place);
            let may_read = only.is_none_or(|only| only == Some(lease.number));
            match self.drive(&mut lease, cx, may_read, now) {
                Ok(()) => self.keep_or_return(lease, now),
                Err(Failure(why, is_nodes_fault)) => {
                    self.cluster.hint(Hint::Look(lease.address.clone()));
                    self.lose(lease, &why, is_nodes_fault, now)
                }
            }
        }
    }

    fn keep_or_return(&mut self, mut lease: Lease, now: Instant) {
        let is_pinned = self.pinned == Some(lease.number);
        lease.is_spoiled |= is_pinned && self.needs_one_link();
        if lease.is_busy() || is_pinned && (self.watch.is_some() || self.needs_one_link()) {
            lease.link.iter_mut().filter(|_| lease.owed.is_empty()).for_each(|link| link.shrink());
            return self.leases.push(lease);
        }
        self.pinned.take_if(|_| is_pinned);
        if let Some(link) = lease.link.filter(|_| !lease.is_spoiled) {
            self.cluster.shared.put_idle(lease.address, link, now);
        }
    }

    fn drive(
        &mut self,
        lease: &mut Lease,
        cx: &mut Context,
        may_read: bool,
        now: Instant,
    ) -> Result<(), Failure> {
        if let Some(dialing) = &mut lease.dialing {
            let Poll::Ready(dialed) = dialing.as_mut().poll(cx) else { return Ok(()) };
            lease.dialing = None;
            lease.link = Some(dialed.map_err(|error| self.fail_dial(lease, error, now))?.into());
        }
        loop {
            self.write_queued(lease, now);
            let link = lease.link.as_mut().expect("it has been dialed");
            if link.write(cx)? || !may_read {
                lease.heard_at = now;
            }
            if lease.queued.is_empty() || link.unwritten_bytes() >= UNWRITTEN_BYTES {
                break;
            }
        }
        let mut read_bytes = 0;
        while may_read && let Some(link) = &mut lease.link {
            if let Some(frame) = link.next_frame()? {
                self.handle_frame(lease, frame, now)?;
            } else if read_bytes >= BYTES_A_POLL {
                cx.waker().wake_by_ref();
                break;
            } else if let Poll::Ready(count) = link.poll_read(cx) {
                (read_bytes, lease.heard_at) = (read_bytes + count?, now);
            } else {
                break;
            }
        }
        Ok(())
    }

    fn fail_dial(&mut self, lease: &mut Lease, error: io::Error, now: Instant) -> Failure {
        let why = error.to_string();
        if error.kind() == ErrorKind::PermissionDenied {
            lease.queued.drain(..).for_each(|key| self.give_up(key, Some(&why), now));
            self.events.extend(self.needs_one_link().then_some(Event::TurnedAway));
        }
        Failure(why, true)
    }

    fn write_queued(&mut self, lease: &mut Lease, now: Instant) {
        let (link, shared) =
            (lease.link.as_mut().expect("it is dialed"), self.cluster.shared.clone());
        if std::mem::take(&mut lease.lacks_subscriptions) {
            encode(&mut link.output, &["CLIENT", "MOVED"]);
            lease.owed.push_back(Owed::Move);
            let commands = self.subscriptions.write(&mut link.output);
            lease.owed.extend((0..commands).map(|_| Owed::Resubscription));
        }
        while link.unwritten_bytes() < UNWRITTEN_BYTES
            && let Some(key) = lease.queued.pop_front()
        {
            let is_bare = self.is_only_subscriber();
            let batch = &mut self.flights.get_mut(&key).expect("it is queued").batch;
            let terms = Terms {
                link: lease.number,
                stamp_ms: link.clock.map(|clock| clock.reached_by(now).as_millis() as u64),
                has_watch: self.watch.is_some(),
                has_lost_watch: self.watch == Some(Watch::Lost),
                is_bare,
                sender: batch.may_publish.then(|| self.sender.mark()),
            };
            // Its tokens say nothing in another cluster.
            let has_moved = batch.tries.cluster.is_some_and(|it| Some(it) != self.view.cluster);
            if has_moved || batch.send_limit.is_some_and(|it| shared.freezes.since(it.0) > it.1) {
                batch.tries.problem.get_or_insert_with(|| "it could not be sent in time".into());
                self.give_up(key, None, now);
                continue;
            }
            let is_repeat =
                batch.tries.last_at.replace(now).is_some() && batch.tries.problem.is_some();
            let counts = &shared.counts;
            (if is_repeat { &counts.repeats } else { &counts.batches }).fetch_add(1, Relaxed);
            if self.view.node(&lease.address).is_some_and(|node| !node.is_near) {
                counts.far_sends.fetch_add(1, Relaxed);
            }
            batch.tries.cluster = self.view.cluster;
            self.has_written |= batch.writes();
            let send = batch.write(terms, &shared.freezes, &mut link.output);
            lease.owed.push_back(Owed::Send { key, send });
        }
    }

    /// Closes its link, and has its batches repeated.
    pub(super) fn lose(&mut self, lease: Lease, why: &str, is_nodes_fault: bool, now: Instant) {
        self.sender.note_move();
        if self.pinned.take_if(|pinned| *pinned == lease.number).is_some() {
            self.watch = self.watch.map(|_| Watch::Lost);
            if self.profile.tracks() && lease.link.is_some() {
                self.events.push_back(Event::Push(Bytes::from_static(INVALIDATE_ALL)));
            }
            self.wake_by(now + TICK);
        }
        let sends = lease.owed.into_iter().filter_map(|owed| match owed {
            Owed::Send { key, send, .. } => Some((key, send)),
            Owed::Move | Owed::Resubscription => None,
        });
        for (key, send) in
            sends.chain(lease.queued.into_iter().map(|key| (key, Default::default())))
        {
            let batch = &mut self.flights.get_mut(&key).expect("it was sent").batch;
            batch.lose(&send, why, |id, reply| self.events.push_back(Event::Reply(id, reply)));
            match batch.is_answered() {
                true => self.finish(key, true),
                false => self.repeat(key, &lease.address, is_nodes_fault, now),
            }
        }
    }

    /// Has silent nodes probed, leaves those that are no use, and pins a link where one is missing.
    pub(super) fn check_leases(&mut self, now: Instant) {
        let (view, mut left) = (self.view.clone(), Vec::new());
        let longest_silence = view.request_timeout.max(POPS_ANSWER_EVERY) + GRACE;
        for lease in self.leases.iter().filter(|lease| now - lease.heard_at >= TICK) {
            self.cluster.hint(Hint::Look(lease.address.clone()));
            let is_prompt = lease.owed.front().is_some_and(|owed| match owed {
                Owed::Send { key, .. } => !self.flights[key].batch.may_take_long,
                Owed::Move | Owed::Resubscription => true,
            });
            // A subscriber stays, since it would lose messages as it moves.
            let may_go_home = !lease.is_busy() && self.watch.is_none() && !self.is_subscribed();
            let is_far = || view.node(&lease.address).is_some_and(|node| !node.is_near);
            let is_home_well =
                || view.nodes.iter().any(|it| it.is_near && it.health == Health::Well);
            if view.should_leave(&lease.address)
                || is_prompt && now - lease.heard_at > longest_silence
                || may_go_home && is_far() && is_home_well()
            {
                left.push(lease.number);
            }
        }
        for number in left {
            if let Some(lease) = self.take_lease(number) {
                self.lose(lease, "a node did not answer", true, now);
            }
        }
        if self.pinned.is_none() && (self.is_subscribed() || self.profile.tracks()) {
            // The last one may have just failed.
            self.turn += 1;
            self.sender.note_move();
            let address = view.pick(None, self.turn, &[]);
            address.into_iter().for_each(|address| _ = self.lease_at(address, 0, true, now));
        }
    }
}
