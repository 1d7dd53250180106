//! How many requests may wait for the leader's answer, judged by how long its answers take.
//!
//! Overload shows as a standing queue: even the quickest answer takes much longer than the distance
//! explains. We then let in as many requests as the leader answers in a round trip plus a short queue, which
//! keeps it busy and the wait bounded. A hiccup looks the same at first, and must turn nobody away, so that
//! takes a while to decide. Meanwhile a *brake* keeps a queue that is growing fast from overflowing the
//! leader's inbox, since each request lost there holds up its followers until it is sent again.

/// About one wide-area round trip: the time that a change of window takes to show.
pub const PERIOD_US: u64 = 200_000;
/// The window closes once the queue has stood above this for [`SLOW_PERIODS`] in a row,
const TOLERATED_QUEUE_US: u64 = 80_000;
const SLOW_PERIODS: u32 = 3;
/// and then keeps it at about this. A refusal waits as long, behind the replies before it on its connection.
const ALLOWED_QUEUE_US: u64 = 50_000;
/// A queue that shrinks by this much in a period needs no help.
const DRAINING_US: u64 = PERIOD_US / 20;
/// The brake goes on when the queue has grown by this much in each of [`SURGING_TICKS`], and lets it reach
/// [`BRAKED_QUEUE_US`].
const SURGE_US: u64 = 10_000;
const SURGING_TICKS: u32 = 3;
const BRAKED_QUEUE_US: u64 = 300_000;
/// Every client gets this many places beyond its share of the answers, so that the shares even out.
const SPARE_PLACES: usize = 16;
/// Longer than a change of leader takes, during which requests should wait and not fail.
const SILENT_PERIODS: u32 = 15;
const CALM_PERIODS_TO_OPEN: u32 = 5;

#[derive(Default)]
pub struct Window {
    /// While the leader is short of capacity.
    places: Option<usize>,
    brake: Option<usize>,
    /// The quickest answer from this leader.
    base_us: Option<u64>,
    period: Span,
    tick: Span,
    /// The ticks in which the queue has been surging.
    surge: Span,
    surging_ticks: u32,
    slow_periods: u32,
    calm_periods: u32,
    silent_periods: u32,
}

/// The answers of a stretch of time.
#[derive(Clone, Copy, Default)]
struct Span {
    began_us: u64,
    answers: u64,
    quickest_us: Option<u64>,
    /// Of the last stretch that had one.
    quickest_before_us: u64,
}

impl Span {
    /// Starts the next stretch, and returns the one that has ended.
    fn end(&mut self, now_us: u64) -> Span {
        let quickest_before_us = self.quickest_us.unwrap_or(self.quickest_before_us);
        std::mem::replace(self, Span { began_us: now_us, quickest_before_us, ..Span::default() })
    }

    /// Enough to keep answers coming at this stretch's rate, if each takes `took_us`.
    fn places(&self, now_us: u64, took_us: u64) -> usize {
        (self.answers * took_us / now_us.saturating_sub(self.began_us).max(1)) as usize + SPARE_PLACES
    }
}

impl Window {
    pub fn limit(&self) -> Option<usize> {
        if self.silent_periods >= SILENT_PERIODS { Some(SPARE_PLACES) } else { self.places.or(self.brake) }
    }

    pub fn note_answer(&mut self, took_us: Option<u64>) {
        for span in [&mut self.period, &mut self.tick, &mut self.surge] {
            span.answers += 1;
        }
        for quickest_us in [&mut self.period.quickest_us, &mut self.tick.quickest_us, &mut self.base_us] {
            *quickest_us = quickest_us.iter().copied().chain(took_us).min();
        }
    }

    pub fn tick(&mut self, now_us: u64, unanswered: usize) {
        self.watch_for_surge(now_us);
        // Requests that were lost hold their places while the leader idles. That is no sign of calm.
        if self.places.is_some_and(|places| unanswered >= places) {
            self.calm_periods = 0;
        }
        let is_waiting = unanswered > 0;
        if now_us < self.period.began_us + PERIOD_US {
            return;
        }
        let period = self.period.end(now_us);
        if period.answers > 0 || !is_waiting {
            self.silent_periods = 0;
        }
        match period.quickest_us.zip(self.base_us) {
            Some((quickest_us, base_us)) => self.adjust(now_us, period, quickest_us, base_us),
            None if !is_waiting => self.adjust(now_us, period, 0, 0),
            None if period.answers == 0 => self.silent_periods = self.silent_periods.saturating_add(1),
            None => {}
        }
    }

    fn watch_for_surge(&mut self, now_us: u64) {
        let tick = self.tick.end(now_us);
        let is_surging = tick.quickest_us.zip(self.base_us).is_some_and(|(quickest_us, base_us)| {
            quickest_us > (base_us + ALLOWED_QUEUE_US).max(tick.quickest_before_us + SURGE_US)
        });
        self.surging_ticks = if is_surging { self.surging_ticks.saturating_add(1) } else { 0 };
        if !is_surging {
            self.surge.end(now_us);
        } else if self.surging_ticks >= SURGING_TICKS {
            self.brake = self.base_us.map(|base_us| self.surge.places(now_us, base_us + BRAKED_QUEUE_US));
        }
    }

    fn adjust(&mut self, now_us: u64, period: Span, quickest_us: u64, base_us: u64) {
        let queue_us = quickest_us - base_us;
        let is_slow = queue_us > TOLERATED_QUEUE_US;
        let is_draining = quickest_us + DRAINING_US < period.quickest_before_us && self.brake.is_none();
        self.slow_periods = if is_slow && !is_draining { self.slow_periods.saturating_add(1) } else { 0 };
        self.brake.take_if(|_| !is_slow);
        if self.places.is_none() && self.slow_periods < SLOW_PERIODS {
            return;
        }
        let fitting = period.places(now_us, base_us + ALLOWED_QUEUE_US);
        let places = self.places.unwrap_or(fitting);
        if queue_us <= ALLOWED_QUEUE_US / 2 {
            // The queue ran dry, so the answers say nothing of what the leader could do.
            self.calm_periods = self.calm_periods.saturating_add(1);
            self.places = Some(places + places / 4).filter(|_| self.calm_periods < CALM_PERIODS_TO_OPEN);
            return;
        }
        if is_slow && places <= 2 * SPARE_PLACES {
            // The delay is not ours to cure: perhaps the route has grown longer.
            self.base_us = Some(base_us + queue_us / 4);
        }
        // One period says little, so the window moves by degrees.
        self.places = Some(fitting.clamp(places * 3 / 4, places * 5 / 4));
        self.calm_periods = 0;
    }
}
