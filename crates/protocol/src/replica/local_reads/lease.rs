//! A holder's lease, and the neighbour that lends it a second clock.
//!
//! A machine that is frozen with its clocks wakes believing that its lease still runs. So under
//! [`LocalReads::TwoClocks`], another node of the region is asked for the time before a lease is
//! asked for, and again after reads have run. Their replies leave only if the lease also runs by
//! those two readings.
//!
//! A gateway on another node can spare a read of one key that question, since it sends its own
//! time with each read. If the lease ran then, the read lacks no write that was seen before it
//! began. That is not enough for several keys: the lease may have ended before they are read, so
//! one might show a later write, and another lack an earlier one.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::Asker;
use crate::ids::{ClientId, Index, NodeId, Now, Term};
use crate::lease::{
    ClockReading, HONOURED_US, LeaseMessage, LeaseStart, LocalAnswer, RENEW_EVERY_US,
};
use crate::message::{PeerBody, PeerMessage, Recipient};
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::settings::{LocalReads, TICK_US};

/// A neighbour that takes longer to tell the time is given up for another.
const NEIGHBOUR_TIMEOUT_US: u64 = 150_000;

/// What a replica knows of its own lease. None of it survives a restart.
#[derive(Default)]
pub struct Lease {
    granted: Option<(Term, LeaseStart)>,
    renew_at_us: u64,
    /// The request for the next lease waits for the neighbour's time.
    is_renewal_due: bool,
    /// How many questions the neighbours have been asked.
    asked: u64,
    /// When the oldest unanswered one was.
    unanswered_since_us: Option<u64>,
    /// How many neighbours have been given up.
    turn: usize,
    /// Replies that wait for the neighbour's time, oldest first.
    unconfirmed: VecDeque<Unconfirmed>,
    pub own_client: Option<ClientId>,
    /// Other gateways' recent times, by gateway and by when they came.
    gateways: BTreeMap<(ClientId, u64), ClockReading>,
}

struct Unconfirmed {
    /// The number of the first question that is asked after the reads ran.
    question: u64,
    /// The neighbour's clocks before the lease under which they ran.
    start: ClockReading,
    asker: Asker,
    replies: Vec<Bytes>,
}

fn needs_neighbour(core: &Core) -> bool {
    core.settings.local_reads == LocalReads::TwoClocks && !broken(Break::NoSecondClock)
}

fn own_clocks(core: &Core, now: Now) -> ClockReading {
    ClockReading::new(core.standing.boot, now)
}

impl Lease {
    /// Whether it runs by this machine's clocks.
    pub fn runs(&self, core: &Core, now: Now) -> bool {
        self.granted.is_some_and(|(term, start)| {
            term == core.term()
                && start.own.lease_runs_at(own_clocks(core, now))
                && (start.neighbour.is_some() || !needs_neighbour(core))
                && core.settings.uses_leases()
                && core.is_sure()
        })
    }

    /// Returns a request for the leader, if one is due.
    pub fn tick(&mut self, core: &Core, cx: &mut Context) -> Option<LeaseMessage> {
        let now_us = cx.now.mono_us;
        self.gateways.retain(|&(_, came_us), _| now_us < came_us + HONOURED_US);
        if self.unanswered_since_us.take_if(|us| now_us > *us + NEIGHBOUR_TIMEOUT_US).is_some() {
            (self.granted, self.turn) = (None, self.turn + 1);
            self.unconfirmed.drain(..).for_each(|it| it.asker.tell(core, cx, LocalAnswer::NoLease));
        }
        if !core.settings.uses_leases() || !core.is_sure() || now_us < self.renew_at_us {
            return None;
        }
        self.renew_at_us = now_us + RENEW_EVERY_US - TICK_US / 2;
        if needs_neighbour(core) {
            self.is_renewal_due = true;
            self.ask_time(core, cx);
            return None;
        }
        Some(LeaseMessage::Ask(LeaseStart { own: own_clocks(core, cx.now), neighbour: None }))
    }

    /// Takes up a lease, unless the replica lacks writes that have not waited for it.
    pub fn handle_grant(&mut self, core: &Core, start: LeaseStart, term: Term, index: Index) {
        let has_log = index <= core.committed.index;
        let is_newer = self.granted.is_none_or(|(_, last)| last.own.mono_us < start.own.mono_us);
        if start.own.boot == core.standing.boot && term == core.term() && has_log && is_newer {
            self.granted = Some((term, start));
        }
    }

    /// Notes a gateway's time, which lies before the requests for all later leases.
    pub fn note_gateway(&mut self, core: &Core, now: Now, sent: ClockReading) {
        let recent = (sent.boot, now.mono_us.saturating_sub(TICK_US))..=(sent.boot, now.mono_us);
        if needs_neighbour(core)
            && (self.own_client != Some(sent.boot) || broken(Break::OwnGatewayIsSecondClock))
            && self.gateways.range(recent).next().is_none()
        {
            self.gateways.insert((sent.boot, now.mono_us), sent);
        }
    }

    /// Whether, by a gateway's clocks, the lease from `start` ran when that `sent` a read.
    fn ran_at(&self, start: LeaseStart, sent: ClockReading) -> bool {
        let asked_us =
            if broken(Break::GatewayCountsFromAnyTime) { u64::MAX } else { start.own.mono_us };
        let before = self.gateways.range((sent.boot, 0)..(sent.boot, asked_us)).next_back();
        before.is_some_and(|(_, before)| before.lease_runs_at(sent))
    }

    /// Sends the replies to reads that have just run under the lease, or keeps them until the
    /// neighbour has told the time. A read of one key comes with the time at which it was `sent`.
    pub fn release(
        &mut self,
        core: &Core,
        cx: &mut Context,
        asker: Asker,
        replies: Vec<Bytes>,
        sent: Option<ClockReading>,
    ) {
        let (_, start) = self.granted.expect("they have run under it");
        match start.neighbour.filter(|_| !sent.is_some_and(|sent| self.ran_at(start, sent))) {
            Some(start) => {
                let question = self.asked + 1;
                self.unconfirmed.push_back(Unconfirmed { question, start, asker, replies });
            }
            None => asker.tell(core, cx, LocalAnswer::Replies(replies)),
        }
    }

    /// Asks one question for all the reads that have run since the last.
    pub fn flush(&mut self, core: &Core, cx: &mut Context) {
        if self.unconfirmed.back().is_some_and(|newest| newest.question > self.asked) {
            self.ask_time(core, cx);
        }
    }

    fn ask_time(&mut self, core: &Core, cx: &mut Context) {
        self.asked += 1;
        self.unanswered_since_us.get_or_insert(cx.now.mono_us);
        if let Some(node) = self.neighbour(core, cx) {
            let question = LeaseMessage::AskTime { boot: core.standing.boot, number: self.asked };
            let (to, body) = (Recipient::Node(node), PeerBody::Lease(question));
            cx.out.to_peers.push(PeerMessage { from: core.id, to, body });
        }
    }

    /// Each node begins with the next by id, so that all its shards' questions share packets.
    fn neighbour(&self, core: &Core, cx: &Context) -> Option<NodeId> {
        let nodes = &cx.surroundings.neighbours;
        let first = nodes.iter().filter(|&&node| node < core.id.node()).count();
        Some(nodes[(first + self.turn).checked_rem(nodes.len())?])
    }

    /// Takes the answer to the question with this `number`. Returns a request for the leader, if
    /// one was waiting for it.
    pub fn handle_time(
        &mut self,
        core: &Core,
        cx: &mut Context,
        number: u64,
        reading: ClockReading,
    ) -> Option<LeaseMessage> {
        self.unanswered_since_us = (number < self.asked).then_some(cx.now.mono_us);
        let is_answered =
            |it: &mut Unconfirmed| it.question <= number || broken(Break::OldTimeConfirmsRead);
        while let Some(read) = self.unconfirmed.pop_front_if(is_answered) {
            let answer = match read.start.lease_runs_at(reading) {
                true => LocalAnswer::Replies(read.replies),
                false => LocalAnswer::NoLease,
            };
            read.asker.tell(core, cx, answer);
        }
        let start = LeaseStart { own: own_clocks(core, cx.now), neighbour: Some(reading) };
        std::mem::take(&mut self.is_renewal_due).then_some(LeaseMessage::Ask(start))
    }
}
