//! How busy a node is, and whether it has fallen behind its peers.
//!
//! A node's [`Lag`] is how much later it answers than its distance explains. It is slow if one part
//! of that is far more than its peers' has lately been. So the more troubled the whole cluster is,
//! the more it takes, and an overload of all leaders makes nobody slow.
//!
//! Short stops of the whole machine are another matter. The node is a witness of the shards that it
//! leads, so their writes would sit out one stop wherever the leader was. It therefore keeps them
//! for as long as it keeps up, and only says by how much it is late. Its neighbours then take its
//! clients, whose requests would otherwise sit out a stop on their way in and on their way out.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::io::Sample;
use super::overflow::{Overflow, Strain};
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
/// In place of that if a busy node lacks only quick syncs. A flush of its store can slow them for
/// some seconds, and meanwhile its writes can complete by the followers' disks.
const SAMPLES_TO_CONFIRM_SYNCS: u32 = 25;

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
/// And for stops. From this length on, witnesses in other regions answer sooner.
const STOP_MARGIN_US: u64 = 75_000;
const SLOW_FACTOR: u64 = 3;
/// A machine is *often stopped* if its stops are this long, and twice its peers' median. One of
/// 40 ms may show as half that, since it begins while the thread that times it is asleep.
const OFTEN_STOPPED_US: u64 = 10_000;
/// It says so once they have also been [`SLOW_MARGIN_US`] over that median at this many samples.
const SAMPLES_TO_CONFIRM_STOPS: u32 = 3;
/// With fewer peers it may be the only leader, and then cannot tell its own trouble from a surge.
const RIVALS_AMONG: usize = 9;
/// What is usual falls by this part at each sample, and so by half in about four seconds.
const USUAL_FADES_BY: u64 = 32;
/// A node that was short of cores looks well as soon as it has handed its shards over, so only
/// taking them back can tell. It stays slow for this long, and twice as long each time that it
/// relapses.
const FIRST_HOLD_US: u64 = 10_000_000;
const LONGEST_HOLD_US: u64 = 320_000_000;
/// For this long after it was slow, a node takes its shards back one by one, and only into room.
const TRIAL_US: u64 = 35_000_000;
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

/// A peer that is up and can work.
#[derive(Clone, Copy)]
pub(super) struct PeerLag {
    pub lag: Lag,
    pub is_slow: bool,
    pub is_busy: bool,
}

/// A node of one of two leading regions leads half of its shards. When a node of the other dies it
/// comes to lead three quarters, and when that whole region is lost, all of them.
fn leads_most(sample: &Sample) -> bool {
    4 * sample.leaders > 3 * sample.replicas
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
    /// By the last sample, it has no room to lead one more shard.
    lacks_room: bool,
    /// See [`Strain::per_share`].
    per_share: f32,
    pub overflow: Overflow,
    /// Until when it counts as seeing many commands that span shards, and as having no room to lead
    /// them all.
    trading_until_us: u64,
    crowded_until_us: u64,
    mean_offered: f32,
    has_new_shard_until_us: u64,
    /// Until when more work explains its queues.
    excused_until_us: u64,
    pub lag: Lag,
    /// The peers' lags, at their highest lately.
    usual: Lag,
    /// The samples in a row at which its stops were far longer than its peers'.
    stopped_for: u32,
    stopped_until_us: u64,
    /// The samples in a row at which it was behind its peers.
    behind_for: u32,
    slow_until_us: u64,
    /// Throughout its last spell of being slow.
    wants_only_syncs: bool,
    /// It has lately been slow, or has overflowed. See [`TRIAL_US`].
    pub is_on_trial: bool,
    /// How long its last spell of being slow was to last. `None` if it has never been slow.
    hold_us: Option<u64>,
    /// While it is slow or often stopped, its lag in coarse steps, which fall only gradually:
    /// witnesses are chosen by it.
    pub slow_by_us: u64,
}

impl LoadTracker {
    pub fn note(&mut self, now_us: u64, sample: Sample, links_us: u64, peers: &[PeerLag]) {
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
        self.judge_load(now_us, sample, peers);
        self.lag = Lag::ranked(self.samples.iter().map(|sample| sample.1), WINDOW / 2);
        self.note_stop(sample.stop_us);

        self.watch_for_more_work(now_us, sample, peers);
        let want = self.compare_with_peers(now_us, peers);
        self.behind_for = if want.is_some() { self.behind_for.saturating_add(1) } else { 0 };
        let is_confirmed = |want: &Want| match want {
            Want::Syncs if self.load > Load::Light => self.behind_for >= SAMPLES_TO_CONFIRM_SYNCS,
            _ => self.behind_for >= SAMPLES_TO_CONFIRM,
        };
        if let Some(want) = want.filter(is_confirmed) {
            self.count_as_slow(now_us, want);
        }
        let is_often_stopped = self.watch_for_stops(now_us, peers);
        // Without its shards it would seem to cope, so only an end of the stops ends its spell.
        if is_often_stopped && self.is_slow(now_us) && !self.wants_only_syncs {
            self.count_as_slow(now_us, Want::Other);
        }
        self.watch_for_overflow(now_us, sample, peers);
        let was_slow = (self.slow_until_us..self.slow_until_us + TRIAL_US).contains(&now_us);
        self.is_on_trial = self.hold_us.is_some() && was_slow || self.overflow.is_wary(now_us);

        let Lag { cores_us, stop_us, sync_us, links_us } = self.lag;
        let lag_us = match self.is_slow(now_us) {
            true => cores_us.max(stop_us) + sync_us + links_us,
            false => stop_us,
        };
        self.slow_by_us = match self.slow_by_us {
            _ if !self.is_slow(now_us) && now_us >= self.stopped_until_us => 0,
            said_us if lag_us > said_us + said_us / 4 => lag_us,
            said_us if lag_us < said_us * 2 / 3 && said_us > SLOW_MARGIN_US => said_us * 7 / 8,
            said_us => said_us,
        };
    }

    /// Returns whether the machine is often stopped.
    fn watch_for_stops(&mut self, now_us: u64, peers: &[PeerLag]) -> bool {
        if peers.is_empty() {
            return false;
        }
        let usual_us = Lag::ranked(peers.iter().map(|peer| peer.lag), peers.len() / 2).stop_us;
        let is_often_stopped = self.lag.stop_us >= OFTEN_STOPPED_US.max(usual_us.saturating_mul(2));
        let stands_out = is_often_stopped && self.lag.stop_us - usual_us >= SLOW_MARGIN_US;
        self.stopped_for = if stands_out { self.stopped_for.saturating_add(1) } else { 0 };
        if self.stopped_for >= SAMPLES_TO_CONFIRM_STOPS {
            self.stopped_until_us = now_us + FIRST_HOLD_US;
        }
        is_often_stopped
    }

    fn watch_for_overflow(&mut self, now_us: u64, latest: Sample, peers: &[PeerLag]) {
        let is_slow = self.is_slow(now_us);
        // A single shard that fills a sound node would fill the next one too.
        let is_crowded = self.lacks_room && latest.leaders > 1 && !self.is_cold();
        let strain = Strain {
            per_share: self.per_share,
            would_gain: is_crowded || is_slow && latest.leaders > 0,
            has_rivals: peers.len() >= RIVALS_AMONG || peers.iter().any(|peer| peer.is_slow),
            is_slow,
        };
        self.overflow.note(now_us, latest, strain);
        if self.overflow.is_closed(now_us) {
            self.load = Load::Full;
        }
        if self.load == Load::Full {
            self.overflow.note_full(now_us);
        }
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

    pub fn is_strained(&self) -> bool {
        self.has_long_queues()
            || self.samples.back().is_some_and(|(sample, _)| leads_most(sample))
            || self.is_on_trial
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

    fn watch_for_more_work(&mut self, now_us: u64, latest: Sample, peers: &[PeerLag]) {
        // A node that was slow is given its shards back to find out whether it still is. Only
        // shards that are fleeing another slow node excuse it.
        let is_tried = self.is_unforgiven(now_us) && !peers.iter().any(|peer| peer.is_slow);
        if latest.leaders > self.samples[WINDOW - 2].0.leaders && !is_tried {
            self.has_new_shard_until_us = now_us + NEW_SHARD_US;
        }
        let mut offered: Vec<u64> = self.samples.iter().map(|(sample, _)| sample.offered).collect();
        let recent = *offered.select_nth_unstable(WINDOW / 2).1 as f32;
        self.mean_offered += (latest.offered as f32 - self.mean_offered) * OFFERED_MOVES_BY;
        let is_surging = recent > SURGE_FACTOR * self.mean_offered;
        let has_more_work = is_surging
            || self.is_cold()
            || latest.short_elsewhere >= OVERLOADED_FROM
            || now_us < self.has_new_shard_until_us;
        if self.load > Load::Light && has_more_work {
            self.excused_until_us = now_us + LONGEST_EXCUSE_US;
        } else if !self.has_long_queues() {
            self.excused_until_us = 0;
        }
    }

    /// Whether reads of the disk explain its queues.
    fn is_cold(&self) -> bool {
        let cold = self.samples.iter().filter(|(sample, _)| sample.cold_share >= COLD_FROM);
        // They take cores, and so hold messages up no more than they do the rest.
        cold.count() > WINDOW / 2 && self.lag.links_us < self.lag.cores_us + BUSY_MARGIN_US
    }

    /// Why it is behind its peers, if it is.
    fn compare_with_peers(&mut self, now_us: u64, peers: &[PeerLag]) -> Option<Want> {
        let lags = peers.iter().filter(|peer| !peer.is_slow).map(|peer| peer.lag);
        let count = lags.clone().count();
        if count == 0 {
            return None;
        }
        // Queues come with leading, so a leader must be compared with other leaders. All nodes
        // sync.
        let (theirs, median) =
            (Lag::ranked(lags.clone(), count * 3 / 4), Lag::ranked(lags, count / 2));
        let (queue_margin_us, sync_margin_us) = match self.load {
            Load::Light => (SLOW_MARGIN_US, SLOW_MARGIN_US),
            Load::Busy => (BUSY_MARGIN_US, BUSY_MARGIN_US),
            Load::Full => (FULL_MARGIN_US, BUSY_MARGIN_US),
        };
        let (own, usual) = (self.lag, &mut self.usual);
        let exceeds = |own_us: u64, theirs_us: u64, usual_us: &mut u64, margin_us: u64| {
            *usual_us = theirs_us.max(*usual_us - *usual_us / USUAL_FADES_BY);
            own_us > usual_us.saturating_mul(SLOW_FACTOR).max(usual_us.saturating_add(margin_us))
        };
        let is_stopped = exceeds(own.stop_us, theirs.stop_us, &mut usual.stop_us, STOP_MARGIN_US);
        // A stop lengthens whatever is being timed, and may be twice as long as it seems.
        let [queue_margin_us, sync_margin_us] =
            [queue_margin_us, sync_margin_us].map(|it| it.max(own.stop_us.saturating_mul(2)));
        let lacks_cores =
            exceeds(own.cores_us, theirs.cores_us, &mut usual.cores_us, queue_margin_us);
        let lacks_network =
            exceeds(own.links_us, theirs.links_us, &mut usual.links_us, queue_margin_us);
        let lacks_disk = exceeds(own.sync_us, median.sync_us, &mut usual.sync_us, sync_margin_us);
        let is_spreading = self.load > Load::Light && now_us < self.busy_from_us + SPREADING_US;
        let is_excused = now_us < self.excused_until_us && !self.is_slow(now_us);
        let has_queues = (lacks_cores || lacks_network) && !is_excused;
        let lacks_other = (is_stopped || has_queues) && !is_spreading;
        lacks_other.then_some(Want::Other).or(lacks_disk.then_some(Want::Syncs))
    }

    fn judge_load(&mut self, now_us: u64, latest: Sample, peers: &[PeerLag]) {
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
        // Nodes with much the same load would otherwise each spread at some later burst of its own.
        let joins_in = leads_most(&latest) && peers.iter().any(|peer| peer.is_busy);
        if busy >= if was_light && !joins_in { BUSY_FROM } else { LIGHT_BELOW } {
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
        (self.per_share, self.lacks_room) = (per_share, with_one_more > FULL_BEYOND);
        if self.lacks_room {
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
    use std::hash::BuildHasher;

    use foldhash::quality::FixedState;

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
            load_tracker.note(*now_us, sample, 0, &nine_peers(usual));
        }
        load_tracker.is_slow(*now_us)
    }

    fn nine_peers(lag: Lag) -> [PeerLag; 9] {
        [PeerLag { lag, is_slow: false, is_busy: true }; 9]
    }

    /// Runs a hundred busy nodes in five regions for ten minutes. `stop_ms` is given a node and a
    /// second. Returns how many spells of being slow each node has had.
    fn spells_of_a_hundred(stop_ms: impl Fn(usize, u64) -> u64) -> Vec<u32> {
        let mut nodes = Vec::from_iter((0..100).map(|_| LoadTracker::default()));
        let mut spells = vec![0; nodes.len()];
        for now_us in (0..600 * SECOND_US).step_by(Sample::EVERY_US as usize) {
            let said = Vec::from_iter(nodes.iter().map(|it| (it.lag, it.is_slow(now_us))));
            for (own, node) in nodes.iter_mut().enumerate() {
                let others = said.iter().enumerate().filter(|(peer, _)| *peer != own);
                let peers = Vec::from_iter(others.map(|(_, &(lag, is_slow))| PeerLag {
                    lag,
                    is_slow,
                    is_busy: true,
                }));
                let stop_us = 1000 * stop_ms(own, now_us / SECOND_US);
                node.note(now_us, Sample { stop_us, ..at_peak() }, 0, &peers);
                spells[own] += u32::from(node.is_slow(now_us) && !said[own].1);
            }
        }
        spells
    }

    #[test]
    fn among_many_noisy_machines_only_a_far_worse_one_is_slow() {
        // At any time a fifth of them lose much time to their hosts, each for 5 s.
        let spells = spells_of_a_hundred(|node, second| {
            match FixedState::default().hash_one((node, second / 5)) % 10 {
                _ if node == 0 && second >= 300 => 150,
                0 | 1 => 26,
                draw => draw,
            }
        });
        assert_eq!((spells[0], spells[1..].iter().sum::<u32>()), (1, 0));
    }

    #[test]
    fn a_starved_leader_overflows_unless_it_copes_or_has_a_hot_key() {
        let (usual, mut node) = (Lag { stop_us: 6_000, ..Lag::default() }, Default::default());
        let starved = Sample { stop_us: 15_000, ..at_peak() };
        let short = Sample { is_short_here: true, queue_us: 100_000, ..starved };
        let hot = Sample { busy: 0.4, ..short };
        for (sample, seconds, overflows) in
            [(hot, 30, false), (starved, 30, false), (short, 2, true)]
        {
            assert!(!is_slow_after(seconds, &mut node, sample, usual), "{sample:?}");
            assert_eq!(node.0.overflow.percent() > 0, overflows, "{sample:?}");
        }
    }

    #[test]
    fn a_slow_node_gets_no_shard_back_until_its_host_leaves_it_alone() {
        let (usual, mut node) = (Lag { stop_us: 6_000, ..Lag::default() }, Default::default());
        let starved = Sample { stop_us: 15_000, ..at_peak() };
        assert!(!is_slow_after(30, &mut node, starved, usual));
        assert!(is_slow_after(2, &mut node, Sample { core_wait_us: 200_000, ..starved }, usual));
        let relieved = Sample { leaders: 0, busy: 0.3, ..starved };
        assert!(is_slow_after(600, &mut node, relieved, usual));
        assert!(node.0.slow_by_us < 2 * SLOW_MARGIN_US);
        assert!(is_slow_after(9, &mut node, Sample { stop_us: 0, ..relieved }, usual));
        assert!(!is_slow_after(3, &mut node, Sample { stop_us: 0, ..relieved }, usual));
    }

    #[test]
    fn a_whole_region_that_is_stopped_for_long_is_slow() {
        let stop_ms = |node: usize, second| if node % 5 == 2 && second >= 20 { 80 } else { 2 };
        let expected = Vec::from_iter((0..100).map(|node| u32::from(node % 5 == 2)));
        assert_eq!(spells_of_a_hundred(stop_ms), expected);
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
            let seconds = if fault.stop_us == 0 { 6 } else { 2 };
            assert_eq!(is_slow_after(seconds, &mut node, fault, noise), fault.stop_us == 0);
            assert_eq!(node.0.slow_by_us, 50_000, "{fault:?}");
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
    fn a_node_tells_of_short_stops_unless_its_peers_have_them_too_but_is_not_slow_for_them() {
        let slow_by_us_among = |stop_us| {
            let (mut node, usual) = (Default::default(), Lag { stop_us, ..Lag::default() });
            // The stops also lengthen what else it times.
            let stopped = Sample { stop_us: 22_000, core_wait_us: 40_000, busy: 0.4, ..at_peak() };
            assert!(!is_slow_after(60, &mut node, stopped, usual));
            node.0.slow_by_us
        };
        assert_eq!([6_000, 15_000].map(slow_by_us_among), [22_000, 0]);
    }

    #[test]
    fn a_machine_that_stops_again_and_again_is_slow_but_not_after_two_hiccups() {
        let (mut node, calm) = (Default::default(), Lag::default());
        assert!(!is_slow_after(20, &mut node, at_peak(), calm));
        let after_each_stop = [(); 4].map(|()| {
            let stop = Sample { stop_us: 600_000, ..at_peak() };
            node.0.note(node.1, stop, 0, &nine_peers(calm));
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
