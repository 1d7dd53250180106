//! For how long a crowd or a shortage has lasted on end.

use std::time::Duration;

use onetrip_driver::Uptime;

use super::Time;

/// How long it is borne, in percent of the timeout. Each waiter holds up its connection's commands
/// for all the other shards.
const LONGEST_PERCENT: u32 = 15;
/// The same if a new or silent leader has caused it. Spare capacity usually ends that by itself.
const LONGEST_EXCUSED_PERCENT: u32 = 90;
/// It is the same one if it is seen again within this time.
const LONGEST_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Spell {
    /// When it was first seen, and last.
    seen: Option<(Uptime, Uptime)>,
    is_excused: bool,
}

impl Spell {
    /// It is seen now. True if it has lasted for too long.
    pub(super) fn note(&mut self, time: Time, is_excused: bool) -> bool {
        let same = self.seen.filter(|&(_, last)| time.now < last + LONGEST_GAP);
        let first = same.map_or(time.now, |(first, _)| first);
        self.seen = Some((first, time.now));
        self.is_excused = is_excused || same.is_some() && self.is_excused;
        let percent = if self.is_excused { LONGEST_EXCUSED_PERCENT } else { LONGEST_PERCENT };
        time.now >= first + time.percent(percent)
    }
}
