//! How busy a node is, and whether it has fallen behind its peers.
//!
//! A node's [`Lag`] is how much later it answers than its distance explains. It is slow if one part
//! of that is far more than its peers' has lately been. So the more troubled the whole cluster is,
//! the more it takes, and an overload of all leaders makes nobody slow.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::io::Sample;
use crate::health::Load;

/// Each figure is the median of this many samples, so a hiccup of half a second changes nothing.
const WINDOW: usize = 7;
/// Stops of the whole machine that come too seldom to move that median are added up over this many
/// samples. They count if, without the longest, they have taken [`STOPPED_US`], which is a fifth.
const STOP_WINDOW: usize = 25;
const STOPPED_US: u64 = STOP_WINDOW as u64 * Sample::EVERY_US / 5;
/// A node must be behind at this many samples in a row. Peers that fell behind with it have said so
/// by then.
const SAMPLES_TO_CONFIRM: u32 = 5;

/// Shares of a node's capacity. Queues begin to lengthen from about half, and spreading takes a few
/// seconds.
const BUSY_FROM: f32 = 1.0 / 3.0;
/// Gathering leaders again at most doubles a node's work, which must leave it clear of
/// [`BUSY_FROM`].
const LIGHT_BELOW: f32 = 1.0 / 8.0;
/// A node is full if leading one more shard would take it beyond this.
const FULL_BEYOND: f32 = 0.7;
/// With this share of commands spanning shards, their latency is what a 99th percentile shows.
const TRADING_FROM: f32 = 0.01;
/// After a burst, leaders gather again once the lull has lasted as long as it did. Bursts add up,
/// and from [`PEAK_US`] on they are a peak, which is likely to resume. That is forgotten only after
/// [`PEAK_HOLD_US`].
const PEAK_US: u64 = 10_000_000;
const PEAK_HOLD_US: u64 = 120_000_000;
const FULL_HOLD_US: u64 = 10_000_000;
/// A node that has just become busy may lead more than its share. Its cores are not judged until
/// leaders have spread.
const SPREADING_US: u64 = 3_000_000;

/// More work explains a node's queues: its machine is not at fault, and its shards would only take
/// the overload with them. That excuse lasts while the queues do, up to this long.
const LONGEST_EXCUSE_US: u64 = 30_000_000;
/// There is more work if the load is this many times what it was some seconds ago,
const SURGE_FACTOR: f32 = 1.3;
/// or if the node was given a shard to lead this recently. That brings a cold cache, and often a
/// backlog.
const NEW_SHARD_US: u64 = 3_000_000;
/// Reads of the disk explain them too, for as long as this share of requests waits for one. The
/// data then does not fit in memory, and a next leader's cache would take minutes to do as well.
const COLD_FROM: f32 = 0.05;
/// So does an overload of the cluster, which shows in other nodes' shards being short of credit. A
/// single slow leader among many has less than this share of them.
const OVERLOADED_FROM: f32 = 0.125;
/// The mean of the offered load moves by this part of the difference at each sample, so it is about
/// 3 s old.
const OFFERED_MOVES_BY: f32 = 1.0 / 16.0;

/// A node is slow if it lags [`SLOW_FACTOR`] times as much as its peers, and by this much more than
/// they do. Less is not worth a handoff.
const SLOW_MARGIN_US: u64 = 15_000;
/// In place of that for a busy node, whose own threads and compactions keep each other waiting.
const BUSY_MARGIN_US: u64 = 30_000;
/// And for the queues and links of a full one. Its queues are no fault of its machine until they
/// are far longer than a shard's time on a core, and than the distance to a region that has room.
const FULL_MARGIN_US: u64 = 75_000;
/// A busy node is also slow if its stops are this long, and [`SLOW_FACTOR`] times its peers'
/// median. Stops do not follow a shard to its next node, so they need less caution than queues. One
/// of 40 ms may show as half that, since it begins while the thread that times it is asleep.
const BUSY_STOP_US: u64 = 20_000;
const SLOW_FACTOR: u64 = 3;
/// What is usual falls by this part at each sample, and so by half in about four seconds.
const USUAL_FADES_BY: u64 = 32;
/// A node that was short of cores looks well as soon as it has handed its shards over, so only
/// taking them back can tell. It stays slow for this long, and twice as long each time that it
/// relapses.
const FIRST_HOLD_US: u64 = 10_000_000;
const LONGEST_HOLD_US: u64 = 320_000_000;
/// A node that has not been slow for this long starts afresh.
pub const FORGIVEN_AFTER_US: u64 = 60_000_000;

/// The parts are judged apart, so that noise in one hides no fault in another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Lag {
    pub cores_us: u64,
    pub stop_us: u64,
    pub sync_us: u64,
    pub links_us: u64,
}

impl Lag {
    /// Each part by itself: the one that has `below` of the others under it.
    fn ranked(lags: impl Iterator<Item = Lag> + Clone, below: usize) -> Lag {
        let pick = |part: fn(Lag) -> u64| {
            *Vec::from_iter(lags.clone().map(part)).select_nth_unstable(below).1
        };
        Lag {
            cores_us: pick(|lag| lag.cores_us),
            stop_us: pick(|lag| lag.stop_us),
            sync_us: pick(|lag| lag.sync_us),
            links_us: pick(|lag| lag.links_us),
        }
    }
}

/// What a slow node is short of.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Want {
    /// Quick syncs, and nothing else.
    Syncs,
    /// Cores or network, or it has stalled.
    Other,
}

/// The peers that are up and can work.
pub(super) struct Peers {
    /// Of those that are not slow.
    pub lags: Vec<Lag>,
    pub slow: usize,
}

#[derive(Default)]
pub(super) struct LoadTracker {
    /// Oldest first.
    samples: VecDeque<(Sample, Lag)>,
    /// The longest stop in each of the last [`STOP_WINDOW`] samples.
    stops_us: [u64; STOP_WINDOW],
    pub load: Load,
    busy_from_us: u64,
    busy_until_us: u64,
    /// For how long it has been busy, over all its recent bursts.
    busy_for_us: u64,
    full_until_us: u64,
    /// Until when it counts as seeing many commands that span shards, and as having no room to lead
    /// them all.
    trading_until_us: u64,
    crowded_until_us: u64,
    mean_offered: f32,
    has_new_shard_until_us: u64,
    /// Until when more work explains its queues.
    excused_until_us: u64,
    pub lag: Lag,
    /// The upper quartile of the peers' lags, at its highest lately.
    usual: Lag,
    /// The samples in a row at which it was behind its peers.
    behind_for: u32,
    slow_until_us: u64,
    /// Throughout its last spell of being slow.
    wants_only_syncs: bool,
    /// How long its last spell of being slow was to last. `None` if it has never been slow.
    hold_us: Option<u64>,
    /// While it is slow, its lag in coarse steps, which fall only gradually: witnesses are chosen
    /// by it.
    pub slow_by_us: u64,
}

impl LoadTracker {
    pub fn note(&mut self, now_us: u64, sample: Sample, links_us: u64, peers: &Peers) {
        self.samples.resize(WINDOW, Default::default());
        self.samples.pop_front();
        self.samples.push_back((
            sample,
            Lag {
                cores_us: sample.core_wait_us,
                stop_us: sample.stop_us,
                sync_us: sample.sync_us,
                links_us,
            },
        ));
        self.judge_load(now_us, sample);
        self.lag = Lag::ranked(self.samples.iter().map(|sample| sample.1), WINDOW / 2);
        self.note_stop(sample.stop_us);

        self.watch_for_more_work(now_us, sample, peers);
        let want = self.compare_with_peers(now_us, peers);
        self.behind_for = if want.is_some() { self.behind_for.saturating_add(1) } else { 0 };
        if let Some(want) = want.filter(|_| self.behind_for >= SAMPLES_TO_CONFIRM) {
            self.count_as_slow(now_us, want);
        }
        let lag_us = self.lag.cores_us.max(self.lag.stop_us) + self.lag.sync_us + self.lag.links_us;
        self.slow_by_us = match self.slow_by_us {
            _ if !self.is_slow(now_us) => 0,
            said_us if lag_us > said_us + said_us / 4 => lag_us,
            said_us if lag_us < said_us * 2 / 3 && said_us > SLOW_MARGIN_US => said_us * 7 / 8,
            said_us => said_us,
        };
    }

    fn note_stop(&mut self, stop_us: u64) {
        self.stops_us.rotate_right(1);
        self.stops_us[0] = stop_us;
        let mut stops_us = self.stops_us;
        stops_us.sort_unstable_by(|a, b| b.cmp(a));
        if stops_us[1..].iter().sum::<u64>() >= STOPPED_US {
            self.lag.stop_us = stops_us[1];
        }
    }

    /// Begins or prolongs a spell of being slow.
    pub fn count_as_slow(&mut self, now_us: u64, want: Want) {
        self.wants_only_syncs =
            want == Want::Syncs && (self.wants_only_syncs || !self.is_slow(now_us));
        let hold_us = match self.hold_us {
            Some(hold_us) if self.is_slow(now_us) => hold_us,
            Some(hold_us) if self.is_unforgiven(now_us) => (2 * hold_us).min(LONGEST_HOLD_US),
            _ => FIRST_HOLD_US,
        };
        (self.hold_us, self.slow_until_us) = (Some(hold_us), now_us + hold_us);
    }

    fn is_unforgiven(&self, now_us: u64) -> bool {
        self.hold_us.is_some() && now_us < self.slow_until_us + FORGIVEN_AFTER_US
    }

    /// Peers should hear of that at once, in case the same has just happened to them.
    pub fn has_just_fallen_behind(&self) -> bool {
        self.behind_for == 1
    }

    pub fn is_slow(&self, now_us: u64) -> bool {
        now_us < self.slow_until_us
    }

    /// A node of one of two leading regions leads half of its shards. When a node of the other dies
    /// it comes to lead three quarters, and when that whole region is lost, all of them.
    pub fn is_strained(&self) -> bool {
        let leads_most = |(sample, _): &(Sample, Lag)| 4 * sample.leaders > 3 * sample.replicas;
        self.has_long_queues() || self.samples.back().is_some_and(leads_most)
    }

    fn has_long_queues(&self) -> bool {
        self.lag.cores_us.max(self.lag.links_us) >= BUSY_MARGIN_US
    }

    pub fn is_slow_only_to_sync(&self, now_us: u64) -> bool {
        self.is_slow(now_us) && self.wants_only_syncs
    }

    /// Spreading puts a wide-area hop between the leaders of every second trade, and into the time
    /// for which it holds its locks. That costs far more than the queues of a node that is busy but
    /// not full.
    pub fn wants_leaders_together(&self, now_us: u64) -> bool {
        (self.crowded_until_us..self.trading_until_us).contains(&now_us)
    }

    fn watch_for_more_work(&mut self, now_us: u64, latest: Sample, peers: &Peers) {
        // A node that was slow is given its shards back to find out whether it still is. Only
        // shards that are fleeing another slow node excuse it.
        let is_on_trial = self.is_unforgiven(now_us) && peers.slow == 0;
        if latest.leaders > self.samples[WINDOW - 2].0.leaders && !is_on_trial {
            self.has_new_shard_until_us = now_us + NEW_SHARD_US;
        }
        let mut offered: Vec<u64> = self.samples.iter().map(|(sample, _)| sample.offered).collect();
        let recent = *offered.select_nth_unstable(WINDOW / 2).1 as f32;
        self.mean_offered += (latest.offered as f32 - self.mean_offered) * OFFERED_MOVES_BY;
        let is_surging = recent > SURGE_FACTOR * self.mean_offered;
        let cold = self.samples.iter().filter(|(sample, _)| sample.cold_share >= COLD_FROM);
        // They take cores, and so hold messages up no more than they do the rest.
        let is_cold =
            cold.count() > WINDOW / 2 && self.lag.links_us < self.lag.cores_us + BUSY_MARGIN_US;
        let has_more_work = is_surging
            || is_cold
            || latest.short_elsewhere >= OVERLOADED_FROM
            || now_us < self.has_new_shard_until_us;
        if self.load > Load::Light && has_more_work {
            self.excused_until_us = now_us + LONGEST_EXCUSE_US;
        } else if !self.has_long_queues() {
            self.excused_until_us = 0;
        }
    }

    /// Why it is behind its peers, if it is.
    fn compare_with_peers(&mut self, now_us: u64, peers: &Peers) -> Option<Want> {
        if peers.lags.is_empty() {
            return None;
        }
        let theirs = Lag::ranked(peers.lags.iter().copied(), peers.lags.len() * 3 / 4);
        let (queue_margin_us, margin_us) = match self.load {
            Load::Light => (SLOW_MARGIN_US, SLOW_MARGIN_US),
            Load::Busy => (BUSY_MARGIN_US, BUSY_MARGIN_US),
            Load::Full => (FULL_MARGIN_US, BUSY_MARGIN_US),
        };
        let exceeds = |own_us: u64, theirs_us: u64, usual_us: &mut u64, margin_us: u64| {
            *usual_us = theirs_us.max(*usual_us - *usual_us / USUAL_FADES_BY);
            own_us > usual_us.saturating_mul(SLOW_FACTOR).max(usual_us.saturating_add(margin_us))
        };
        let lacks_cores =
            exceeds(self.lag.cores_us, theirs.cores_us, &mut self.usual.cores_us, queue_margin_us);
        let lacks_disk =
            exceeds(self.lag.sync_us, theirs.sync_us, &mut self.usual.sync_us, margin_us);
        let median = Lag::ranked(peers.lags.iter().copied(), peers.lags.len() / 2);
        let busy_stop_us = median.stop_us.saturating_mul(SLOW_FACTOR).max(BUSY_STOP_US);
        let is_stopped =
            exceeds(self.lag.stop_us, theirs.stop_us, &mut self.usual.stop_us, margin_us)
                || self.load > Load::Light && self.lag.stop_us >= busy_stop_us;
        let lacks_network =
            exceeds(self.lag.links_us, theirs.links_us, &mut self.usual.links_us, queue_margin_us);
        let is_spreading = self.load > Load::Light && now_us < self.busy_from_us + SPREADING_US;
        let has_queues = (lacks_cores || lacks_network) && now_us >= self.excused_until_us;
        let lacks_other = (is_stopped || has_queues) && !is_spreading;
        lacks_other.then_some(Want::Other).or(lacks_disk.then_some(Want::Syncs))
    }

    fn judge_load(&mut self, now_us: u64, latest: Sample) {
        let median = |figure: &dyn Fn(&Sample) -> f32| {
            let mut figures: Vec<f32> =
                self.samples.iter().map(|(sample, _)| figure(sample)).collect();
            *figures.select_nth_unstable_by(WINDOW / 2, f32::total_cmp).1
        };
        // Leading a shard is about as much work again as following it. Going by the count, a node
        // knows that it is full as soon as the shards arrive, a second before it could measure
        // that.
        let work = |sample: &Sample| (sample.replicas + sample.leaders).max(1) as f32;
        let busy = median(&|sample| sample.busy);
        let per_share = median(&|sample| sample.busy / work(sample));
        let with_one_more = per_share * (work(&latest) + 1.0);
        let is_trading =
            median(&|sample| sample.across_shards as f32 / sample.offered.max(1) as f32)
                >= TRADING_FROM;

        if is_trading {
            self.trading_until_us = now_us + PEAK_HOLD_US;
            // Spreading does not change this figure, so the relief that it brings does not gather
            // the leaders again.
            let if_leading_all = per_share * 2.0 * latest.replicas as f32;
            if if_leading_all > FULL_BEYOND {
                self.crowded_until_us = now_us + PEAK_HOLD_US;
            }
        }

        let was_light = self.load == Load::Light;
        if was_light {
            self.busy_from_us = now_us;
        }
        if busy >= if was_light { BUSY_FROM } else { LIGHT_BELOW } {
            let earlier_us =
                if now_us < self.busy_until_us + PEAK_HOLD_US { self.busy_for_us } else { 0 };
            self.busy_for_us = earlier_us + Sample::EVERY_US;
            let hold_us = if self.busy_for_us < PEAK_US {
                self.busy_for_us + Sample::EVERY_US
            } else {
                PEAK_HOLD_US
            };
            self.busy_until_us = now_us + hold_us;
        }
        if with_one_more > FULL_BEYOND {
            self.full_until_us = self.busy_until_us.min(now_us + FULL_HOLD_US);
            // A slow node that is full although it leads nothing need not take a shard back to know
            // the outcome.
            if self.is_slow(now_us) && latest.leaders == 0 {
                self.slow_until_us = self.slow_until_us.max(now_us + FULL_HOLD_US / 2);
            }
        }
        self.load = if now_us < self.full_until_us {
            Load::Full
        } else if now_us < self.busy_until_us {
            Load::Busy
        } else {
            Load::Light
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    /// Samples for some seconds, among peers that lag by `usual`, and says whether the node is slow
    /// at the end.
    fn is_slow_after(
        seconds: u64,
        (load_tracker, now_us): &mut (LoadTracker, u64),
        sample: Sample,
        usual: Lag,
    ) -> bool {
        for _ in 0..seconds * SECOND_US / Sample::EVERY_US {
            *now_us += Sample::EVERY_US;
            load_tracker.note(*now_us, sample, 0, &Peers { lags: vec![usual; 9], slow: 0 });
        }
        load_tracker.is_slow(*now_us)
    }

    fn at_peak() -> Sample {
        Sample { busy: 0.75, replicas: 16, leaders: 8, offered: 6_000, ..Sample::default() }
    }

    #[test]
    fn a_full_node_among_noisy_peers_notices_slow_syncs_and_a_host_that_stops_it() {
        let noise = Lag { cores_us: 10_000, stop_us: 10_000, sync_us: 10_000, links_us: 0 };
        for fault in
            [Sample { sync_us: 50_000, ..at_peak() }, Sample { stop_us: 50_000, ..at_peak() }]
        {
            let mut node = Default::default();
            assert!(!is_slow_after(20, &mut node, at_peak(), noise));
            assert!(is_slow_after(2, &mut node, fault, noise), "{fault:?}");
        }
    }

    #[test]
    fn a_queue_makes_no_node_slow_while_other_leaders_are_short_of_credit_too() {
        let is_slow_beside = |short_elsewhere| {
            let (mut node, calm) = (Default::default(), Lag::default());
            assert!(!is_slow_after(20, &mut node, at_peak(), calm));
            let full = Sample { busy: 1.0, core_wait_us: 200_000, short_elsewhere, ..at_peak() };
            is_slow_after(60, &mut node, full, calm)
        };
        assert_eq!([0.06, 0.5].map(is_slow_beside), [true, false]);
    }

    #[test]
    fn short_stops_make_a_busy_node_slow_unless_its_peers_have_them_too() {
        let is_slow_among = |stop_us| {
            let (mut node, usual) = (Default::default(), Lag { stop_us, ..Lag::default() });
            is_slow_after(20, &mut node, Sample { stop_us: 22_000, ..at_peak() }, usual)
        };
        assert_eq!([6_000, 15_000].map(is_slow_among), [true, false]);
    }

    #[test]
    fn a_machine_that_stops_again_and_again_is_slow_but_not_after_two_hiccups() {
        let (mut node, calm) = (Default::default(), Lag::default());
        assert!(!is_slow_after(20, &mut node, at_peak(), calm));
        let after_each_stop = [(); 4].map(|()| {
            let stop = Sample { stop_us: 600_000, ..at_peak() };
            node.0.note(node.1, stop, 0, &Peers { lags: vec![calm; 9], slow: 0 });
            is_slow_after(1, &mut node, at_peak(), calm)
        });
        assert_eq!(after_each_stop, [false, false, true, true]);
    }

    #[test]
    fn a_slow_node_stays_so_while_following_alone_fills_it() {
        let (mut node, calm) = (Default::default(), Lag::default());
        assert!(!is_slow_after(20, &mut node, at_peak(), calm));
        assert!(is_slow_after(
            2,
            &mut node,
            Sample { busy: 1.0, core_wait_us: 200_000, ..at_peak() },
            calm
        ));
        assert!(is_slow_after(60, &mut node, Sample { busy: 0.8, leaders: 0, ..at_peak() }, calm));
        assert!(!is_slow_after(7, &mut node, Sample { busy: 0.4, leaders: 0, ..at_peak() }, calm));
    }
}
