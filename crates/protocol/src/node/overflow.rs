//! Notices that a node leads more than it can serve.
//!
//! Such a node *overflows*. Its machine may be sound, and its shards those of a slow partner. A far
//! leader costs tens of milliseconds, but this one makes requests wait for seconds, and replies
//! come in order. So it works out how many shards it has room for, and gives the rest to any region
//! that has room.

use super::io::Sample;
use crate::credits::TARGET_QUEUE_US;

/// From this share of its capacity on, its queues cost about as much as a far leader would.
const SATURATED_FROM: f32 = 0.87;
/// It keeps as many shards as would take this share. That is full, so it takes none back.
const RELIEVED_AT: f32 = 0.78;
/// Below that, a lack of credit counts only beside a queue of this length. A lossy link or a burst
/// can cause one too, and would follow the shards.
const QUEUE_FROM_US: u64 = TARGET_QUEUE_US / 2;
/// It must be pressed at so many more samples than not, which take 16 s. A surge or a bulk load
/// that ends sooner moves nothing.
const BEGINS_AT_SAMPLES: u32 = 80;
/// A sample counts so many times if it lacks credit while other leaders cope.
const ALONE_WEIGHT: u32 = 8;
/// The others do not cope if they lack credit for this share of all shards.
const SURGE_SHARDS: f32 = 1.0 / 3.0;
/// Some leaders work off a surge's backlog later than others. So it is remembered for as many
/// samples as it lasted, up to this many.
const AFTER_SURGE_SAMPLES: u32 = 50;
/// The shards that were to leave may be too few, or have nowhere to go. So at each sample, this
/// share of the others joins them.
const CUT_RISES_BY: f32 = 0.05;
/// A node that has overflowed takes no shard for this long, whatever room it seems to have.
const CLOSED_US: u64 = 60_000_000;
/// It then takes only those that it has room for, until it has had room for this long.
const WARY_US: u64 = 30_000_000;

/// What the node makes of its own state.
#[derive(Clone, Copy)]
pub(super) struct Strain {
    /// The share of its capacity that following one shard takes. Leading it takes as much again.
    pub per_share: f32,
    /// Fewer shards would help it.
    pub would_gain: bool,
    /// It can compare itself with other leaders.
    pub has_rivals: bool,
    pub is_slow: bool,
}

#[derive(Default)]
pub(super) struct Overflow {
    pressed_for: u32,
    surge_for: u32,
    /// While it overflows: how many shards it will go on leading.
    keeps: Option<usize>,
    /// The shards whose turns are below this, from 0 to 1, are to leave or have left.
    cut: f32,
    closed_until_us: u64,
    wary_until_us: u64,
}

impl Overflow {
    pub fn note(&mut self, now_us: u64, latest: Sample, strain: Strain) {
        self.surge_for = match latest.short_elsewhere >= SURGE_SHARDS {
            true => (self.surge_for + 1).min(AFTER_SURGE_SAMPLES),
            false => self.surge_for.saturating_sub(1),
        };
        let busy = strain.per_share * (latest.replicas + latest.leaders) as f32;
        let has_backlog = latest.is_short_here && latest.queue_us >= QUEUE_FROM_US;
        let is_pressed = strain.would_gain && (has_backlog || busy >= SATURATED_FROM);
        let is_alone = latest.is_short_here && strain.has_rivals && self.surge_for == 0;
        self.pressed_for = match is_pressed {
            true => self.pressed_for + if is_alone { ALONE_WEIGHT } else { 1 },
            false => self.pressed_for.saturating_sub(1),
        }
        .min(BEGINS_AT_SAMPLES);

        if self.is_overflowing() {
            self.cut += (1.0 - self.cut) * CUT_RISES_BY;
        } else if self.pressed_for == BEGINS_AT_SAMPLES {
            let keeps = *self.keeps.insert(room_for(latest, strain));
            let left = 1.0 - if self.is_closed(now_us) { self.cut } else { 0.0 };
            self.cut = 1.0 - left * keeps as f32 / latest.leaders.max(1) as f32;
        }
        let is_over = !strain.would_gain || self.pressed_for == 0;
        if self.keeps.take_if(|keeps| latest.leaders <= *keeps || is_over).is_some() {
            self.pressed_for = 0;
        }
        if self.is_overflowing() {
            self.closed_until_us = now_us + CLOSED_US;
        }
    }

    /// See [`NodeHealth::overflow_percent`](crate::health::NodeHealth::overflow_percent).
    pub fn percent(&self) -> u8 {
        self.keeps.map_or(0, |_| (100.0 * self.cut).ceil() as u8)
    }

    fn is_overflowing(&self) -> bool {
        self.keeps.is_some()
    }

    /// The node has just been found full.
    pub fn note_full(&mut self, now_us: u64) {
        if self.is_closed(now_us) || self.is_wary(now_us) {
            self.wary_until_us = now_us + WARY_US;
        }
    }

    /// Whether it should count as full.
    pub fn is_closed(&self, now_us: u64) -> bool {
        now_us < self.closed_until_us
    }

    /// Whether even its own shards should return only into room.
    pub fn is_wary(&self, now_us: u64) -> bool {
        now_us < self.wary_until_us
    }
}

/// How many shards it should go on leading. It decides that once, since a backlog keeps it busy for
/// a while after they have left. That backlog may have begun already, so at most half leave.
fn room_for(latest: Sample, strain: Strain) -> usize {
    let fit = ((RELIEVED_AT / strain.per_share) as usize).saturating_sub(latest.replicas);
    let kept = fit.max(latest.leaders / 2).min(latest.leaders.saturating_sub(1));
    if strain.is_slow { 0 } else { kept }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn short() -> Sample {
        let lacking = Sample { is_short_here: true, short_elsewhere: 0.2, ..Sample::default() };
        Sample { replicas: 32, leaders: 16, queue_us: TARGET_QUEUE_US, ..lacking }
    }

    fn strain(busy: f32) -> Strain {
        Strain { per_share: busy / 48.0, would_gain: true, has_rivals: true, is_slow: false }
    }

    /// At which sample it begins to overflow, and how many shards it then keeps.
    fn onset(sample: impl Fn(u64) -> Sample, strain: Strain) -> Option<(u64, usize)> {
        let mut overflow = Overflow::default();
        (1..500).find_map(|it| {
            overflow.note(it * Sample::EVERY_US, sample(it), strain);
            Some((it, overflow.keeps?))
        })
    }

    #[test]
    fn a_node_overflows_soon_if_it_alone_lacks_credit_and_otherwise_only_if_its_load_lasts() {
        let (surge, coping) = (
            Sample { short_elsewhere: 0.5, ..short() },
            Sample { is_short_here: false, ..short() },
        );
        assert_eq!(onset(|_| short(), strain(0.8)), Some((10, 14)));
        assert_eq!(onset(|_| Sample { queue_us: 20_000, ..short() }, strain(0.8)), None);
        assert_eq!(onset(|_| short(), strain(1.0)), Some((10, 8)));
        assert_eq!(onset(|_| surge, strain(1.0)), Some((80, 8)));
        assert_eq!(onset(|_| short(), Strain { has_rivals: false, ..strain(1.0) }), Some((80, 8)));
        assert_eq!(onset(|_| coping, strain(0.88)), Some((80, 10)));
        assert_eq!(onset(|_| coping, strain(0.86)), None);
        assert_eq!(onset(|_| short(), Strain { would_gain: false, ..strain(1.0) }), None);
    }

    #[test]
    fn a_hiccup_of_the_others_every_few_seconds_hides_no_overflow() {
        let sample = |it| Sample { short_elsewhere: f32::from(it % 15 == 1), ..short() };
        assert_eq!(onset(sample, strain(1.0)), Some((11, 8)));
    }

    #[test]
    fn a_backlog_does_not_make_it_give_more_away_than_it_meant_to() {
        let mut overflow = Overflow::default();
        let mut sample = short();
        for it in 0..25 {
            overflow.note(it * Sample::EVERY_US, sample, strain(1.0));
            sample.leaders -= usize::from(overflow.is_overflowing());
        }
        assert_eq!(sample.leaders, 8);
    }
}
