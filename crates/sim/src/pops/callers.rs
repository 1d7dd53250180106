//! The requests, each with the gateway's part in it.

use bytes::Bytes;
use onetrip_commands::turn::{self, Wait};
use onetrip_commands::{Command, Reply};

use super::judge::{self, Kind, Record, Waiting};
use super::{KEYS, Pops, Purpose, blocking_pop, op, token};

pub const RETRY_US: u64 = 100_000;
/// A repeat may be in line already, so it attends once its first try has taken this long.
const STUCK_AFTER_US: u64 = 250_000;

/// A waiter whose node has stood still for less must not be passed over. The time between two of
/// its sends counts too, and the rest of the ushers' patience is for its message's way.
const EXCUSED_AFTER_US: u64 = 1_200_000;

pub struct Caller {
    pub gateway: usize,
    /// That of its gateway.
    life: u32,
    stream: u64,
    pub command: Command,
    pub wait: Option<Wait>,
    /// When it next sends the request itself.
    send_at_us: Option<u64>,
    is_sending: bool,
    sent_us: u64,
    /// From the reply to its first try, or from when that seems stuck, until it ends or repeats.
    pub is_attending: bool,
    /// When it next leaves and begins again, as a package does.
    repeat_at_us: u64,
    /// When its client goes away.
    hang_up_at_us: u64,
    has_ended: bool,
    /// When its gateway last ran, and when it was last attending then.
    pub awake_us: u64,
    present_us: u64,
}

impl Caller {
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Whether only an element can have it do more.
    pub fn is_idle(&self) -> bool {
        self.has_ended || self.is_attending && self.send_at_us.is_none() && !self.is_sending
    }
}

impl Pops<'_, '_> {
    /// Begins a wait, or a pipeline of writes, among the first `keys`.
    pub(super) fn begin_requests(&mut self, keys: usize) {
        let (gateway, key) = (self.dice.below(self.world.gateways.len()), self.dice.below(keys));
        let stream = 100 + self.records.len() as u64;
        if self.world.gateways[gateway].is_frozen {
            return;
        }
        if self.dice.chance(0.45) {
            let other =
                Some(self.dice.below(keys)).filter(|&it| it != key && self.dice.chance(0.5));
            let timeout_us = self.dice.pick(&[100_000, 1_000_000, 3_000_000, u64::MAX]);
            let waiting = Waiting {
                since_ms: self.world.gateway_clock_ms(gateway),
                time_up_us: self.now_us().saturating_add(timeout_us),
                listed_us: None,
                is_excused: false,
            };
            let keys = [key].into_iter().chain(other).collect();
            return self.begin((gateway, stream), Kind::Wait(waiting), keys);
        }
        let (push, pop, drain) = (Kind::Push, Kind::Pop, Kind::Drain);
        let pipelines: [&[Kind]; 6] =
            [&[push], &[push, push], &[push, drain], &[push, pop], &[pop], &[drain]];
        for &kind in self.dice.pick(&pipelines) {
            // A write on a second key is a transaction, unless that key shares the shard.
            let is_across = kind != push && self.dice.chance(0.25);
            let keys = [key].into_iter().chain(is_across.then_some((key + 2) % KEYS.len()));
            self.begin((gateway, stream), kind, keys.collect());
        }
    }

    /// Begins a request on the first key, which is never repeated or given up.
    pub(super) fn begin_patient(&mut self, gateway: usize, is_push: bool) -> usize {
        let (number, since_ms) = (self.records.len(), self.world.gateway_clock_ms(gateway));
        let waiting =
            Waiting { since_ms, time_up_us: u64::MAX, listed_us: None, is_excused: false };
        match is_push {
            true => self.begin((gateway, 99), Kind::Push, vec![0]),
            false => self.begin((gateway, 100 + number as u64), Kind::Wait(waiting), vec![0]),
        }
        let caller = &mut self.callers[number];
        (caller.repeat_at_us, caller.hang_up_at_us) = (u64::MAX, u64::MAX);
        number
    }

    fn begin(&mut self, (gateway, stream): (usize, u64), kind: Kind, keys: Vec<usize>) {
        let (number, now_us, name) = (self.records.len(), self.now_us(), KEYS[keys[0]]);
        let (once, moment) = (token(number), self.moment(gateway));
        let block = |mut ops: Vec<_>| {
            ops.extend(keys.get(1).map(|&other| op(&["TYPE", KEYS[other]])));
            Command::block(&ops, &[], Some(&once), moment)
        };
        let command = match kind {
            Kind::Wait(_) => blocking_pop(&keys).attempt(&once, moment),
            Kind::Push => block(vec![op(&["RPUSH", name, &number.to_string()])]),
            Kind::Pop => block(vec![op(&["LPOP", name]), op(&["LLEN", name])]),
            Kind::Drain => block(vec![op(&["LRANGE", name, "0", "-1"]), op(&["DEL", name])]),
        };
        let mut sometimes = |chance| match self.dice.chance(chance) {
            true => now_us + self.dice.between(0..=3_000_000),
            false => u64::MAX,
        };
        let (repeat_at_us, hang_up_at_us) = (sometimes(0.4), sometimes(0.1));
        self.callers.push(Caller {
            gateway,
            life: self.world.gateways[gateway].life,
            stream,
            command: command.expect("it is small"),
            wait: None,
            send_at_us: Some(now_us),
            is_sending: false,
            sent_us: now_us,
            is_attending: false,
            repeat_at_us,
            hang_up_at_us,
            has_ended: false,
            awake_us: now_us,
            present_us: now_us,
        });
        self.world.env.note(format_args!("request {number} is {kind:?} on {keys:?} by c{gateway}"));
        let keys = if matches!(kind, Kind::Wait(_)) { keys } else { vec![keys[0]] };
        self.records.push(Record::new(kind, keys, now_us));
        self.tick_caller(number);
    }

    pub(super) fn tick_caller(&mut self, number: usize) {
        let (now_us, caller) = (self.now_us(), &mut self.callers[number]);
        let gateway = &self.world.gateways[caller.gateway];
        if !caller.has_ended && now_us >= caller.present_us + EXCUSED_AFTER_US {
            self.records[number].excuse();
        }
        if caller.has_ended || gateway.is_frozen {
            return;
        }
        caller.awake_us = now_us;
        caller.present_us = if caller.is_attending { now_us } else { caller.present_us };
        if gateway.life != caller.life || caller.is_attending && now_us >= caller.hang_up_at_us {
            return self.end_caller(number);
        }
        let mut command = None;
        if let Kind::Wait(waiting) = self.records[number].kind {
            caller.is_attending |= caller.is_sending && now_us >= caller.sent_us + STUCK_AFTER_US;
            if caller.is_attending && !caller.is_sending && now_us >= caller.repeat_at_us {
                let again_us = now_us + self.dice.between(0..=400_000);
                (caller.is_attending, caller.wait) = (false, None);
                caller.send_at_us = Some(again_us);
                caller.repeat_at_us = self.dice.pick(&[again_us + 1_000_000, u64::MAX]);
            }
            let wait = caller
                .wait
                .get_or_insert_with(|| Wait::new(caller.command.clone(), waiting.since_ms));
            if caller.is_attending && !caller.is_sending && now_us >= waiting.time_up_us {
                wait.note_time_up();
                caller.send_at_us.get_or_insert(now_us + RETRY_US);
            }
            command = Some((wait, caller.is_attending));
        }
        if caller.send_at_us.take_if(|at_us| now_us >= *at_us).is_some() {
            let command = match command {
                Some((wait, true)) => wait.next_try(),
                Some((wait, false)) => wait.first_try(),
                None => caller.command.clone(),
            };
            (caller.is_sending, caller.sent_us) = (true, now_us);
            let (gateway, stream) = (caller.gateway, caller.stream);
            self.records[number].open_sends_us.push(now_us);
            self.submit(gateway, stream, command, Purpose::Own(number, now_us));
        }
    }

    pub(super) fn hear_own(&mut self, number: usize, sent_us: u64, reply: Option<Bytes>) {
        let (now_us, caller) = (self.now_us(), &mut self.callers[number]);
        caller.is_sending = false;
        match (reply, &mut caller.wait) {
            (Some(reply), Some(wait)) if turn::still_waits(&reply) => {
                wait.note_reply(&reply);
                caller.is_attending = !caller.has_ended;
                self.records[number].note_miss(sent_us, now_us);
            }
            (Some(reply), _) => self.note_outcome(number, &reply),
            (None, _) => caller.send_at_us = Some(now_us + RETRY_US),
        }
    }

    /// Takes the reply that the request's token has.
    pub(super) fn note_outcome(&mut self, number: usize, reply: &Bytes) {
        let (now_us, reply) = (self.now_us(), Reply::decode(reply));
        self.world.env.note(format_args!("request {number} ends with {reply:?}"));
        let was_waiting = !self.callers[number].has_ended;
        self.records[number].note_outcome(now_us, &reply, judge::elements(&reply), was_waiting);
        self.end_caller(number);
    }

    pub(super) fn end_caller(&mut self, number: usize) {
        let (now_us, caller) = (self.now_us(), &mut self.callers[number]);
        (caller.has_ended, caller.is_attending) = (true, false);
        self.records[number].left_us = self.records[number].left_us.min(now_us);
    }
}
