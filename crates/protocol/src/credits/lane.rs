//! The credit that one worker's sessions have with each worker of a leading node.
//!
//! Nodes of one size give a shard to the same worker, so there is usually one lane to a node. But a
//! lane to several would let an idle one's grants flood a busy one.

use std::iter::repeat;

use super::{Ask, Grant, Mark, Slack};
use crate::ids::{NodeId, ShardId};

/// What a lane may send before its first grant, and after a rest. A pipeline of that length takes
/// one round trip, and the first windows of all a new leader's lanes are a fraction of a second.
const FIRST_WINDOW: u64 = 1024;
/// A grant says nothing of the leader's queue this much later.
const STALE_AFTER_US: u64 = 1_000_000;
/// A lane asks each time that it has used this part of its window, so credit comes in small steps.
const ASKS_A_WINDOW: u64 = 8;
/// A round trip that seems longer has waited in some queue.
const LONGEST_ROUND_TRIP_US: u64 = 500_000;
/// The estimate follows a shorter round trip at once, and a longer one by this much in a tick.
const RISE_A_TICK_US: u64 = 2_000;
/// The rate is a mean over about this many ticks.
const RATE_TICKS: f64 = 6.0;
/// A lane would like to be rid of what waits in this part of a second. Pools go by that, so
/// requests wait about equally long in all of a pool's lanes.
const DRAINS_A_SECOND: u64 = 2;

#[derive(Default)]
#[doc(hidden)]
pub struct Lanes {
    /// The shard whose sessions are being stepped. Of a node's lanes, each call means its lane.
    pub shard: ShardId,
    /// No window is larger. Only the simulator has a bound.
    most_window: Option<u64>,
    by_node: Vec<Destination>,
    /// Those that have been granted credit, or may have to ask for it.
    stirred: Vec<(NodeId, ShardId)>,
    ticked_us: u64,
}

#[derive(Default)]
struct Destination {
    /// See [`Grant::workers`]. It is zero until a grant has come.
    workers: u16,
    lanes: Vec<Lane>,
}

impl Destination {
    fn share_a_worker(&self, a: ShardId, b: ShardId) -> bool {
        self.workers == 0 || a.abs_diff(b).is_multiple_of(self.workers)
    }
}

#[derive(Default)]
#[doc(hidden)]
pub struct Lane {
    /// One of its shards, and so no other lane's to that node.
    name: ShardId,
    used: u64,
    /// The newest grant. The lane may send while it has used less than the sum of these two.
    granted: Mark,
    window: u64,
    pub slack: Slack,
    asked: Mark,
    is_tick_due: bool,
    is_stirred: bool,
    used_by_last_tick: u64,
    /// Credits a second.
    rate: f64,
    /// The least lately, and the last.
    round_trips_us: Option<(u64, u64)>,
    /// That of its last request.
    shard: ShardId,
    /// The shards whose sessions have requests for it. Some may have none any more.
    pub waiting: Vec<ShardId>,
}

impl Lane {
    pub fn has_credit(&self) -> bool {
        self.used < self.granted.used + self.window
    }

    /// Whether more of what waits should be sent before the next ask. If a whole window went at
    /// once, its credit would come back at once, and the leader would be idle until then.
    pub fn may_go_on(&self) -> bool {
        self.has_credit() && !self.has_used_a_step_since(self.asked)
    }

    /// The shard to whose worker the next ask goes. Those that wait take turns, since any one may
    /// have lost its replica on that node.
    pub fn next_shard(&mut self) -> ShardId {
        self.waiting.sort_unstable();
        self.waiting.dedup();
        let next = self.waiting.iter().find(|&&it| it > self.shard).or(self.waiting.first());
        self.shard = next.copied().unwrap_or(self.shard);
        self.shard
    }

    fn has_used_a_step_since(&self, mark: Mark) -> bool {
        self.used - mark.used >= self.window.div_ceil(ASKS_A_WINDOW)
    }

    fn stir(&mut self, node: NodeId, stirred: &mut Vec<(NodeId, ShardId)>) {
        if !std::mem::replace(&mut self.is_stirred, true) {
            stirred.push((node, self.name));
        }
    }

    fn first_window(most: Option<u64>) -> u64 {
        most.map_or(FIRST_WINDOW, |most| most.min(FIRST_WINDOW))
    }
}

impl Lanes {
    /// Call it before any request.
    pub fn open(&mut self, most_window: Option<u64>) {
        self.most_window = most_window;
    }

    #[inline]
    pub fn to(&mut self, node: NodeId) -> &mut Lane {
        if usize::from(node) >= self.by_node.len() {
            self.by_node.resize_with(usize::from(node) + 1, Destination::default);
        }
        let (shard, to) = (self.shard, &mut self.by_node[usize::from(node)]);
        let found = to.lanes.iter().position(|it| to.share_a_worker(it.name, shard));
        let place = found.unwrap_or_else(|| {
            let window = Lane::first_window(self.most_window);
            to.lanes.push(Lane { name: shard, shard, window, ..Lane::default() });
            to.lanes.len() - 1
        });
        &mut to.lanes[place]
    }

    /// Uses so many credits, if any are left. A large request overdraws, or it would never go.
    #[inline]
    pub fn take(&mut self, node: NodeId, cost: u64) -> bool {
        let (shard, lane) = (self.shard, self.to(node));
        if !lane.has_credit() {
            return false;
        }
        (lane.used, lane.shard) = (lane.used + cost, shard);
        if lane.has_used_a_step_since(lane.asked) {
            self.stir(node);
        }
        true
    }

    /// The shard's sessions have requests that wait for credit with `node`.
    pub fn wait(&mut self, node: NodeId, shard: ShardId) {
        self.shard = shard;
        let lane = self.to(node);
        // The pool should hear at once that there is demand.
        lane.is_tick_due |= lane.waiting.is_empty() && lane.asked <= lane.granted;
        lane.waiting.push(shard);
        self.stir(node);
    }

    fn stir(&mut self, node: NodeId) {
        let mut stirred = std::mem::take(&mut self.stirred);
        self.to(node).stir(node, &mut stirred);
        self.stirred = stirred;
    }

    /// Turns to a lane whose waiting requests should be sent if it has credit, and that may then
    /// [ask](Lanes::ask).
    pub fn next_stirred(&mut self) -> Option<NodeId> {
        let &(node, name) = self.stirred.last()?;
        self.shard = name;
        Some(node)
    }

    /// Ends a turn of the [stirred](Lanes::next_stirred) lane, for which so many credits wait. It
    /// has another if some of that can go.
    pub fn ask(&mut self, now_us: u64, node: NodeId, waiting: u64) -> Option<Ask> {
        let lane = self.to(node);
        let name = lane.name;
        if waiting == 0 || !lane.has_credit() {
            lane.is_stirred = false;
            self.stirred.retain(|&it| it != (node, name));
        }
        let lane = self.to(node);
        if !(std::mem::take(&mut lane.is_tick_due) || lane.has_used_a_step_since(lane.asked)) {
            return None;
        }
        let mark = Mark { at_us: now_us, used: lane.used };
        let fresh = mark.used - std::mem::replace(&mut lane.asked, mark).used;
        let demand = lane.rate as u64 + waiting * DRAINS_A_SECOND;
        let round_trip_us = lane.round_trips_us.map_or(LONGEST_ROUND_TRIP_US / 4, |it| it.0);
        Some(Ask { lane: name, mark, fresh, demand, round_trip_us })
    }

    pub fn handle_grant(&mut self, now_us: u64, node: NodeId, grant: Grant) {
        self.divide(node, grant.workers);
        let (most, lane) = (self.most_window, self.to(node));
        // The second kind was meant for another lane of this client's.
        if grant.mark < lane.granted || grant.mark > lane.asked || grant.mark.used > lane.used {
            return;
        }
        let window = grant.window.clamp(1, most.unwrap_or(u32::MAX.into()));
        (lane.granted, lane.window, lane.slack) = (grant.mark, window, grant.slack);
        let took_us = now_us.saturating_sub(grant.mark.at_us).saturating_sub(grant.waited_us);
        let last_us = took_us.min(LONGEST_ROUND_TRIP_US);
        let least_us = lane.round_trips_us.map_or(last_us, |it| it.0.min(last_us));
        lane.round_trips_us = Some((least_us, last_us));
        self.stir(node);
    }

    /// If the node has another number of workers than was known, its other shards begin afresh.
    fn divide(&mut self, node: NodeId, workers: u16) {
        let shard = self.shard;
        let Some(to) = self.by_node.get_mut(usize::from(node)) else { return };
        if to.workers == workers {
            return;
        }
        let waiting = Vec::from_iter(to.lanes.iter_mut().flat_map(|it| it.waiting.drain(..)));
        let kept = to.lanes.iter().position(|it| to.share_a_worker(it.name, shard));
        let kept = kept.map(|place| to.lanes.swap_remove(place));
        let lanes = kept.map(|it| Lane { name: shard, shard, is_stirred: false, ..it });
        *to = Destination { workers, lanes: Vec::from_iter(lanes) };
        self.stirred.retain(|it| it.0 != node);
        waiting.into_iter().for_each(|it| self.wait(node, it));
        self.shard = shard;
    }

    pub fn tick(&mut self, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.ticked_us, now_us));
        let by_node = (0..).zip(&mut self.by_node);
        for (node, lane) in by_node.flat_map(|(node, to)| repeat(node).zip(&mut to.lanes)) {
            let fresh = lane.used - std::mem::replace(&mut lane.used_by_last_tick, lane.used);
            lane.rate +=
                (fresh as f64 * 1e6 / elapsed_us.max(1_000) as f64 - lane.rate) / RATE_TICKS;
            if let Some((least_us, last_us)) = &mut lane.round_trips_us {
                *least_us = (*least_us + RISE_A_TICK_US).min(*last_us);
            }
            let is_rested = lane.asked <= lane.granted
                && lane.waiting.is_empty()
                && now_us >= lane.granted.at_us + STALE_AFTER_US;
            if is_rested {
                lane.window = lane.window.max(Lane::first_window(self.most_window));
                lane.slack = Slack::FULL;
            }
            // Its last ask, or the grant, may have been lost.
            let is_owed = fresh > 0 && lane.has_used_a_step_since(lane.granted);
            if is_owed || !lane.waiting.is_empty() {
                lane.is_tick_due = true;
                lane.stir(node, &mut self.stirred);
            }
        }
    }
}
