//! Who plays: the kinds of team, and what each member does on its turn.

use std::thread::sleep;
use std::time::Duration;

use rand::prelude::*;

use super::ActiveGroup;
use super::caller::Caller;
use crate::check::op::{Op, Slot};

/// A team shares one group of keys at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Team {
    /// One player, mostly in one region. This is what the fast path is for.
    Solo,
    /// A player, and someone elsewhere who reads the player's keys.
    Spectated,
    /// Clients all over the world on one key.
    Rivals,
    /// Clients in one region on one key. Those of one gateway share its session.
    Neighbours,
    /// Like `Spectated`, but across shards: transactions and plain commands in one pipeline.
    Merchant,
    /// Opposing trades and races for one item, across shards.
    Traders,
    /// Members in every region pay into one bank and draw on it, across shards.
    Guild,
    /// One client pipelines a trade behind plain commands that their leader puts off. Nothing else
    /// lets a trade get ahead, since one link delivers in order.
    Laggard,
    /// One player with two queues, which take the fast path.
    Postman,
    /// Clients all over the world on two queues in different shards.
    Couriers,
    /// One client pipelines a slow save and a write to a lock under the same tag. Two others, in
    /// other regions, keep looking for a lock that has changed before its save.
    Savers,
    /// One client fills two queues in different shards, and three in other regions wait for jobs.
    Workers,
    /// A player who trades across shards, and two elsewhere who look on with `READONLY ms`.
    Friends,
    /// `Savers` whose keys have no tags, as in a program for plain Redis.
    PlainSavers,
    /// Three such programs in different regions, whose pipelines want the same keys.
    PlainTraders,
}

impl Team {
    pub fn members(self) -> usize {
        match self {
            Team::Solo | Team::Laggard | Team::Postman => 1,
            Team::Spectated | Team::Merchant => 2,
            Team::Neighbours | Team::Couriers | Team::Savers | Team::Friends => 3,
            Team::PlainSavers | Team::PlainTraders => 3,
            Team::Traders | Team::Workers => 4,
            Team::Rivals => 5,
            Team::Guild => 6,
        }
    }

    pub fn spans_shards(self) -> bool {
        matches!(
            self,
            Team::Merchant
                | Team::Traders
                | Team::Guild
                | Team::Laggard
                | Team::Couriers
                | Team::Savers
                | Team::Workers
                | Team::Friends
                | Team::PlainSavers
                | Team::PlainTraders
        )
    }

    fn wallets(self) -> Vec<Slot> {
        let count = match self {
            Team::Guild => 6,
            Team::Traders => 3,
            _ => 2,
        };
        (0..count).map(Slot::Wallet).collect()
    }

    /// Reads of every key that this team may write.
    pub fn audit(self) -> Vec<Op> {
        if matches!(self, Team::Postman | Team::Couriers | Team::Workers) {
            return vec![Op::Jobs(0), Op::Jobs(1)];
        }
        let singles = [Slot::Counter, Slot::Diary, Slot::Lease, Slot::Item].map(Op::Get);
        let wholes = [Op::GetMany(self.wallets()), Op::GetMany(NOTES.into()), Op::Inventory];
        let locks = SAVES.into_iter().filter(|_| matches!(self, Team::Savers | Team::PlainSavers));
        singles.into_iter().chain(wholes).chain(locks.map(|[lock, _]| Op::Get(lock))).collect()
    }

    pub fn take_turn(self, member: usize, caller: &mut Caller, active: &ActiveGroup) {
        match (self, member) {
            (Team::Solo | Team::Spectated, 0) => play(caller, active),
            (Team::Merchant, 0) => {
                let rng = &mut caller.rng;
                let ops = (0..4).map(|_| {
                    about(any(&[Topic::Wallets, Topic::Notes, Topic::Diary], rng), active, rng)
                });
                let ops = ops.collect();
                caller.pipeline(active, ops);
            }
            (Team::Solo | Team::Spectated | Team::Merchant, _) => {
                let read = self.audit().choose(&mut caller.rng).cloned();
                caller.pipeline(active, read.into_iter().collect());
                caller.think(200);
            }
            (Team::Rivals | Team::Neighbours, _) => contend(caller, active),
            (Team::Laggard, _) => {
                let ponder = || Op::Ponder(active.unique());
                let ops = vec![ponder(), ponder(), barter(0, 1, active, &mut caller.rng)];
                caller.pipeline(active, ops);
                caller.think(500);
            }
            (Team::Postman | Team::Couriers, _) => {
                let length = any(&[1, 1, 2, 3], &mut caller.rng);
                let ops = (0..length).map(|_| about_queues(active, &mut caller.rng)).collect();
                caller.pipeline(active, ops);
                caller.think(200);
            }
            (Team::Savers, 0) => save_and_unlock(caller, active),
            (Team::PlainSavers, 0) => {
                let [lock, saved] = SAVES[active.number % SAVES.len()];
                let save = match saved {
                    Slot::Diary => Op::Ponder(active.unique()),
                    _ => barter(0, 1, active, &mut caller.rng),
                };
                let mut ops = vec![save, Op::Add(Slot::Counter, 1), Op::Add(lock, 1)];
                ops.swap(1, caller.rng.random_range(1..=2));
                caller.pipeline(active, ops);
                caller.think(100);
            }
            (Team::PlainTraders, _) => {
                let rng = &mut caller.rng;
                let ops =
                    (0..rng.random_range(1..=5)).map(|_| about(any(&TOPICS, rng), active, rng));
                let ops = ops.collect();
                caller.pipeline(active, ops);
                caller.think(300);
            }
            (Team::Savers | Team::PlainSavers, _) => {
                let [lock, saved] = SAVES[active.number % SAVES.len()];
                let reads = match caller.rng.random() {
                    true => vec![Op::GetMany(vec![lock, saved])],
                    false if self == Team::PlainSavers && caller.rng.random() => {
                        vec![Op::Get(Slot::Counter), Op::Get(saved)]
                    }
                    false => vec![Op::Get(lock), Op::Get(saved)],
                };
                caller.pipeline(active, reads);
                caller.think(30);
            }
            (Team::Workers, 0) => {
                let (queue, jobs) = (caller.rng.random_range(0..2), caller.rng.random_range(1..3));
                caller.pipeline(
                    active,
                    (0..jobs).map(|_| Op::Enqueue(queue, active.unique())).collect(),
                );
                caller.think(1500);
            }
            (Team::Workers, _) => {
                let from = caller.rng.random_range(0..2);
                let wait = match caller.rng.random_range(0..5) {
                    0 => Op::AwaitForward { from, to: 1 - from },
                    1 | 2 => Op::AwaitJob(vec![from, 1 - from]),
                    _ => Op::AwaitJob(vec![from]),
                };
                caller.pipeline(active, vec![wait]);
            }
            (Team::Friends, 0) => {
                let rng = &mut caller.rng;
                let op =
                    about(any(&[Topic::Wallets, Topic::Notes, Topic::Diary], rng), active, rng);
                caller.pipeline(active, vec![op]);
                // A read of several shards stays in its region only if its keys have had a rest.
                caller.think(500);
            }
            (Team::Friends, _) => look_on(if member == 1 { 1000 } else { 3000 }, caller, active),
            (Team::Traders, _) => trade(member, caller, active),
            (Team::Guild, 0) => caller.pipeline(active, vec![Op::GetMany(self.wallets())]),
            (Team::Guild, _) => {
                let (from, to) =
                    if caller.rng.random() { (member as u8, 0) } else { (0, member as u8) };
                let pay = pay(from, to, &mut caller.rng);
                caller.pipeline(active, vec![pay]);
            }
        }
    }
}

const NOTES: [Slot; 2] = [Slot::Note(0), Slot::Note(1)];

/// Each lock, with the key that it guards.
const SAVES: [[Slot; 2]; 2] = [[Slot::WalletLock, Slot::Wallet(0)], [Slot::DiaryLock, Slot::Diary]];

/// Keys that are used together.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Topic {
    Counter,
    Diary,
    Note,
    Bag,
    Lease,
    Wallets,
    Notes,
}

const TOPICS: [Topic; 7] = [
    Topic::Counter,
    Topic::Diary,
    Topic::Note,
    Topic::Bag,
    Topic::Lease,
    Topic::Wallets,
    Topic::Notes,
];

fn any<T: Copy>(choices: &[T], rng: &mut StdRng) -> T {
    choices[rng.random_range(0..choices.len())]
}

fn play(caller: &mut Caller, active: &ActiveGroup) {
    // A player who moves meets its own last writes, still pending under another session.
    if caller.rng.random_bool(0.02) {
        caller.move_to_any_region();
    }
    let topic = any(&TOPICS, &mut caller.rng);
    let length = any(&[1, 1, 1, 2, 3, 4], &mut caller.rng);
    let ops = (0..length).map(|_| {
        let topic = if caller.rng.random_bool(0.7) { topic } else { any(&TOPICS, &mut caller.rng) };
        about(topic, active, &mut caller.rng)
    });
    let ops = ops.collect();
    if caller.rng.random_bool(0.03) {
        update_note(caller, active)
    } else {
        caller.pipeline(active, ops)
    }
    if caller.rng.random() {
        caller.think(150);
    }
}

fn save_and_unlock(caller: &mut Caller, active: &ActiveGroup) {
    let [lock, saved] = SAVES[active.number % SAVES.len()];
    let save = match saved {
        Slot::Diary => Op::Ponder(active.unique()),
        _ => barter(0, 1, active, &mut caller.rng),
    };
    caller.pipeline(active, vec![save, Op::Add(lock, 1)]);
    caller.think(100);
}

fn look_on(age_ms: u64, caller: &mut Caller, active: &ActiveGroup) {
    let read = Box::new(match caller.rng.random_range(0..4) {
        0 => Op::GetMany(Team::Friends.wallets()),
        1 => Op::GetMany(NOTES.into()),
        _ => Op::Get(Slot::Diary),
    });
    caller.pipeline(active, vec![Op::Stale { age_ms, read }]);
    // The search for an order takes each of these to be open for its whole age.
    sleep(Duration::from_millis(age_ms / 3));
}

fn contend(caller: &mut Caller, active: &ActiveGroup) {
    let topic = TOPICS[active.number % TOPICS.len()];
    if topic == Topic::Note && caller.rng.random_bool(0.3) {
        return update_note(caller, active);
    }
    let ops = (0..caller.rng.random_range(1..=2))
        .map(|_| about(topic, active, &mut caller.rng))
        .collect();
    caller.pipeline(active, ops);
    // Without pauses the key would be hot all the time, and conflicts would never reach a witness.
    caller.think(if active.number.is_multiple_of(2) { 1000 } else { 50 });
}

fn trade(member: usize, caller: &mut Caller, active: &ActiveGroup) {
    if caller.rng.random_bool(0.1) {
        return update_note(caller, active);
    }
    let rng = &mut caller.rng;
    let ops = (0..if rng.random_bool(0.2) { 2 } else { 1 }).map(|_| {
        let from = rng.random_range(0..3);
        let to = (from + rng.random_range(1..3)) % 3;
        match rng.random_range(0..12) {
            0..3 => pay(from, to, rng),
            3 => barter(from, to, active, rng),
            4 | 5 => Op::Claim {
                owner: format!("{member}:{}", active.unique()),
                buyer: from,
                seller: to,
            },
            6 => Op::Take(Slot::Item),
            7 => Op::GetMany(Team::Traders.wallets()),
            8 => Op::Get(Slot::Wallet(from)),
            9 => about(Topic::Diary, active, rng),
            _ => about(Topic::Notes, active, rng),
        }
    });
    let ops = ops.collect();
    caller.pipeline(active, ops);
    caller.think(300);
}

/// A read or a write of one topic's keys.
fn about(topic: Topic, active: &ActiveGroup, rng: &mut StdRng) -> Op {
    let field = format!("item{}", rng.random_range(0..3));
    let count = rng.random_range(1..1000);
    let from = rng.random_range(0..2);
    match (topic, rng.random_range(0..10)) {
        (Topic::Counter, 0..3) => Op::Get(Slot::Counter),
        (Topic::Counter, _) => Op::Add(Slot::Counter, count),
        (Topic::Diary, 0..3) => Op::Get(Slot::Diary),
        (Topic::Diary, _) => Op::Append(active.unique()),
        (Topic::Note, 0..3) => Op::Get(NOTES[0]),
        (Topic::Note, 3) => Op::Take(NOTES[0]),
        (Topic::Note, _) => Op::Swap(NOTES[0], active.unique()),
        (Topic::Bag, 0..3) => Op::Inventory,
        (Topic::Bag, 3) => Op::Discard { field },
        (Topic::Bag, 4 | 5) => Op::Stow { field, count },
        (Topic::Bag, _) => Op::Stack { field, count },
        (Topic::Lease, 0..6) => Op::Get(Slot::Lease),
        (Topic::Lease, _) => Op::Lease { holder: active.unique(), ttl_ms: 2 * count as u64 },
        (Topic::Wallets, 0..3) => Op::GetMany(Team::Solo.wallets()),
        (Topic::Wallets, 3 | 4) => barter(from, 1 - from, active, rng),
        (Topic::Wallets, _) => pay(from, 1 - from, rng),
        (Topic::Notes, 0..4) => Op::GetMany(NOTES.into()),
        (Topic::Notes, 4) => Op::Delete(NOTES.into()),
        (Topic::Notes, 5 | 6) => Op::Swap(NOTES[usize::from(from)], active.unique()),
        (Topic::Notes, _) => Op::SetMany(NOTES.into(), active.unique()),
    }
}

/// Each job is unique, so no order explains one that is lost or doubled.
fn about_queues(active: &ActiveGroup, rng: &mut StdRng) -> Op {
    let (queue, other) = (rng.random_range(0..2), rng.random_range(0..2));
    match rng.random_range(0..12) {
        0..4 => Op::Enqueue(queue, active.unique()),
        4 | 5 => Op::Dequeue(queue),
        6..9 => Op::Forward { from: queue, to: other },
        9 => Op::Cancel(queue, active.lately_unique(rng)),
        10 => Op::Jobs(queue),
        _ => Op::Multi(vec![Op::Jobs(0), Op::Jobs(1)]),
    }
}

fn pay(from: u8, to: u8, rng: &mut StdRng) -> Op {
    Op::Pay { from, to, amount: rng.random_range(1..80) }
}

fn barter(from: u8, to: u8, active: &ActiveGroup, rng: &mut StdRng) -> Op {
    let amount = rng.random_range(1..20);
    Op::Multi(vec![
        Op::Add(Slot::Wallet(from), -amount),
        Op::Add(Slot::Wallet(to), amount),
        Op::Append(active.unique()),
    ])
}

fn update_note(caller: &mut Caller, active: &ActiveGroup) {
    let mut body = vec![Op::Append(active.unique())];
    // Sometimes the watched key is not among those written.
    body.extend(caller.rng.random_bool(0.7).then(|| Op::Swap(NOTES[0], active.unique())));
    caller.watch_then(active, NOTES[0], body);
}
