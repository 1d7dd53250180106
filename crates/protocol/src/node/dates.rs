//! Works out the cluster's date from the wall clocks that heartbeats show.
//!
//! A majority of the map's nodes has reached some date, and a majority has not passed some other.
//! Each majority has a right clock in it, so the right date lies between the two, whatever a
//! minority says. If they are close, that is the date. If they are not, because some nodes are
//! silent and others wrong, this node keeps the date that it had, or takes it from a peer that has.
//!
//! That holds only for what the clocks said at one moment. One that has just gone wrong and one
//! that has just been put right must not make a majority together. So each reading says since when
//! its clock has been steady, and counts only if all the others were taken after that.
//!
//! The nodes of a region that has only gateways take the date in the same way, but nobody counts
//! their clocks, not even they.
//!
//! All times here leave out the machine's [sleep](super::sleep). A freeze that no peer's timestamp
//! has shown is still shown by that peer's later date.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::map::{ClusterMap, MemberState};
use crate::calendar::{
    Calendar, OffsetMs, SHORTEST_FREEZE_MS, Span, TOLERANCE_MS, is_near, offset_ms,
};
use crate::ids::{NodeId, Now, Region, Regions, majority};
use crate::remote_clock::less_drift_us;
use crate::sabotage::{Break, broken};

/// For how long a peer's clock is taken to be as it was heard. One heartbeat may be lost.
const FRESH_US: u64 = 1_250_000;
/// A heartbeat shows no reading of the own clocks that is older than this.
const SHOWN_FOR_US: u64 = 100_000;
/// A node that has known no date for this long will not hear it with the next heartbeats either.
const PATIENCE_US: u64 = 2_500_000;
/// How far the operator's date may be from the clocks that it bears out, its time on the way
/// included.
const OPERATOR_TOLERANCE_MS: u64 = 2_000;
/// The middle of bounds that are no further apart is within the promised 2 s of the right date.
const WIDEST_SPLIT_MS: i64 = 3_500;

/// What a heartbeat says of the time at which it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Dated {
    /// By the sender's own wall clock.
    wall_ms: u64,
    /// For how long that clock has been steady. The receiver could not tell, since it may have been
    /// put right and gone wrong again between two heartbeats.
    steady_for_ms: u64,
    /// The cluster's date, if it knows that.
    date_ms: Option<u64>,
}

struct Heard {
    at_us: u64,
    /// The peer read its clock after this.
    read_after_us: u64,
    /// Its clock had been steady from this time or earlier.
    steady_since_us: u64,
    wall: Span,
    date: Option<Span>,
}

pub(super) struct Dates {
    pub calendar: Calendar,
    /// The peers that have run, and are not being removed.
    pub expected: Vec<NodeId>,
    /// The offset of the clock of an operator who has told this node to do without the silent ones.
    pub operator_ms: Option<OffsetMs>,
    /// It was frozen, and has yet to learn the date.
    is_waking: bool,
    /// The date that it had before it slept, counted on through that sleep, until it has another.
    after_sleep_ms: Option<OffsetMs>,
    /// Since when only under half of the nodes' clocks have confirmed its date, and that date then.
    unconfirmed_from: Option<(u64, OffsetMs)>,
    /// The own wall clock's offset. None until the host has shown it.
    own_ms: Option<OffsetMs>,
    /// When the host last did so.
    read_at_us: u64,
    /// What was asked before this was asked before a step, and perhaps before a long suspension.
    stepped_at_us: u64,
    /// Since when the own wall clock's offset has stayed near which.
    steady: (u64, OffsetMs),
    /// The wall clock has not stepped since the date was last known, as it does when it is set
    /// right after a freeze.
    has_counted_on: bool,
    heard: BTreeMap<NodeId, Heard>,
    unknown_since_us: Option<u64>,
}

impl Dates {
    pub fn new() -> Dates {
        Dates {
            calendar: Calendar::UNSET,
            expected: Vec::new(),
            operator_ms: None,
            is_waking: false,
            after_sleep_ms: None,
            unconfirmed_from: None,
            own_ms: None,
            read_at_us: 0,
            stepped_at_us: 0,
            steady: (0, Calendar::UNSET.own_ms),
            has_counted_on: false,
            heard: BTreeMap::new(),
            unknown_since_us: None,
        }
    }

    /// What a heartbeat that is sent now should say.
    pub fn show(&self, now_us: u64) -> Option<Dated> {
        let own_ms = self.own_ms.filter(|_| now_us <= self.read_at_us + SHOWN_FOR_US)?;
        let wall_ms = (now_us / 1000).saturating_add_signed(own_ms);
        let date_ms = self.calendar.for_peer_ms(Now { mono_us: now_us, wall_ms, slept_us: 0 });
        let steady_for_ms = now_us.saturating_sub(self.steady.0) / 1000;
        Some(Dated { wall_ms, steady_for_ms, date_ms })
    }

    /// A peer has answered our heartbeat of `sent_us`, after holding it for `held_us`. This machine
    /// has slept for `slept_us` since.
    pub fn hear(
        &mut self,
        from: NodeId,
        dated: Dated,
        (sent_us, held_us): (u64, u64),
        (at_us, slept_us): (u64, u64),
    ) {
        let round_trip_us = (at_us + slept_us).saturating_sub(sent_us.saturating_add(held_us));
        let span = |date_ms| Span::heard(date_ms, at_us, round_trip_us);
        if let Some(wall) = span(dated.wall_ms)
            && sent_us >= self.stepped_at_us
            && held_us < FRESH_US
        {
            let heard = Heard {
                at_us,
                read_after_us: at_us.saturating_sub(round_trip_us + SHOWN_FOR_US),
                steady_since_us: at_us.saturating_sub(dated.steady_for_ms.saturating_mul(1000)),
                wall,
                date: dated.date_ms.and_then(span),
            };
            self.heard.insert(from, heard);
        }
    }

    /// The machine has just slept for `slept_ms`, which makes `lately_ms` within a moment. True if
    /// it now has no date: a long sleep may be overstated, so other clocks must bear it out.
    pub fn note_sleep(&mut self, clocks: Now, slept_ms: i64, lately_ms: i64) -> bool {
        self.after_sleep_ms.iter_mut().for_each(|it| *it += slept_ms);
        self.unconfirmed_from.iter_mut().for_each(|it| it.1 += slept_ms);
        for heard in self.heard.values_mut() {
            heard.wall = heard.wall.later_by(slept_ms);
            heard.date = heard.date.map(|it| it.later_by(slept_ms));
        }
        if self.calendar != Calendar::UNSET {
            self.calendar.date_ms += slept_ms;
        }
        if is_near(0, lately_ms) {
            return false;
        }
        let earlier = std::mem::replace(&mut self.calendar, Calendar::UNSET);
        if earlier != Calendar::UNSET {
            self.is_waking = is_near(offset_ms(clocks.wall_ms, clocks.mono_us), earlier.own_ms);
            self.after_sleep_ms = Some(earlier.date_ms);
        }
        (self.stepped_at_us, self.has_counted_on) = (clocks.mono_us, false);
        self.heard.clear();
        true
    }

    /// Those of the expected peers whose clocks it has not been shown lately. They may be the right
    /// ones, so a minority's must not set the date unless the operator's bears them out.
    pub fn missing(&self) -> impl Iterator<Item = NodeId> {
        self.expected.iter().copied().filter(|peer| !self.heard.contains_key(peer))
    }

    /// Takes a reading of the own clocks. True if the wall clock has stepped, or a freeze is over.
    pub fn note_clocks(
        &mut self,
        clocks: Now,
        own: NodeId,
        map: Option<&ClusterMap>,
        is_running: bool,
    ) -> bool {
        let own_ms = offset_ms(clocks.wall_ms, clocks.mono_us);
        let has_stepped = self.own_ms.replace(own_ms).is_some_and(|it| !is_near(it, own_ms));
        self.read_at_us = clocks.mono_us;
        if has_stepped {
            self.stepped_at_us = clocks.mono_us;
            self.has_counted_on &= broken(Break::CountOutlivesSuspension);
        }
        if has_stepped || !is_near(self.steady.1, own_ms) {
            self.steady = (clocks.mono_us, own_ms);
        }
        self.heard.retain(|_, heard| !has_stepped && clocks.mono_us < heard.at_us + FRESH_US);
        if let Some(map) = map {
            let earlier_ms = self.calendar.date_ms;
            self.judge(clocks, own, map);
            // A date that it has taken anew, as from a peer, begins a new count.
            self.unconfirmed_from
                .take_if(|_| earlier_ms.abs_diff(self.calendar.date_ms) > 2 * TOLERANCE_MS as u64);
            let knows_date = self.calendar.date_ms(clocks).is_some();
            self.has_counted_on |= knows_date;
            self.after_sleep_ms.take_if(|_| knows_date);
            // Until it runs it needs no date, and the right clocks may merely be starting later.
            let waits = is_running && !knows_date;
            self.unknown_since_us = waits.then(|| self.unknown_since_us.unwrap_or(clocks.mono_us));
            if knows_date && std::mem::take(&mut self.is_waking) {
                return true;
            }
        }
        has_stepped
    }

    /// Whether it runs without a date, and takes none from the few clocks that it hears.
    pub fn awaits_clocks(&self) -> bool {
        self.missing().next().is_some() && self.unknown_since_us.is_some()
    }

    /// The peers whose clocks are too far from the own one to give a date with it, and by how many
    /// milliseconds each is ahead.
    pub fn differing(&self) -> impl Iterator<Item = (NodeId, i64)> {
        self.heard.iter().filter_map(|(&node, heard)| {
            let own_ms = self.own_ms?;
            let both = shared_by(2, &[Span::exact(own_ms), heard.wall])?;
            let wall_ms = heard.wall.low_ms.midpoint(heard.wall.high_ms);
            (!both.is_narrow()).then_some((node, wall_ms.saturating_sub(own_ms)))
        })
    }

    /// Whether it has run without a date for so long that others should lead in its place.
    pub fn is_lost(&self, now_us: u64) -> bool {
        self.unknown_since_us.is_some_and(|since_us| now_us >= since_us + PATIENCE_US)
    }

    fn judge(&mut self, clocks: Now, own: NodeId, map: &ClusterMap) {
        let own_ms = offset_ms(clocks.wall_ms, clocks.mono_us);
        let (mut walls, mut regions, mut nodes, mut missed) = (0, Regions::NONE, 0, 0);
        let (mut by_region, oldest) = (Vec::new(), self.oldest_readings());
        for node in map.data_nodes() {
            let heard = self.heard.get(&node.id).map(|heard| heard.wall);
            if let Some(wall) = heard.or((node.id == own).then_some(Span::exact(own_ms))) {
                walls += 1;
                by_region.extend(
                    (!self.is_newer_than_others(node.id, &oldest)).then_some((node.region, wall)),
                );
                regions = regions.with(node.region);
            } else {
                // A dead node that has been replaced stays in the map until the shards have let it
                // go, and they need the date for that.
                missed += usize::from(node.state == MemberState::Active);
            }
            nodes += 1;
        }
        let of_one_moment = Vec::from_iter(by_region.iter().map(|&(_, wall)| wall));
        let bounds = shared_by(majority(nodes), &of_one_moment);
        if let Some(bounds) = bounds.filter(|bounds| bounds.is_narrow()) {
            return self.confirm_by_a_right_clock(own_ms, bounds);
        }
        let is_possible = |date_ms| bounds.is_none_or(|bounds| bounds.admits(date_ms));
        let count_ms = self.calendar.date_ms;
        if self.calendar.date_ms(clocks).is_some() {
            if is_possible(count_ms) {
                // Regions of unequal size can serve without most of the nodes. Their clocks may
                // all be wrong, so they only keep the count from drifting, and never step it. So
                // do the clocks of half of the nodes, which may be on the other side of a cut.
                let by_regions = || shared_by_regions(&by_region, map.copies());
                let by_half = || shared_by(nodes.div_ceil(2), &of_one_moment);
                let agrees = |span: &Span| span.is_narrow() && span.admits(count_ms);
                let are_few = walls < majority(nodes);
                if are_few && let Some(span) = by_half().filter(agrees) {
                    self.confirm_by_a_right_clock(own_ms, span);
                } else if are_few && let Some(span) = by_regions().filter(agrees) {
                    self.follow_within_drift(clocks, span);
                } else if let Some(date_ms) = self.later_date_ms().filter(|&it| is_possible(it)) {
                    self.calendar = Calendar { date_ms, own_ms, slept_ms: 0 };
                } else if self.unconfirmed_from.is_some() {
                    // Its wall clock is creeping away with the others, which is no step.
                    self.calendar.own_ms = own_ms;
                }
                return;
            }
            self.calendar = Calendar::UNSET;
        }
        let mut of_peers = self.heard.values().filter_map(|heard| heard.date);
        if let Some(span) = of_peers.find(|it| is_possible(it.low_ms) || is_possible(it.high_ms)) {
            self.calendar.take_from_peer(own_ms, span);
        } else if self.has_counted_on
            && let Some(date_ms) = bounds.and_then(|bounds| bounds.nearest_to(count_ms))
        {
            // Its clocks have only drifted apart, and so may every peer's have. The right date is
            // within the bounds, so no wrong clock can move the count away from it.
            self.calendar = Calendar { date_ms, own_ms, slept_ms: 0 };
        } else if self.is_lost(clocks.mono_us)
            && regions.len() >= majority(map.copies())
            && let Some(span) = self.last_resort(walls, &of_one_moment, missed)
        {
            self.calendar.confirm(own_ms, span);
        }
    }

    fn confirm_by_a_right_clock(&mut self, own_ms: OffsetMs, span: Span) {
        self.calendar.confirm(own_ms, span);
        self.unconfirmed_from = None;
    }

    /// Goes by clocks that may all be wrong, but no further than the monotonic clock may have
    /// drifted.
    fn follow_within_drift(&mut self, clocks: Now, span: Span) {
        let (since_us, first_ms) =
            *self.unconfirmed_from.get_or_insert((clocks.mono_us, self.calendar.date_ms));
        let passed_us = clocks.mono_us - since_us;
        let most_ms = (passed_us - less_drift_us(passed_us)) as i64 / 1000 + TOLERANCE_MS;
        self.calendar.confirm(offset_ms(clocks.wall_ms, clocks.mono_us), span);
        self.calendar.date_ms = self.calendar.date_ms.clamp(first_ms - most_ms, first_ms + most_ms);
    }

    /// A peer's date that is well ahead of ours, and that its own wall clock bears out. A freeze
    /// only ever puts a count behind, and no wall clock can put one ahead, so it is ours that is
    /// wrong. This is the least that it can be, so that two nodes cannot push each other on.
    fn later_date_ms(&self) -> Option<OffsetMs> {
        let dates = self.heard.values().filter_map(|it| Some((it.wall, it.date?.low_ms)));
        let latest_ms = dates.filter(|&(wall, ms)| wall.admits(ms)).map(|(_, ms)| ms).max()?;
        let is_later = latest_ms > self.calendar.date_ms + SHORTEST_FREEZE_MS as i64;
        (is_later && !broken(Break::FrozenCountIsKept)).then_some(latest_ms)
    }

    /// The two peers whose clocks may have been read first. At least one is not any given node.
    fn oldest_readings(&self) -> Vec<(u64, NodeId)> {
        let mut readings =
            Vec::from_iter(self.heard.iter().map(|(&id, it)| (it.read_after_us, id)));
        readings.sort_unstable();
        readings.truncate(2);
        readings
    }

    /// Whether the clock of this node, or of a peer that was heard, may have stepped since some
    /// other's was read.
    fn is_newer_than_others(&self, node: NodeId, oldest: &[(u64, NodeId)]) -> bool {
        let since_us = self.heard.get(&node).map_or(self.steady.0, |it| it.steady_since_us);
        oldest.iter().any(|&(read_after_us, id)| id != node && read_after_us < since_us)
            && !broken(Break::ClocksOfTwoMomentsAgree)
    }

    /// The date by fewer clocks than a majority's. `walls` were read, and `missed` more should have
    /// been.
    fn last_resort(&self, walls: usize, of_one_moment: &[Span], missed: usize) -> Option<Span> {
        // Fewer than half are wrong, so half include a right one too.
        let count = (walls + missed).div_ceil(2).max(majority(walls));
        let earlier_ms = (self.calendar != Calendar::UNSET).then_some(self.calendar.date_ms);
        if walls < count {
            // Regions of unequal size can serve without most of the nodes. All that are left may
            // have stepped wrongly, so the date from before the step is the safer one.
            let by_all = |it: &OffsetMs| of_one_moment.iter().all(|wall| wall.admits(*it));
            return earlier_ms.or(self.after_sleep_ms.filter(by_all)).map(Span::exact).or_else(
                || {
                    shared_by(walls, of_one_moment)
                        .filter(|all| all.is_narrow())
                        .filter(|all| self.missing().next().is_none() || self.is_borne_out(*all))
                },
            );
        }
        let bounds = shared_by(count, of_one_moment)?;
        if bounds.is_narrow() {
            Some(bounds)
        } else if missed == 0 && of_one_moment.len() == walls {
            // No majority agrees. One has at least reached this.
            Some(Span::exact(bounds.low_ms))
        } else {
            // It stepped while its peers were down or restarting, so none has kept the date. One
            // of these clocks is right, and if none shows the earlier date, it was frozen.
            let is_shown = |date_ms| of_one_moment.iter().any(|wall| wall.admits(date_ms));
            let middle_ms = (bounds.high_ms - bounds.low_ms <= WIDEST_SPLIT_MS)
                .then(|| bounds.low_ms.midpoint(bounds.high_ms));
            earlier_ms
                .filter(|&it| bounds.admits(it) && is_shown(it))
                .or(middle_ms)
                .map(Span::exact)
        }
    }

    fn is_borne_out(&self, clocks: Span) -> bool {
        self.operator_ms.is_some_and(|it| it.abs_diff(clocks.low_ms) <= OPERATOR_TOLERANCE_MS)
            || broken(Break::MinorityDateIsTrusted)
    }
}

/// What a majority of so many regions share, if each has one clock: that of most of its nodes.
fn shared_by_regions(clocks: &[(Region, Span)], regions: usize) -> Option<Span> {
    let of_region = |region| {
        let own = Vec::from_iter(clocks.iter().filter(|it| it.0 == region).map(|it| it.1));
        shared_by(majority(own.len()), &own)
    };
    shared_by(majority(regions), &Vec::from_iter((0..regions as Region).filter_map(of_region)))
}

/// From the latest date that `count` of the clocks have reached, to the earliest that as many have
/// not passed. None if there are fewer clocks.
fn shared_by(count: usize, clocks: &[Span]) -> Option<Span> {
    let (mut lows, mut highs): (Vec<_>, Vec<_>) =
        clocks.iter().map(|span| (span.low_ms, span.high_ms)).unzip();
    lows.sort_unstable();
    highs.sort_unstable();
    let low_ms = lows[clocks.len().checked_sub(count)?];
    Some(Span { low_ms, high_ms: highs[count - 1] })
}
