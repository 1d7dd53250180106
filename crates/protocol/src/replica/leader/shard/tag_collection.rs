//! Takes the home away from tags that have no keys left, so that deleted keys leave nothing behind.
//!
//! It waits a while first: a player who deletes a key and writes it again should keep the fast
//! path. The queue is the leader's alone, so a change of leader leaves a few seconds' worth of
//! one-byte cells.
//!
//! When many keys go at once there is no time to wait. The tags are then checked as fast as they
//! come, and sweeps and flushes pause if even that falls behind.

use std::collections::VecDeque;

use foldhash::HashSet;
use onetrip_commands::{Cells, Key, tag_cell};

use super::homes::Homes;
use super::warming::{Cold, Warming};
use crate::ids::Region;
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core, Task, Warm, WarmWork};

const MAX_QUEUED: usize = 1 << 16;
const CHECKS_PER_TICK: usize = 128;
/// Tags beyond this many are checked without delay.
const HURRY_FROM: usize = MAX_QUEUED / 2;
/// The most that are checked in one hurried step, or are being fetched because of such steps.
const CHECKS_IN_A_HURRY: usize = 1_024;

/// The tags that have lost a key, and may be empty.
#[derive(Default)]
pub struct TagCollector {
    /// Oldest first, each with the time of its check.
    queue: VecDeque<(u64, Box<[u8]>)>,
    /// The tags in `queue`.
    queued: HashSet<Box<[u8]>>,
    /// Those that were not in memory, and are being fetched for the next tick.
    warming: Vec<Box<[u8]>>,
}

impl TagCollector {
    /// Queues the keys' tags to be checked at that time, as far as there is room.
    pub fn suspect(&mut self, keys: &[Key], check_at_us: u64) {
        for tag in keys.iter().map(Key::tag) {
            if self.queue.len() < MAX_QUEUED && !self.queued.contains(tag) {
                self.queued.insert(tag.into());
                self.queue.push_back((check_at_us, tag.into()));
            }
        }
    }

    /// Whether background deletions must wait, to leave room for those of clients.
    pub fn is_behind(&self) -> bool {
        self.queue.len() > MAX_QUEUED / 4 * 3
    }

    /// Checks the tags that are due, and logs the removal of the empty ones' homes. Between ticks,
    /// only those are due that the queue has too many.
    pub fn collect(
        &mut self,
        is_tick: bool,
        core: &mut Core,
        cx: &mut Context,
        tail: &mut Tail,
        homes: &mut Homes,
        warming: &mut Warming,
    ) {
        let mut checks = Vec::new();
        if is_tick {
            checks.extend(self.warming.drain(..).map(|tag| (tag, true)));
            let due = std::iter::from_fn(|| {
                self.queue.pop_front_if(|(at_us, _)| *at_us <= cx.now.mono_us)
            });
            checks.extend(due.take(CHECKS_PER_TICK).map(|(_, tag)| (tag, false)));
        }
        let excess = self.queue.len().saturating_sub(HURRY_FROM);
        let hurried = excess.min(CHECKS_IN_A_HURRY.saturating_sub(self.warming.len()));
        checks.extend(self.queue.drain(..hurried).map(|(_, tag)| (tag, false)));
        for (tag, may_read_disk) in checks {
            self.queued.remove(&tag);
            cx.store.allow_disk_reads(may_read_disk);
            let home = home_of_empty_tag(&tag, &tail.over(cx.store));
            if let Err(Cold(id)) = warming.check(cx) {
                cx.out.tasks.push(Task::Warm(Warm { id, work: WarmWork::Tag(tag.clone()) }));
                self.warming.push(tag);
            } else if home.is_some() {
                let removal = homes.relocate(&tag, home, None, tail.open_index(core));
                tail.log_effects(vec![removal]);
                tail.close_by(core, cx.now, core.settings.batch_delay_us);
            }
        }
    }
}

/// The tag's home, if it has that and nothing else. The search gives up among many deleted cells,
/// which would hold the thread for the sake of one byte.
pub fn home_of_empty_tag(tag: &[u8], cells: &dyn Cells) -> Option<Region> {
    let home_cell = tag_cell(tag);
    let mut home = None;
    cells.scan_resumably(&home_cell, &[&home_cell[..], &[u8::MAX]].concat(), &mut |cell, value| {
        home = value.and_then(<[u8]>::first).copied().filter(|_| cell == home_cell);
        home.is_some()
    });
    home
}
