//! Each node's ushers, and the lines between them and their guests. A line holds its messages up
//! while either end is paused, and is lost with the node's process.

use bytes::Bytes;
use onetrip_commands::awaited::{Try, TryId};
use onetrip_commands::turn::{self, View};
use onetrip_commands::{Command, Placement};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::transaction::TRIES_STREAM;
use onetrip_protocol::usher::{Action, Seat, Tried, Usher};

use super::{KEYS, Pops, Purpose, REQUEST_TIMEOUT_US};
use crate::world::EPOCH_MS;

/// A node has fallen silent once it has answered no ping for this long.
const SILENT_AFTER_US: u64 = 1_500_000;

/// A try may fail at once, and time must pass before the next.
const LEAST_DELAY_US: u64 = 5_000;

#[derive(Clone, Copy)]
pub struct Guest {
    seat: Seat,
    node: NodeId,
    key: usize,
    number: usize,
}

pub enum Mail {
    Attend(Guest),
    Offer(Guest),
    Take(Guest, Command),
    /// That node's usher of that key reads, as it has asked to at that time.
    Read(NodeId, usize, u64),
    /// A [called](Purpose::Called) try has had no reply, and the leader has had time to run it.
    Failed(usize, u64, Guest, Option<TryId>),
}

impl Pops<'_, '_> {
    /// Stands for the node's own client.
    fn gateway_of(&self, node: NodeId) -> usize {
        usize::from(node) % self.world.gateways.len()
    }

    pub(super) fn usher(&mut self, node: NodeId, key: usize) -> &mut Usher {
        let life = self.world.machines[usize::from(node)].life;
        &mut self.ushers.entry((node, key)).or_insert((life, Usher::with_room(self.room))).1
    }

    fn post(&mut self, guest: Guest, mail: Mail) {
        let gateway = &self.world.gateways[self.callers[guest.number].gateway];
        let region = self.world.machines[usize::from(guest.node)].region;
        let rtt_ms = self.world.env.setup.rtt_ms[usize::from(region)][usize::from(gateway.region)];
        self.mail.plan(self.now_us() + LEAST_DELAY_US + rtt_ms * 500, mail);
    }

    fn deliver(&mut self, mail: Mail) {
        let guest = match mail {
            Mail::Attend(guest) | Mail::Offer(guest) | Mail::Take(guest, _) => guest,
            Mail::Read(node, key, asked_us) => return self.read_view(node, key, asked_us),
            Mail::Failed(number, sent_us, guest, shown) => {
                return self.hear_called((number, sent_us), guest, shown, None);
            }
        };
        let Guest { seat, node, key, number } = guest;
        if !self.guests.contains_key(&seat) {
            return;
        }
        let caller = &self.callers[number];
        let Some(wait) = caller.wait.clone() else { return };
        if self.world.gateways[caller.gateway].is_frozen
            || self.world.machines[usize::from(node)].backlog.is_some()
        {
            return self.mail.plan(self.now_us() + 50_000, mail);
        }
        let spans_shards =
            caller.command.placement(self.world.env.setup.shards) == Placement::Several;
        match mail {
            Mail::Attend(_) => {
                self.usher(node, key).handle_attend(seat, wait.place(), spans_shards)
            }
            Mail::Offer(_) => self.post(guest, Mail::Take(guest, wait.next_try())),
            Mail::Take(_, attempt) => self.usher(node, key).handle_accept(seat, attempt),
            Mail::Read(..) | Mail::Failed(..) => unreachable!("it has no guest"),
        }
    }

    pub(super) fn tick_ushers(&mut self) {
        let machines = &self.world.machines;
        self.ushers.retain(|&(node, _), (life, _)| {
            machines[usize::from(node)].life == *life
                && machines[usize::from(node)].process.is_some()
        });
        self.seat_guests();
        while let Some((_, mail)) = self.mail.take_due(self.now_us()) {
            self.deliver(mail);
        }
        for (node, key, view) in std::mem::take(&mut self.world.env.logged_views) {
            if let Some((_, usher)) = self.ushers.get_mut(&(node, key)) {
                usher.handle_logged(view);
            }
        }
        let called = self.pending.values().filter_map(|(_, _, purpose)| match *purpose {
            Purpose::Called(_, _, guest, shown) => Some((guest, shown)),
            _ => None,
        });
        Vec::from_iter(called).into_iter().for_each(|(guest, shown)| self.follow_run(guest, shown));
        let held = self.world.env.executor.awaited().take_held_views();
        for (&(_, key), (_, usher)) in &mut self.ushers {
            held.get(&self.sources[key]).into_iter().for_each(|it| usher.handle_held(it.clone()));
        }
        for (node, key) in Vec::from_iter(self.ushers.keys().copied()) {
            let machine = &self.world.machines[usize::from(node)];
            if machine.backlog.is_some() || self.world.gateways[self.gateway_of(node)].is_frozen {
                continue;
            }
            let status = machine.status(self.sources[key].key.shard(self.world.env.setup.shards));
            let now_us = self.now_us();
            let (_, usher) = self.ushers.get_mut(&(node, key)).expect("it was listed");
            usher.set_leading(status.is_some_and(|status| status.is_leader));
            let awake_us = |seat| self.callers[self.guests[&seat].number].awake_us;
            for action in usher.poll(now_us, |seat| now_us >= awake_us(seat) + SILENT_AFTER_US) {
                self.act(node, key, action);
            }
        }
    }

    /// Withdraws the guests that no longer attend, and sends the others to every running node.
    fn seat_guests(&mut self) {
        let has_gone = |_: &Seat, it: &mut Guest| {
            !self.callers[it.number].is_attending || !self.ushers.contains_key(&(it.node, it.key))
        };
        for (seat, Guest { node, key, number, .. }) in
            Vec::from_iter(self.guests.extract_if(.., has_gone))
        {
            if let Some((_, usher)) = self.ushers.get_mut(&(node, key)) {
                usher.handle_leave(seat, self.callers[number].has_ended());
            }
        }
        let running = self.world.machines.iter().filter(|it| it.process.is_some());
        let nodes = Vec::from_iter(running.map(|it| it.id));
        // A real node has an usher without guests only once a request has met the key's line.
        nodes.iter().for_each(|&node| (0..KEYS.len()).for_each(|key| _ = self.usher(node, key)));
        for number in 0..self.callers.len() {
            let keys = if self.callers[number].is_attending {
                &self.records[number].keys[..]
            } else {
                &[]
            };
            for (key, &node) in
                Vec::from_iter(keys.iter().flat_map(|&key| nodes.iter().map(move |it| (key, it))))
            {
                let place = (number as u64) << 16 | (key as u64) << 8 | u64::from(node);
                if self.guests.range((place, 0)..(place + 1, 0)).next().is_none() {
                    self.serial += 1;
                    let guest = Guest { seat: (place, self.serial as u64), node, key, number };
                    self.guests.insert(guest.seat, guest);
                    self.post(guest, Mail::Attend(guest));
                }
            }
        }
    }

    fn act(&mut self, node: NodeId, key: usize, action: Action) {
        let (now_us, gateway) = (self.now_us(), self.gateway_of(node));
        let date_ms = self.world.gateway_clock_ms(gateway);
        match action {
            Action::Read(asked_us) => self.read_view(node, key, asked_us),
            Action::Offer(seat) => self.post(self.guests[&seat], Mail::Offer(self.guests[&seat])),
            Action::Run(seat, attempt, _) => {
                let (stream, shown) = match self.usher(node, key).runs_transactions() {
                    true => (TRIES_STREAM, None),
                    false => (1, self.show_to_leader(node, &attempt)),
                };
                let guest = self.guests[&seat];
                self.records[guest.number].open_sends_us.push(now_us);
                self.submit(
                    gateway,
                    stream,
                    attempt,
                    Purpose::Called(guest.number, now_us, guest, shown),
                );
            }
            Action::Dismiss(seat) => _ = self.guests.remove(&seat).expect("it was a guest"),
            Action::PassOver(ids) => {
                self.world.env.note(format_args!("n{node} passes over {} in key {key}", ids.len()));
                self.keep_up(
                    node,
                    turn::pass_over(&self.sources[key].key, &ids, date_ms),
                    Purpose::PassOver,
                );
            }
            Action::Fold(fold) => {
                self.world.env.note(format_args!("n{node} makes {fold:?} in key {key}"));
                self.keep_up(
                    node,
                    fold.command(&self.sources[key], date_ms),
                    Purpose::Fold(node, key, fold.seen),
                );
            }
        }
    }

    /// Tells the node's ushers if the leader's own run of the guest's try has ended its wait.
    fn follow_run(&mut self, guest: Guest, shown: Option<TryId>) {
        if shown.is_some_and(|shown| self.world.env.executor.awaited().take_ended(shown)) {
            let id = turn::Wait::new(self.callers[guest.number].command.clone(), 0).id();
            let ushers = self.ushers.range_mut((guest.node, 0)..(guest.node, KEYS.len()));
            ushers.for_each(|(_, (_, usher))| usher.handle_ended(id));
        }
    }

    fn keep_up(&mut self, node: NodeId, command: Command, purpose: Purpose) {
        self.show_to_leader(node, &command);
        self.submit(self.gateway_of(node), 1, command, purpose);
    }

    fn show_to_leader(&mut self, node: NodeId, command: &Command) -> Option<TryId> {
        let Placement::Shard(shard) = command.placement(self.world.env.setup.shards) else {
            return None;
        };
        let error_ms = self.world.machines[usize::from(node)].clock.date_error_ms;
        let date_ms = (EPOCH_MS + self.now_us() / 1000).saturating_add_signed(error_ms);
        let (attempt, until_ms) =
            (command.clone().dated(date_ms), date_ms + REQUEST_TIMEOUT_US / 1000);
        let accepted = Try { attempt, until_ms, places: Vec::new() };
        Some(self.world.env.executor.awaited().add_try(shard, accepted))
    }

    fn read_view(&mut self, node: NodeId, key: usize, asked_us: u64) {
        let (gateway, read) = (self.gateway_of(node), View::command(&self.sources[key]));
        self.submit(gateway, 1_000 + self.serial as u64, read, Purpose::View(node, key, asked_us));
    }

    pub(super) fn hear_view(
        &mut self,
        node: NodeId,
        key: usize,
        asked_us: u64,
        reply: Option<Bytes>,
    ) {
        match reply.as_ref().and_then(View::from_reply) {
            Some(view) => self.usher(node, key).handle_read(asked_us, view),
            None => self.mail.plan(self.now_us() + 100_000, Mail::Read(node, key, asked_us)),
        }
    }

    pub(super) fn hear_called(
        &mut self,
        (number, sent_us): (usize, u64),
        guest: Guest,
        shown: Option<TryId>,
        reply: Option<Bytes>,
    ) {
        self.follow_run(guest, shown);
        let awaited = self.world.env.executor.awaited();
        let was_run = shown.is_some_and(|shown| !awaited.remove_try(shown));
        let now_us = self.now_us();
        let tried = match reply {
            Some(reply) if !turn::still_waits(&reply) => {
                self.note_outcome(number, &reply);
                let is_elsewhere = self.sources[guest.key].is_passed_over_in(&reply);
                if is_elsewhere { Tried::Elsewhere } else { Tried::Ended }
            }
            Some(_) if !was_run => {
                self.records[number].note_miss(sent_us, now_us);
                Tried::Missed
            }
            _ => Tried::Unknown,
        };
        if tried != Tried::Missed {
            self.guests.remove(&guest.seat);
        }
        if let Some((_, usher)) = self.ushers.get_mut(&(guest.node, guest.key)) {
            usher.handle_tried(now_us, guest.seat, tried);
        }
    }
}
