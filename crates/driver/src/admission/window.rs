//! How many of this node's commands one shard may have under way.
//!
//! There is no limit until [patience](super::patience) runs out. From then on it is what completes
//! in a command's usual time and a short queue, so the cluster stays busy, and nothing in it waits
//! long enough to be sent again. The limit ends once it has refused nothing for a second.
//!
//! A busy node that has been cut off has a limit from the moment that it is back. Its applications
//! then repeat all that has failed, and the regions that kept working must not be refused for that.

use onetrip_protocol::ids::Now;
use onetrip_protocol::settings::TICK_US;

use super::crowd::{Crowd, LEAST_BULK_PLACES, bulk_places_after};
use super::delays::{Delays, Period, SPAN_US};
use super::holders::{Holders, Place};
use super::patience::{Patience, Signs, TOLERATED_QUEUE_US};
use super::repeats::Seniority;
use crate::StreamId;

/// The queue to keep. A refusal waits that long too, behind the earlier replies of its connection.
const QUEUE_US: u64 = 30_000;
/// Every node gets this many places beyond what its rate needs, so that their shares even out.
const SPARE_PLACES: u64 = 3;
/// So few commands are never to blame.
const LEAST_PLACES: u64 = 16;
/// A queue that never drained would come to pass for the distance. So for this long in each span,
/// all nodes leave a quarter of their places empty, as BBR does. The date says when.
const DRAINS_FOR_MS: u64 = 200;
const ENDS_AFTER_TICKS: u64 = 1_000_000 / TICK_US;
/// A shard is cut off once no command has completed for this long, and this many have failed.
const CUT_OFF_AFTER: (u64, u64) = (4_000_000, 500);
/// With fewer commands a second before that, their repeats are too few to matter.
const BUSY_FROM: u64 = 200;

pub struct Window {
    pub holders: Holders,
    pub delays: Delays,
    /// Delays of up to this are no queue.
    slack_us: u64,
    /// In the last period it was neither silent nor had a queue.
    pub is_calm: bool,
    /// The commands that have failed since the last period in which one completed.
    pub failures: u64,
    /// When a command last failed after a long wait.
    pub timed_out_at_us: u64,
    completed_at_us: u64,
    bulk_places: u64,
    state: State,
}

enum State {
    Open(Patience),
    Limited(Limit),
}

struct Limit {
    places: u64,
    /// For how many periods in a row there has been no queue.
    dry_periods: u32,
    /// Its repeats must not come so fast that others queue behind them.
    follows_cut: bool,
    is_draining: bool,
    ticks_since_refusal: u64,
    seniority: Seniority,
}

impl Limit {
    fn new(places: u64) -> Limit {
        let seniority = Seniority::new();
        Limit {
            places,
            dry_periods: 0,
            follows_cut: false,
            is_draining: false,
            ticks_since_refusal: 0,
            seniority,
        }
    }
}

impl Window {
    pub fn new(slack_us: u64) -> Window {
        let (holders, delays, patience) = Default::default();
        let state = State::Open(patience);
        Window {
            holders,
            delays,
            slack_us,
            is_calm: true,
            failures: 0,
            timed_out_at_us: 0,
            completed_at_us: 0,
            bulk_places: LEAST_BULK_PLACES,
            state,
        }
    }

    pub fn begin(&mut self, place: Place) -> Crowd {
        self.holders.add(place);
        let (commands, bytes) = self.holders.against(place.stream);
        let bulk_places = match &self.state {
            State::Open(_) => self.bulk_places,
            State::Limited(limit) => limit.places / 2,
        };
        Crowd { commands, bytes, bulk_places: bulk_places as usize }
    }

    pub fn is_limited(&self) -> bool {
        matches!(self.state, State::Limited(_))
    }

    /// Whether a command must be refused that was first refused so long ago.
    pub fn refuses(&mut self, stream: StreamId, age_us: u64) -> bool {
        let State::Limited(limit) = &mut self.state else { return false };
        let mut places = limit.places - if limit.is_draining { limit.places / 4 } else { 0 };
        if limit.seniority.has_turn(age_us) {
            places += places / 2;
        }
        let is_refused = !self.holders.has_place(stream, places.max(LEAST_PLACES));
        if is_refused {
            limit.ticks_since_refusal = 0;
        }
        is_refused
    }

    pub fn note_admitted(&mut self, age_us: u64) {
        if let State::Limited(limit) = &mut self.state {
            limit.seniority.note_admitted(age_us);
        }
    }

    pub fn tick(&mut self, now: Now, signs: &mut Signs) {
        let Window { holders, delays, slack_us, is_calm, failures, completed_at_us, state, .. } =
            self;
        let period = delays.end_period(now.mono_us, holders.total());
        if let Some(period @ Period { completed, under_way, queue_us, .. }) = period {
            self.bulk_places = bulk_places_after(self.bulk_places, &period, *slack_us);
            *is_calm =
                under_way == 0 || completed > 0 && queue_us <= TOLERATED_QUEUE_US + *slack_us;
        }
        let measured = period.filter(|period| period.completed > 0);
        if measured.is_some() && matches!(state, State::Limited(_)) {
            delays.notice_longer_route(*slack_us + 2 * QUEUE_US);
        }
        let fitting_places =
            || delays.completed_in(delays.unqueued_us() + *slack_us + QUEUE_US) + SPARE_PLACES;
        if measured.is_some() {
            (*failures, *completed_at_us) = (0, now.mono_us);
        }
        let is_cut_off = now.mono_us >= *completed_at_us + CUT_OFF_AFTER.0
            && *failures >= CUT_OFF_AFTER.1
            && delays.completed_in(1_000_000) >= BUSY_FROM;
        match state {
            // Its next leader may be further away.
            _ if is_cut_off => {
                *state = State::Limited(Limit {
                    follows_cut: true,
                    ..Limit::new(fitting_places() * 3 / 2)
                })
            }
            State::Open(patience) => {
                // Transactions complete in bursts, between which nothing has paused.
                if let Some(period) = period.filter(|_| *slack_us == 0) {
                    patience.watch_for_pause(now.mono_us, &period, signs);
                }
                if holders.hogs_part().is_some() || holders.are_mostly_bulk_loads() {
                    patience.excuse_standing();
                }
                // The gateway bounds the queue of bulk loads, however it grows until then.
                if measured.is_some()
                    && !holders.are_mostly_bulk_loads()
                    && patience.runs_out(now.mono_us, delays, *slack_us, signs)
                {
                    *state = State::Limited(Limit::new(fitting_places()));
                }
            }
            State::Limited(limit) if limit.ticks_since_refusal >= ENDS_AFTER_TICKS => {
                *state = State::Open(Patience::default());
            }
            State::Limited(limit) => {
                // The nearest node would take for good what the others leave in that drain.
                if let Some(Period { queue_us, .. }) = measured
                    && !delays.is_measuring_route()
                {
                    // With no queue, the cluster could have taken more.
                    let is_dry = queue_us < *slack_us + QUEUE_US / 2;
                    limit.dry_periods = if is_dry { limit.dry_periods + 1 } else { 0 };
                    let has_recovered = limit.dry_periods > 2
                        && limit.ticks_since_refusal <= 1
                        && !limit.follows_cut;
                    let step = limit.places / if has_recovered { 2 } else { 8 };
                    let widened = if is_dry { limit.places + step } else { 0 };
                    limit.places = fitting_places().max(widened).max(LEAST_PLACES);
                }
                limit.is_draining =
                    now.wall_ms % (SPAN_US / 1000) < DRAINS_FOR_MS || delays.is_measuring_route();
                limit.ticks_since_refusal += 1;
                limit.seniority.tick(delays.completed_in(TICK_US));
            }
        }
    }
}
