//! The marks that calls with [missing code](onetrip_commands::missing_code) have left in their
//! tokens, and when this node heard of each.
//!
//! A node hears of a mark only after its refusal, so a send that arrives later still is not one
//! that was under way with the refused send. That needs no clock but this node's monotonic one. A
//! mark that is missed or forgotten costs the next send a `TRYAGAIN`, which names it.

use std::collections::HashMap;
use std::time::Duration;

use onetrip_commands::{Once, Op};
use onetrip_driver::Uptime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A refusal is held back for this long. It covers the mark's way to the other nodes, the
/// [`LONGER_WAY`], and what a node does not know of the next send's arrival.
pub const HOLD: Duration = Duration::from_secs(1);
/// An earlier send may have taken so much longer to reach its node than the mark.
const LONGER_WAY: Duration = Duration::from_millis(300);
/// A node remembers at least so many of the latest tokens, and at most twice as many.
const REMEMBERED_TOKENS: usize = 1 << 15;

/// What a refusal has left in a token.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RefusalMark {
    /// See [`name_of_token`].
    pub(crate) token: u64,
    pub(crate) mark: u64,
}

/// The same token is another for a call whose first key differs.
pub fn name_of_token(call: &Op, once: &Once) -> u64 {
    xxh3_64_with_seed(&once.token, call.keys().next().map_or(0, |key| xxh3_64(key)))
}

/// The last mark of each token that one node has heard of.
#[derive(Default)]
pub struct RefusalMarks(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    newer: HashMap<u64, Heard>,
    older: HashMap<u64, Heard>,
}

#[derive(Clone, Copy)]
struct Heard {
    mark: u64,
    at: Uptime,
}

impl Generations {
    fn get(&self, token: u64) -> Option<Heard> {
        self.newer.get(&token).or_else(|| self.older.get(&token)).copied()
    }
}

impl RefusalMarks {
    /// Notes the mark, unless it is known already.
    pub fn hear(&self, RefusalMark { token, mark }: RefusalMark) {
        let known = &mut *self.0.lock();
        if known.get(token).is_some_and(|heard| heard.mark == mark) {
            return;
        }
        if known.newer.len() == REMEMBERED_TOKENS {
            known.older = std::mem::take(&mut known.newer);
        }
        known.newer.insert(token, Heard { mark, at: Uptime::now() });
    }

    /// The token's last mark, unless a send that arrived after `arrived` may be older than that.
    pub(crate) fn heard_before(&self, token: u64, arrived: Uptime) -> Option<u64> {
        let heard = self.0.lock().get(token)?;
        (heard.at + LONGER_WAY < arrived).then_some(heard.mark)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_counts_only_for_sends_that_arrive_after_it_was_first_heard() {
        let (marks, before) = (RefusalMarks::default(), Uptime::now());
        marks.hear(RefusalMark { token: 1, mark: 7 });
        let after = Uptime::now() + LONGER_WAY + Duration::from_nanos(1);
        marks.hear(RefusalMark { token: 1, mark: 7 });
        assert_eq!(marks.heard_before(1, before + LONGER_WAY), None);
        assert_eq!([1, 2].map(|token| marks.heard_before(token, after)), [Some(7), None]);
    }

    #[test]
    fn only_the_latest_tokens_are_remembered() {
        let (marks, last) = (RefusalMarks::default(), 2 * REMEMBERED_TOKENS as u64);
        (0..=last).for_each(|token| marks.hear(RefusalMark { token, mark: 7 }));
        let heard = |token| marks.heard_before(token, Uptime::now() + HOLD);
        assert_eq!([0, last / 2, last].map(heard), [None, Some(7), Some(7)]);
    }
}
