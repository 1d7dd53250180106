//! Nodes with one worker each, that send to a leader with four.

use std::collections::{BTreeMap, VecDeque};

use super::Message;
use crate::credits::{Lanes, Pool};
use crate::settings::TICK_US;

const WORKERS: usize = 4;
const SENDERS: usize = 5;
const RUNS_PER_MS: u64 = 30;
/// For each shard, of which each worker has one.
const HELD: u64 = 200 * RUNS_PER_MS / SENDERS as u64;

#[derive(Default)]
struct Sender {
    lanes: Lanes,
    waiting: [u64; WORKERS],
}

impl Sender {
    /// Returns its messages, each with its shard.
    fn step(&mut self, now_us: u64, offered: [u64; WORKERS]) -> Vec<(usize, Message)> {
        let Sender { lanes, waiting } = self;
        for (shard, waiting) in waiting.iter_mut().enumerate() {
            *waiting = HELD.min(*waiting + offered[shard]);
            lanes.wait(0, shard as u16);
        }
        if now_us.is_multiple_of(TICK_US) {
            lanes.tick(now_us);
        }
        let mut messages = Vec::new();
        while lanes.next_stirred().is_some() {
            lanes.to(0).next_shard();
            while let Some(&shard) =
                lanes.to(0).waiting.iter().max_by_key(|&&it| waiting[usize::from(it)])
                && waiting[usize::from(shard)] > 0
                && lanes.to(0).may_go_on()
            {
                lanes.shard = shard;
                assert!(lanes.take(0, 1));
                waiting[usize::from(shard)] -= 1;
                messages.push((shard.into(), Message::Request));
            }
            let lane = lanes.to(0);
            lane.waiting.retain(|&it| waiting[usize::from(it)] > 0);
            let cost = lane.waiting.iter().map(|&it| waiting[usize::from(it)]).sum();
            let shard = lane.next_shard().into();
            messages.extend(lanes.ask(now_us, 0, cost).map(|it| (shard, Message::Ask(it))));
        }
        messages
    }
}

/// Each sender offers each shard so many in a millisecond. Returns each worker's longest queue, and
/// how many it has run in a millisecond, both in the second half of the time.
fn queues_and_runs(offered: [u64; WORKERS]) -> [(u64, u64); WORKERS] {
    let mut pools = [(); WORKERS].map(|()| Pool::default());
    pools.iter_mut().for_each(|it| it.workers = WORKERS as u16);
    let mut inboxes = <[VecDeque<(u64, usize, Message)>; WORKERS]>::default();
    let mut senders = <[Sender; SENDERS]>::default();
    let mut network = BTreeMap::<u64, Vec<(usize, usize, Message)>>::new();
    let mut figures = [(0, 0); WORKERS];
    for now_ms in 1..=10_000 {
        let (now_us, arrival_ms) = (now_ms * 1000, |sender| now_ms + 1 + 25 * sender as u64);
        for (sender, shard, message) in network.remove(&now_ms).unwrap_or_default() {
            let lanes = &mut senders[sender].lanes;
            lanes.shard = shard as u16;
            match message {
                Message::Grant(it) => lanes.handle_grant(now_us, 0, it),
                _ => inboxes[shard].push_back((now_ms, sender, message)),
            }
        }
        for (shard, (longest_ms, run)) in figures.iter_mut().enumerate() {
            let run_before = *run;
            while *run < run_before + RUNS_PER_MS
                && let Some((at_ms, sender, message)) = inboxes[shard].pop_front()
            {
                *longest_ms = (now_ms - at_ms).max(*longest_ms);
                let Message::Ask(ask) = message else {
                    *run += 1;
                    continue;
                };
                let grant = pools[shard].grant(now_us, sender as u64, ask, now_us - at_ms * 1000);
                let answer = (sender, shard, Message::Grant(grant));
                network.entry(arrival_ms(sender)).or_default().push(answer);
            }
        }
        for (number, sender) in senders.iter_mut().enumerate() {
            let sent = sender.step(now_us, offered).into_iter().map(|it| (number, it.0, it.1));
            network.entry(arrival_ms(number)).or_default().extend(sent);
        }
        if now_ms == 5_000 {
            figures = Default::default();
        }
    }
    figures.map(|(longest_ms, run)| (longest_ms, run / 5_000))
}

#[test]
fn an_idle_workers_credit_floods_no_busy_one_and_a_busy_ones_starves_no_other() {
    let [(queue_ms, flooded), others @ ..] = queues_and_runs([18, 3, 3, 3]);
    assert!(queue_ms < 250 && flooded >= RUNS_PER_MS - 1, "{queue_ms} ms, {flooded} a ms");
    assert!(others.iter().all(|&(_, run)| run >= 14), "{others:?}");
}
