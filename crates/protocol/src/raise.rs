//! What is remembered when a time limit is raised.
//!
//! A caller acts on the limit that held when it sent its request. Once that time is up, it takes a
//! write for dead, and its token is gone. A longer limit must not apply to such a send.

use serde::{Deserialize, Serialize};

/// The recent raises of one limit. Its holder chooses the clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Raise {
    /// The shortest that the limit was.
    pub from_ms: u64,
    /// A send from before this time may have gone by it.
    pub until_ms: u64,
}

impl Raise {
    /// Joins this raise, which is made at `now_ms`, with the `earlier` ones. They are forgotten
    /// once all their sends are too old by this one's limit too.
    pub fn after(self, earlier: Option<Raise>, now_ms: u64) -> Raise {
        let earlier = earlier.filter(|it| now_ms < it.until_ms + self.from_ms).unwrap_or(self);
        Raise {
            from_ms: self.from_ms.min(earlier.from_ms),
            until_ms: self.until_ms.max(earlier.until_ms),
        }
    }

    /// The limit for a send of `sent_ms`, where a new send's is `present_ms`.
    pub fn limit_ms(raise: Option<Raise>, sent_ms: u64, present_ms: u64) -> u64 {
        let raise = raise.filter(|it| sent_ms <= it.until_ms);
        raise.map_or(present_ms, |it| it.from_ms.min(present_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::Raise;

    #[test]
    fn no_later_raise_gives_a_send_more_time() {
        let first = Raise { from_ms: 10, until_ms: 100 };
        for second_ms in 100..300 {
            let both = Raise { from_ms: 60, until_ms: second_ms }.after(Some(first), second_ms);
            let end_ms = |sent_ms| sent_ms + Raise::limit_ms(Some(both), sent_ms, 300);
            assert!(end_ms(100) <= second_ms.max(110), "{both:?}");
            assert!(end_ms(second_ms) <= second_ms + 60, "{both:?}");
            assert_eq!(end_ms(second_ms + 1), second_ms + 301);
            assert_eq!(both.from_ms, if second_ms < 160 { 10 } else { 60 });
        }
    }
}
