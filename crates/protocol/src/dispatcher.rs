//! Takes a node's commands, and gives each to its shard's [worker](crate::worker) or to the
//! [coordinator](crate::transaction) of transactions.
//!
//! It dates every command, stamps those under ONCE, and holds all of them back while the cluster's
//! date is unknown. A command within one shard then goes straight to its worker, which answers the
//! caller by itself. It goes through the coordinator only if that has something ahead of it in one
//! of its [lines](crate::line), or if it has had to wait.
//!
//! Invariant: a shard's orders reach its worker in the order in which they were made here. Every
//! command passes through here, so a line stays in order whichever threads its commands come from.

use std::collections::VecDeque;

use onetrip_commands::{Command, Placement};

use crate::calendar::ClusterTime;
use crate::client::{Completion, Failure, HeardAge};
use crate::ids::{ClientId, NodeId, Now, Region, ShardId};
use crate::node::ClusterMap;
use crate::settings::{ClientSettings, LiveSettings};
use crate::transaction::{self, Coordinator, LineCheck, Link, Sessions, Token};
use crate::worker::{News, Order, Route};

/// A caller's command.
pub struct Submission<T> {
    /// `None` if it spans several. See [`shard_of`].
    pub shard: Option<ShardId>,
    /// The connection that sent it.
    pub stream: u64,
    /// Set if it is part of a chain, whose commands must be submitted in a row and have keys.
    /// [`Dispatcher::start_chains`] must follow.
    pub link: Option<Link>,
    /// What to run.
    pub command: Command,
    /// The earliest time at which the application may have sent it. It is negative if that was
    /// before the monotonic clock began.
    pub sent_us: i64,
    /// Its deadline comes no later than this, whatever the timeout.
    pub latest_deadline_us: u64,
    /// The caller gets it back with the outcome.
    pub token: T,
}

/// The one shard that is to run a command of `stream`, unless it spans several.
pub fn shard_of(command: &Command, stream: u64, shards: u16) -> Option<ShardId> {
    match command.placement(shards) {
        Placement::Shard(shard) => Some(shard).filter(|_| stream != transaction::TRIES_STREAM),
        Placement::Anywhere => Some((stream % u64::from(shards)) as ShardId),
        Placement::Several => None,
    }
}

/// What the host must do after a call.
pub struct Outbox<T> {
    /// For each shard's worker.
    pub orders: Vec<(ShardId, Order<T>)>,
    /// Commands that have ended, each with the token that it was submitted with.
    pub done: Vec<(T, Result<Completion, Failure>)>,
}

/// One for each node. `T` is a token that the caller gets back with each result.
pub struct Dispatcher<T> {
    settings: ClientSettings,
    coordinator: Coordinator<T>,
    shards: Shards<T>,
    /// The commands that wait for the date, each with the time at which it came.
    undated: VecDeque<(u64, Submission<T>)>,
    /// The host's threads each read the clock for themselves, but time must not go back.
    latest_us: u64,
}

/// The shards as the coordinator sees them.
struct Shards<T> {
    known: Vec<Known>,
    /// Apart from the rest, since most writes read one.
    ages: Vec<HeardAge>,
    out: Outbox<T>,
}

/// What was last ordered for one shard, and last heard from its worker.
struct Known {
    route: Route,
    leader: Option<NodeId>,
    pending: usize,
}

impl<T> Dispatcher<T> {
    /// For a client in `region`. Its first orders give the workers their sessions.
    pub fn new(
        client: ClientId,
        region: Region,
        map: &ClusterMap,
        settings: ClientSettings,
    ) -> Self {
        let (mut known, mut orders) = (Vec::new(), Vec::new());
        for shard in 0..map.shards() {
            let owners = map.owners(shard).to_vec();
            let sessions = Sessions::new(client, region, shard, owners.clone(), settings.clone());
            orders.push((shard, Order::Open(Box::new(sessions))));
            let route = Route { owners, forward_to: None, gateways: 1 };
            known.push(Known { route, leader: None, pending: 0 });
        }
        let ages = vec![HeardAge::default(); known.len()];
        Dispatcher {
            coordinator: Coordinator::new(client, map.shards(), settings.clone()),
            settings,
            shards: Shards { known, ages, out: Outbox { orders, done: Vec::new() } },
            undated: VecDeque::new(),
            latest_us: 0,
        }
    }

    /// The host empties this after each call, or after several.
    pub fn outbox(&mut self) -> &mut Outbox<T> {
        &mut self.shards.out
    }

    /// How many commands wait here, and how many transactions are still being cleaned up after.
    pub fn pending(&self) -> usize {
        self.undated.len() + self.coordinator.pending()
    }

    /// How many requests the workers' sessions had at their last ticks.
    pub fn pending_in_sessions(&self) -> usize {
        self.shards.known.iter().map(|known| known.pending).sum()
    }

    /// Takes a command. Those of one stream that share a tag take effect in order.
    pub fn submit(&mut self, time: ClusterTime, submission: Submission<T>) {
        let now = self.advance(time);
        if time.is_date_known && self.undated.is_empty() {
            self.send(now, None, submission);
        } else if self.undated.len() < self.settings.max_pending {
            self.undated.push_back((now.mono_us, submission));
        } else {
            self.shards.out.done.push((submission.token, Err(Failure::DATE_UNKNOWN)));
        }
    }

    /// Starts the chains that have been submitted.
    pub fn start_chains(&mut self, time: ClusterTime) {
        let now = self.advance(time);
        self.coordinator.start_chains(now, &mut self.shards);
    }

    /// As [`Dispatcher::submit`], for the usual command, which changes nothing here. So several
    /// threads may pass commands at once. The order must reach its worker before any that is made
    /// later, and a command that is given back must be submitted before its stream's next.
    pub fn pass(
        &self,
        time: ClusterTime,
        mut submission: Submission<T>,
    ) -> Result<(ShardId, Order<T>), Submission<T>> {
        if !time.is_date_known || !self.undated.is_empty() {
            return Err(submission);
        }
        submission.command = dated(submission.command, time.now);
        self.pass_dated(submission)
    }

    fn pass_dated(&self, mut it: Submission<T>) -> Result<(ShardId, Order<T>), Submission<T>> {
        let is_free = it.link.is_none() && !self.coordinator.is_ahead_of(it.stream, &it.command);
        let Some(shard) = it.shard.filter(|_| is_free) else { return Err(it) };
        if let Some((token, grace_ms)) = it.command.token_and_grace_ms() {
            let age = &self.shards.ages[usize::from(token.shard(self.shards.count()))];
            match age.stamp_ms(it.sent_us, grace_ms).filter(|_| age.is_in_use()) {
                Some(stamp_ms) => it.command.set_stamp(stamp_ms),
                None => return Err(it),
            }
        }
        let command = (it.command, self.deadline_us(it.sent_us, it.latest_deadline_us));
        Ok((shard, Order::Submit { stream: it.stream, command, token: Token::Caller(it.token) }))
    }

    fn deadline_us(&self, sent_us: i64, latest_deadline_us: u64) -> u64 {
        self.settings.deadline_us(sent_us).min(latest_deadline_us)
    }

    /// `now` has the cluster's date. Only the coordinator can count the time for which a command
    /// was held.
    fn send(&mut self, now: Now, held_since_us: Option<u64>, mut submission: Submission<T>) {
        submission.command = dated(submission.command, now);
        if held_since_us.is_none() {
            if let Some((token, _)) = submission.command.token_and_grace_ms() {
                self.shards.note_use_of_age(token.shard(self.shards.count()));
            }
            submission = match self.pass_dated(submission) {
                Ok(order) => return self.shards.out.orders.push(order),
                Err(submission) => submission,
            };
        }
        let Submission { shard, stream, link, command, sent_us, latest_deadline_us, token } =
            submission;
        let deadline_us = self.deadline_us(sent_us, latest_deadline_us);
        let Dispatcher { coordinator, shards, .. } = self;
        match (shard, held_since_us) {
            (Some(shard), Some(since_us)) if command.keys.is_empty() => {
                coordinator.submit_to_shard(now, since_us, (shard, stream), command, token, shards)
            }
            _ => {
                let times = (sent_us, held_since_us.unwrap_or(now.mono_us), deadline_us);
                coordinator.submit_sent_at(now, times, (stream, link), command, token, shards)
            }
        }
    }

    /// Takes what the shard's worker has reported.
    pub fn handle(&mut self, time: ClusterTime, shard: ShardId, news: News) {
        let (now, shards) = (self.advance(time), &mut self.shards);
        match news {
            News::Step(ticket, result) => self.coordinator.handle(now, ticket, result, shards),
            News::Checked(check, is_busy) => {
                self.coordinator.handle_check(now, shard, check, is_busy, shards)
            }
            News::Age(age) => shards.ages[usize::from(shard)] = age,
            News::Room { .. } | News::WaitsForKeys(_) => {}
            News::Condition { leader, pending } => {
                let known = &mut shards.known[usize::from(shard)];
                (known.leader, known.pending) = (leader, pending);
            }
        }
    }

    /// Call this every [`TICK_US`](crate::settings::TICK_US). `resolves` is given each shard and
    /// its leader, and says whether to look for abandoned transactions there.
    pub fn tick(&mut self, time: ClusterTime, resolves: impl Fn(ShardId, Option<NodeId>) -> bool) {
        let now = self.advance(time);
        let resolved: Vec<bool> =
            (0..).zip(&self.shards.known).map(|(shard, it)| resolves(shard, it.leader)).collect();
        self.coordinator.tick(now, &|shard| resolved[usize::from(shard)], &mut self.shards);
        let timeout_us = self.settings.give_up_after_us;
        let is_due = |it: &mut (u64, _)| time.is_date_known || now.mono_us - it.0 >= timeout_us;
        while let Some((since_us, submission)) = self.undated.pop_front_if(is_due) {
            match time.is_date_known {
                true => self.send(now, Some(since_us), submission),
                false => self.shards.out.done.push((submission.token, Err(Failure::DATE_UNKNOWN))),
            }
        }
        self.start_chains(time);
    }

    /// Lets `change` say anew where each shard's requests go.
    pub fn reroute(&mut self, mut change: impl FnMut(ShardId, &mut Route)) {
        for (shard, known) in (0..).zip(&mut self.shards.known) {
            let old = known.route.clone();
            change(shard, &mut known.route);
            if known.route != old {
                self.shards.out.orders.push((shard, Order::Route(known.route.clone())));
            }
        }
    }

    /// The link to `node` has ended. It may have a new one already, but what was forwarded on the
    /// old one must be taken back. Nothing more is forwarded to it until the next
    /// [`reroute`](Dispatcher::reroute).
    pub fn handle_hang_up(&mut self, node: NodeId) {
        self.reroute(|_, route| _ = route.forward_to.take_if(|owner| *owner == node));
    }

    /// A link to `node` has come up. What was sent on its last one may be lost.
    pub fn handle_reconnect(&mut self, node: NodeId) {
        self.order_all(|| Order::Reconnect(node));
    }

    /// What it goes by now.
    pub fn settings(&self) -> &ClientSettings {
        &self.settings
    }

    /// Takes up the cluster's settings.
    pub fn follow(&mut self, live: &LiveSettings) {
        self.settings.follow(live);
        self.coordinator.follow(live);
        self.order_all(|| Order::Follow(Box::new(*live)));
    }

    fn order_all(&mut self, order: impl Fn() -> Order<T>) {
        let shards = 0..self.shards.known.len() as ShardId;
        self.shards.out.orders.extend(shards.map(|shard| (shard, order())));
    }

    fn advance(&mut self, time: ClusterTime) -> Now {
        self.latest_us = self.latest_us.max(time.now.mono_us);
        Now { mono_us: self.latest_us, ..time.now }
    }
}

/// Doing this twice changes nothing.
fn dated(command: Command, now: Now) -> Command {
    let mut command = command.dated(now.wall_ms);
    command.allow_jobs();
    command
}

impl<T> Shards<T> {
    fn count(&self) -> u16 {
        self.known.len() as u16
    }

    fn note_use_of_age(&mut self, shard: ShardId) {
        if self.ages[usize::from(shard)].note_use() {
            self.out.orders.push((shard, Order::AgeIsInUse));
        }
    }
}

impl<T> transaction::Host<T> for Shards<T> {
    fn check(&mut self, shard: ShardId, check: LineCheck) {
        self.out.orders.push((shard, Order::Check(check)));
    }

    fn stamp_ms(&mut self, shard: ShardId, sent_us: i64, grace_ms: u64) -> Option<u64> {
        self.note_use_of_age(shard);
        self.ages[usize::from(shard)].stamp_ms(sent_us, grace_ms)
    }

    fn submit(&mut self, shard: ShardId, stream: u64, command: (Command, u64), token: Token<T>) {
        self.out.orders.push((shard, Order::Submit { stream, command, token }));
    }

    fn finish(&mut self, token: T, result: Result<Completion, Failure>) {
        self.out.done.push((token, result));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::{Member, MemberState};

    #[test]
    fn a_command_that_was_held_for_the_date_gets_no_second_timeout() {
        let (name, address, state) = ("a".into(), String::new(), MemberState::Active);
        let members = vec![Member { id: 0, name, region: 0, address, state }];
        let map = ClusterMap::initial(Default::default(), vec!["eu".into()], 1, members);
        let mut dispatcher = Dispatcher::new(1, 0, &map, ClientSettings::default());
        let timeout_us = dispatcher.settings().give_up_after_us;
        let at = |mono_us| ClusterTime {
            now: Now { mono_us, wall_ms: 1, slept_us: 0 },
            is_date_known: mono_us > 0,
        };
        let submission = Submission {
            shard: Some(0),
            stream: 0,
            link: None,
            command: Command::parse(&["GET", "ann"], Default::default()).unwrap(),
            sent_us: 0,
            latest_deadline_us: u64::MAX,
            token: (),
        };
        dispatcher.submit(at(0), submission);
        for now_us in [timeout_us / 2, timeout_us - 1] {
            dispatcher.tick(at(now_us), |_, _| false);
            assert!(dispatcher.undated.is_empty() && dispatcher.outbox().done.is_empty());
        }
        dispatcher.tick(at(timeout_us), |_, _| false);
        assert!(matches!(dispatcher.outbox().done[..], [((), Err(Failure::TryAgain(_)))]));
    }
}
