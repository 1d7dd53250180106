//! Takes the home away from tags that have no keys left, so that deleted keys leave nothing behind.
//!
//! It waits a while first: a player who deletes a key and writes it again should keep the fast path. The
//! queue is the leader's alone, so a change of leader leaves a few seconds' worth of one-byte cells.

use std::collections::VecDeque;

use foldhash::HashSet;
use onetrip_commands::{Cells, Key, tag_cell};

use super::Leader;
use crate::ids::Region;
use crate::replica::{Context, Core, Task, Warm, WarmWork};

const MAX_QUEUED: usize = 1 << 16;
const CHECKS_PER_TICK: usize = 128;

#[derive(Default)]
pub struct Vacancies {
    /// Tags that have lost a key, oldest first, each with the time of its check.
    queue: VecDeque<(u64, Box<[u8]>)>,
    queued: HashSet<Box<[u8]>>,
    /// Those that were not in memory, and are being fetched for the next tick.
    warming: Vec<Box<[u8]>>,
}

impl Vacancies {
    pub fn suspect(&mut self, keys: &[Key], check_at_us: u64) {
        for tag in keys.iter().map(Key::tag) {
            if self.queue.len() < MAX_QUEUED && !self.queued.contains(tag) {
                self.queued.insert(tag.into());
                self.queue.push_back((check_at_us, tag.into()));
            }
        }
    }
}

/// The tag's home, if it has that and nothing else.
pub fn vacant_home(tag: &[u8], cells: &dyn Cells) -> Option<Region> {
    let home_cell = tag_cell(tag);
    let mut home = None;
    cells.scan(&home_cell, &[&home_cell[..], &[u8::MAX]].concat(), &mut |cell, value| {
        home = value.first().copied().filter(|_| cell == home_cell);
        home.is_some()
    });
    home
}

impl Leader {
    pub(super) fn clear_vacant_homes(&mut self, core: &mut Core, cx: &mut Context) {
        let vacancies = &mut self.vacancies;
        let mut checks: Vec<_> = vacancies.warming.drain(..).map(|tag| (tag, true)).collect();
        let due = std::iter::from_fn(|| vacancies.queue.pop_front_if(|(at_us, _)| *at_us <= cx.now.mono_us));
        checks.extend(due.take(CHECKS_PER_TICK).map(|(_, tag)| (tag, false)));
        for (tag, may_read_disk) in checks {
            self.vacancies.queued.remove(&tag);
            cx.store.allow_disk_reads(may_read_disk);
            let home = vacant_home(&tag, &self.tail.over(cx.store));
            if cx.store.take_missed() {
                cx.out.tasks.push(Task::Warm(Warm { token: 0, work: WarmWork::Tag(tag.clone()) }));
                self.vacancies.warming.push(tag);
            } else if home.is_some() {
                let removal = self.homes.relocate(&tag, home, None, self.tail.open_index(core));
                self.tail.log_effects(core, vec![removal]);
                self.tail.close_by(core, cx.now, core.settings.batch_delay_us);
            }
        }
    }
}
