//! What a node knows of where a shard's log was at which time.
//!
//! A read of several shards must show one instant, or it could show half a transaction. Take the
//! earliest time at which any of those shards' latest marks was asked for. Each shard is read with
//! all the writes that were complete by then. If each key's last change was also committed by then,
//! every value is the one of that instant. This compares readings of one monotonic clock only, so
//! it holds even if that clock stops.

use std::collections::VecDeque;

use onetrip_driver::Uptime;
use onetrip_protocol::ids::Index;

/// A few seconds' worth.
pub const KEPT_MARKS: usize = 64;

#[derive(Clone, Copy)]
pub struct Mark {
    /// Every write that was complete by this time is at `index` or before it.
    pub asked: Uptime,
    pub index: Index,
    /// `index` was committed before this time.
    pub answered: Uptime,
}

/// One shard's latest marks, oldest first.
#[derive(Default)]
pub struct Freshness(VecDeque<Mark>);

impl Freshness {
    pub fn note(&mut self, mark: Mark) {
        if self.latest().is_some_and(|latest| latest.asked >= mark.asked) {
            return;
        }
        if self.0.len() == KEPT_MARKS {
            self.0.pop_front();
        }
        self.0.push_back(mark);
    }

    pub fn latest(&self) -> Option<Mark> {
        self.0.back().copied()
    }

    /// An index that was committed before `instant`.
    pub fn committed_before(&self, instant: Uptime) -> Option<Index> {
        self.0.iter().rfind(|mark| mark.answered < instant).map(|mark| mark.index)
    }
}

#[test]
fn only_a_mark_that_was_answered_earlier_shows_what_was_committed() {
    let start = Uptime::now();
    let at = |ms| start + std::time::Duration::from_millis(ms);
    let mut freshness = Freshness::default();
    for (asked_ms, index, answered_ms) in [(0, 5, 300), (100, 7, 400), (50, 6, 450)] {
        freshness.note(Mark { asked: at(asked_ms), index, answered: at(answered_ms) });
    }
    assert_eq!(freshness.latest().unwrap().index, 7);
    let committed = [300, 301, 400, 999].map(|ms| freshness.committed_before(at(ms)));
    assert_eq!(committed, [None, Some(5), Some(5), Some(7)]);
}
