//! Takes the home away from tags that have no keys left, so that deleted keys leave nothing behind.
//!
//! It waits a while first: a player who deletes a key and writes it again should keep the fast
//! path. Each tag that waits also has a *mark*, which is a cell that is logged with the deletion.
//! A new leader fills its queue from those, and so does one whose queue has overflowed.
//!
//! When many keys go at once there is no time to wait. The tags are then checked in steps between
//! ticks too, and sweeps and flushes pause if even that falls behind.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashSet;
use onetrip_commands::{Cell, Cells, Key, tag_cell};

use super::homes::Homes;
use super::warming::{Cold, Warming};
use crate::ids::{Now, Region};
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core, Task, Warm, WarmId, WarmWork};

const MAX_QUEUED: usize = 1 << 16;
/// All of a thread's shards tick together, so each does little.
const CHECKS_PER_TICK: usize = 8;
const CHECKS_PER_STEP: usize = 64;
/// Tags beyond this many are checked without delay.
const HURRY_FROM: usize = MAX_QUEUED / 2;
/// No step is taken while this many are being fetched.
const MOST_WARMING: usize = 64;
/// A mark's name is the first of these and the tag, and sorts before the second.
const MARKS: (&[u8], &[u8]) = (b"\0emptied:", b"\0emptied;");
const MARKS_PER_TICK: usize = 1_024;
/// Each takes about half a millisecond.
const RESUMED_PER_TICK: usize = 2;

/// The tags that have lost a key, and may be empty.
pub struct TagCollector {
    /// Oldest first, each with the time of its check.
    queue: VecDeque<(u64, Box<[u8]>)>,
    /// The tags in `queue`, `warming`, `warmed` and `paused`. Invariant: each has a mark.
    queued: HashSet<Box<[u8]>>,
    /// Those that were not in memory, and are being fetched.
    warming: Vec<(WarmId, TagSearch)>,
    /// Those that have been, for the next step. A tick has no bound on its time, and takes none.
    warmed: Vec<TagSearch>,
    /// Those that have more deleted cells than one step passes.
    paused: VecDeque<TagSearch>,
    /// The marks from here on may be of tags that are not queued.
    unread_from: Option<Cell>,
    /// Those marks were not in memory, and are being fetched for the next tick.
    are_marks_warming: bool,
    /// What followed the tag in the name of the last cell that a search found. Players' keys are
    /// named alike, so the cache can often show that a tag is in use, and spare the search.
    usual_name: Cell,
}

impl TagCollector {
    /// That of a new leader, which has yet to read its predecessors' marks.
    pub fn inherit() -> TagCollector {
        TagCollector {
            queue: VecDeque::new(),
            queued: HashSet::default(),
            warming: Vec::new(),
            warmed: Vec::new(),
            paused: VecDeque::new(),
            unread_from: Some(MARKS.0.to_vec()),
            are_marks_warming: false,
            usual_name: vec![0],
        }
    }

    /// Marks the keys' tags, and has them checked at that time, or later if there is no room.
    pub fn suspect(&mut self, keys: &[Key], check_at_us: u64, tail: &mut Tail) {
        for tag in keys.iter().map(Key::tag) {
            if self.queued.contains(tag) {
                continue;
            }
            tail.log_effects(vec![(mark(tag), Some(Bytes::new()))]);
            if self.queue.len() < MAX_QUEUED {
                self.enqueue(tag, check_at_us);
            } else {
                self.unread_from = Some(MARKS.0.to_vec());
            }
        }
    }

    fn enqueue(&mut self, tag: &[u8], check_at_us: u64) {
        if self.queued.insert(tag.into()) {
            self.queue.push_back((check_at_us, tag.into()));
        }
    }

    /// Queues the tags of the next few marks that may not have been seen.
    fn read_marks(&mut self, core: &Core, cx: &mut Context, tail: &Tail, warming: &mut Warming) {
        let Some(from) = self.unread_from.as_ref().filter(|_| !self.is_behind()) else { return };
        cx.store.allow_disk_reads(std::mem::take(&mut self.are_marks_warming));
        let (marks, next) = marks_from(from, &tail.over(cx.store));
        if let Err(Cold(id)) = warming.check(cx) {
            cx.out.tasks.push(Task::Warm(Warm { id, work: WarmWork::Marks(from.clone()) }));
            self.are_marks_warming = true;
            return;
        }
        self.unread_from = next;
        for mark in marks {
            self.enqueue(&mark[MARKS.0.len()..], cx.now.mono_us + core.settings.hold_timeout_us);
        }
    }

    /// Whether background deletions must wait, to leave room for those of clients.
    pub fn is_behind(&self) -> bool {
        self.queue.len() > MAX_QUEUED / 4 * 3
    }

    /// A dry run has ended, which may be one of ours.
    pub fn handle_warmed(&mut self, id: WarmId) {
        self.warmed.extend(self.warming.extract_if(.., |it| it.0 == id).map(|it| it.1));
    }

    /// Whether a step would have something to do.
    pub fn has_work(&self, now: Now) -> bool {
        !self.warmed.is_empty() || self.has_due(now)
    }

    /// Whether the next tag's time has come, or the queue has too many to wait for that.
    fn has_due(&self, now: Now) -> bool {
        self.warming.len() + self.warmed.len() < MOST_WARMING
            && (self.queue.len() > HURRY_FROM
                || self.queue.front().is_some_and(|(at_us, _)| *at_us <= now.mono_us))
    }

    /// Checks some of the tags that are due, and logs the removal of the empty ones' homes.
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
            self.read_marks(core, cx, tail, warming);
            let resumed = self.paused.drain(..self.paused.len().min(RESUMED_PER_TICK));
            checks.extend(resumed.map(|search| (search, false)));
        } else {
            let warmed = self.warmed.drain(..self.warmed.len().min(CHECKS_PER_STEP));
            checks.extend(warmed.map(|search| (search, true)));
        }
        for _ in 0..if is_tick { CHECKS_PER_TICK } else { CHECKS_PER_STEP - checks.len() } {
            let is_due = self.has_due(cx.now);
            let Some((_, tag)) = self.queue.pop_front_if(|_| is_due) else { break };
            checks.push((TagSearch::new(tag), false));
        }
        for (search, may_read_disk) in checks {
            cx.store.allow_disk_reads(may_read_disk);
            let usual_cell = [&tag_cell(&search.tag)[..], &self.usual_name].concat();
            let finding = match tail.in_memory(&usual_cell).flatten() {
                Some(_) => Finding::Done(None),
                None => search.run(&tail.over(cx.store)),
            };
            if let Err(Cold(id)) = warming.check(cx) {
                cx.out.tasks.push(Task::Warm(Warm { id, work: WarmWork::Tag(search.clone()) }));
                self.warming.push((id, search));
                continue;
            }
            let tag = search.tag;
            let home = match finding {
                Finding::Done(home) => home,
                Finding::InUse(name) => {
                    self.usual_name = name;
                    None
                }
                Finding::Paused(cell) => {
                    self.paused.push_back(TagSearch { tag, reached: Some(cell) });
                    continue;
                }
            };
            self.queued.remove(&tag);
            let removal = home.map(|_| homes.relocate(&tag, home, None, tail.open_index(core)));
            tail.log_effects(removal.into_iter().chain([(mark(&tag), None)]).collect());
            tail.close_by(core, cx.now, core.settings.batch_delay_us);
        }
    }
}

fn mark(tag: &[u8]) -> Cell {
    [MARKS.0, tag].concat()
}

/// One tick's marks, and where to go on unless they were the last.
pub fn marks_from(from: &[u8], cells: &dyn Cells) -> (Vec<Cell>, Option<Cell>) {
    let (mut marks, mut next) = (Vec::new(), None);
    cells.scan_resumably(from, MARKS.1, &mut |cell, value| {
        if value.is_some() && marks.len() < MARKS_PER_TICK {
            marks.push(cell.to_vec());
        } else {
            next = Some(cell.to_vec());
        }
        next.is_none()
    });
    (marks, next)
}

/// A look through a tag for anything but its home.
#[derive(Clone, Debug)]
pub struct TagSearch {
    tag: Box<[u8]>,
    /// Where it has paused. A key that is written before there meanwhile is missed, and only loses
    /// the fast path until its tag has a home again.
    reached: Option<Cell>,
}

/// What one step of a [`TagSearch`] comes to.
pub enum Finding {
    /// It met many deleted cells, which must not hold the thread. It is to go on from here.
    Paused(Cell),
    /// The tag has a cell besides its home. This follows the tag in that cell's name.
    InUse(Cell),
    /// The tag's home, if it has that and nothing else.
    Done(Option<Region>),
}

impl TagSearch {
    fn new(tag: Box<[u8]>) -> TagSearch {
        TagSearch { tag, reached: None }
    }

    /// Takes the next step.
    pub fn run(&self, cells: &dyn Cells) -> Finding {
        let home_cell = tag_cell(&self.tag);
        let until = [&home_cell[..], &[u8::MAX]].concat();
        let mut home = self.reached.as_ref().and_then(|_| cells.get(&home_cell)?.first().copied());
        let mut stopped = None;
        let from = self.reached.as_ref().unwrap_or(&home_cell);
        cells.scan_resumably(from, &until, &mut |cell, value| {
            match value {
                Some(value) if cell == home_cell => home = value.first().copied(),
                Some(_) => stopped = Some(Finding::InUse(cell[home_cell.len()..].to_vec())),
                None => stopped = home.map(|_| Finding::Paused(cell.to_vec())),
            }
            stopped.is_none() && home.is_some()
        });
        stopped.unwrap_or(Finding::Done(home))
    }
}

#[test]
fn only_empty_tags_lose_their_homes_though_all_had_keys_of_the_same_names() {
    use crate::replica::leader::testing::{Leading, at, id, request};
    let mut shard = Leading::serving();
    let writes = ["a", "b", "c"].map(|tag| format!("MSET {{{tag}}}bag 1 {{{tag}}}gold 1"));
    let deletions = ["DEL {a}gold", "DEL {b}gold", "DEL {c}bag {c}gold"].map(String::from);
    for (seq, line) in (1..).zip(writes.iter().chain(&deletions)) {
        shard.write(request(id(1, seq), line));
    }
    let Leading { mut host, mut leader } = shard;
    host.now = at(host.core.settings.hold_timeout_us);
    host.step(|core, cx| leader.shard.collect_empty_tags(core, cx, true));
    let has_home = |tag: &[u8; 1]| leader.shard.tail.over(&host.disk).get(&tag_cell(tag)).is_some();
    assert_eq!([b"a", b"b", b"c"].map(has_home), [true, true, false]);
}
