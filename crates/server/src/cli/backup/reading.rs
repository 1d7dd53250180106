//! Reads a backup's cells from many nodes at once.
//!
//! Every replica keeps the same cells, so each part of a shard may come from any of them. Those in
//! the region of `--at` are used while they answer, which spares the links between regions.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use onetrip_protocol::ids::{NodeId, ShardId};
use parking_lot::{Condvar, Mutex};
use xxhash_rust::xxh3::xxh3_64;

use crate::backup::folder::{Part, Unfinished, Unread};
use crate::backup::{Request, Source, Sources};
use crate::cli::choosing::{KEEP_TRYING, for_up_to, keep_trying};
use crate::cli::connection::{Rejection, Target};
use crate::cli::direct::Direct;
use crate::cli::progress::bytes_bar;
use crate::cli::threads::{repeat_on, with_chore};
use crate::shards::{Page, READS_A_NODE, ReadPage};

/// A part ends with the page that takes it past either of these.
const PART_BYTES: u64 = 8 << 20;
const PART_TIME: Duration = Duration::from_secs(1);
/// A node that has failed a read gets no other for this long.
const AVOID_FOR: Duration = Duration::from_secs(3);

/// The cells as of the backup's moment can no longer be had, so only a new backup can succeed.
#[derive(Debug)]
pub struct MomentLost(String);

impl fmt::Display for MomentLost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for MomentLost {}

/// Where the parts go.
pub trait Sink: Sync {
    /// What a part is to hold of a frame that a node has sent.
    fn form_of(&self, frame: Bytes) -> Result<Bytes> {
        Ok(frame)
    }

    /// One shard's parts come in order, and one at a time.
    fn store(&self, shard: ShardId, number: usize, part: Part, frames: Vec<u8>) -> Result<()>;

    /// Is told now and then how far the backup has got.
    fn checkpoint(&self, _: &Unfinished) {}
}

/// Reads and stores what `backup` lacks, and brings it up to date, even if that fails.
pub fn read(target: &Target, backup: &mut Unfinished, sink: &dyn Sink) -> Result<()> {
    let (id, parts) = (backup.backup, backup.manifest.parts.iter().flatten());
    let done = parts.map(|part| part.cell_bytes).sum();
    let bar = bytes_bar(done, backup.expected_bytes(done), "backing up");
    let renew = || target.ask(|node| node.backup::<Sources>(&Request::Renew { backup: id }));
    let sources = keep_trying(for_up_to(KEEP_TRYING), renew)?;
    let near_nodes = sources.nodes.iter().filter(|source| source.is_near).count();
    let (schedule, changed) = (Mutex::new(Schedule::new(backup, sources)), Condvar::new());
    let direct = Direct::new(target);

    let step = || {
        let mut locked = schedule.lock();
        let Some(task) = locked.next_task()? else {
            let goes_on = locked.backup.unread.iter().any(Option::is_some);
            if goes_on {
                changed.wait_for(&mut locked, Duration::from_millis(200));
            }
            return Ok(goes_on);
        };
        drop(locked);
        let read = task.read(target, &direct, id, sink);
        schedule.lock().end_read(&task, read.as_ref().err());
        changed.notify_one();
        let Ok((part, frames, unread)) = read else { return Ok(true) };
        sink.store(task.shard, task.number, part, frames)?;
        schedule.lock().add_part(task.shard, part, unread);
        changed.notify_all();
        bar.inc(part.cell_bytes);
        bar.set_length(schedule.lock().backup.expected_bytes(bar.position()));
        Ok(true)
    };
    let refresh = || match renew() {
        Ok(sources) => schedule.lock().sources = sources,
        Err(error) if error.is::<Rejection>() => schedule.lock().rejection = Some(error),
        Err(_) => {}
    };
    let checkpoint = || {
        let so_far = schedule.lock().backup.clone();
        sink.checkpoint(&so_far);
    };
    // Half of the threads may be storing a part, while the others keep the nodes busy.
    let work = || repeat_on(2 * READS_A_NODE * near_nodes.max(1), step);
    let outcome = with_chore(refresh, || with_chore(checkpoint, work));
    bar.finish_and_clear();
    outcome
}

/// One part to read.
struct Task {
    node: NodeId,
    address: Option<String>,
    shard: ShardId,
    number: usize,
    from: Bytes,
}

impl Task {
    /// Also returns the part's frames, and what follows it.
    fn read(
        &self,
        target: &Target,
        direct: &Direct,
        backup: u64,
        sink: &dyn Sink,
    ) -> Result<(Part, Vec<u8>, Option<Unread>)> {
        let (began, mut from) = (Instant::now(), self.from.clone());
        let (mut frames, mut cell_bytes) = (Vec::new(), 0);
        loop {
            let page = ReadPage { backup, shard: self.shard, from };
            let request = Request::Read { from: self.node, page };
            let page: Page = match direct.ask(self.address.as_deref(), &request) {
                Some(page) => page,
                None => target.ask(|node| node.backup(&request))?,
            };
            ensure!(xxh3_64(&page.frame) == page.checksum, "a page was damaged on its way");
            frames.push(sink.form_of(page.frame)?);
            cell_bytes += page.cell_bytes;
            match page.next {
                Some(next) if cell_bytes < PART_BYTES && began.elapsed() < PART_TIME => from = next,
                next => {
                    let frames = frames.concat();
                    let unread = next.map(|from| Unread { from, disk_bytes: page.disk_bytes_left });
                    return Ok((Part::of(&frames, cell_bytes), frames, unread));
                }
            }
        }
    }
}

/// Decides which part is read next, and from which node.
struct Schedule<'a> {
    backup: &'a mut Unfinished,
    sources: Sources,
    /// By shard: a part of it is being read or stored.
    is_busy: Vec<bool>,
    reads: BTreeMap<NodeId, usize>,
    failed_at: BTreeMap<NodeId, Instant>,
    last_part_at: Instant,
    last_failure: String,
    /// Such as that the password has been revoked.
    rejection: Option<anyhow::Error>,
}

impl Schedule<'_> {
    fn new(backup: &mut Unfinished, sources: Sources) -> Schedule<'_> {
        Schedule {
            is_busy: vec![false; backup.unread.len()],
            backup,
            sources,
            reads: BTreeMap::new(),
            failed_at: BTreeMap::new(),
            last_part_at: Instant::now(),
            last_failure: "no node that keeps the rest of it answers".into(),
            rejection: None,
        }
    }

    /// `None` if nothing can be read just now.
    fn next_task(&mut self) -> Result<Option<Task>> {
        self.rejection.take().map_or(Ok(()), Err)?;
        let is_usable = |source: &Source| {
            self.failed_at.get(&source.node).is_none_or(|at| at.elapsed() > AVOID_FOR)
        };
        let reads = |source: &Source| self.reads.get(&source.node).copied().unwrap_or(0);
        let cost = |source: &Source| (!is_usable(source), !source.is_near, reads(source));
        let mut best: Vec<Option<&Source>> = vec![None; self.is_busy.len()];
        for source in &self.sources.nodes {
            for &shard in &source.shards {
                let best = &mut best[usize::from(shard)];
                *best = best.filter(|best| cost(best) <= cost(source)).or(Some(source));
            }
        }

        let mut choices = Vec::new();
        for (shard, unread) in self.backup.unread.iter().enumerate() {
            let Some(Unread { from, .. }) = unread.as_ref().filter(|_| !self.is_busy[shard]) else {
                continue;
            };
            match best[shard] {
                Some(source) if is_usable(source) && reads(source) < READS_A_NODE => {
                    choices.push((self.backup.manifest.parts[shard].len(), shard, source, from));
                }
                None if self.sources.is_complete => {
                    let why =
                        format!("no node keeps shard {shard} as of the backup's moment any more");
                    return Err(anyhow!(MomentLost(why)));
                }
                _ => {}
            }
        }
        let busy = self.is_busy.iter().filter(|&&is_busy| is_busy).count();
        let is_storing = busy > self.reads.values().sum();
        if self.last_part_at.elapsed() > KEEP_TRYING && !is_storing {
            return Err(anyhow!(MomentLost(self.last_failure.clone())));
        }
        // The shards advance together, so that the last few are not read one part at a time.
        let choice = choices.into_iter().min_by_key(|choice| choice.0);
        let Some((number, shard, source, from)) = choice else { return Ok(None) };
        let (node, address) = (source.node, source.address.clone());
        self.is_busy[shard] = true;
        *self.reads.entry(node).or_default() += 1;
        Ok(Some(Task { node, address, shard: shard as ShardId, number, from: from.clone() }))
    }

    fn end_read(&mut self, task: &Task, failure: Option<&anyhow::Error>) {
        *self.reads.get_mut(&task.node).expect("the task was counted") -= 1;
        if let Some(failure) = failure {
            self.is_busy[usize::from(task.shard)] = false;
            self.failed_at.insert(task.node, Instant::now());
            self.last_failure = format!("cannot read shard {}: {failure:#}", task.shard);
        }
    }

    fn add_part(&mut self, shard: ShardId, part: Part, unread: Option<Unread>) {
        let shard = usize::from(shard);
        self.backup.manifest.parts[shard].push(part);
        (self.backup.unread[shard], self.is_busy[shard]) = (unread, false);
        self.last_part_at = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::Plan;
    use crate::feed::Place;

    const SHARDS: ShardId = 32;

    fn backup() -> Unfinished {
        let (markers, config) =
            (vec![Place { index: 1, history: 1 }; SHARDS.into()], Default::default());
        let plan = Plan {
            cluster: 1,
            backup: 1,
            markers,
            disk_bytes: vec![100; SHARDS.into()],
            config,
            is_half_restored: false,
        };
        Unfinished::new(plan, 0)
    }

    /// Nodes 0 to 3 are near and 4 to 7 are far, and each has eight neighbouring shards.
    fn sources(nodes: impl IntoIterator<Item = NodeId>, is_complete: bool) -> Sources {
        let source = |node: NodeId| {
            let shards = (0..SHARDS).filter(|shard| shard / 8 == node % 4).collect();
            Source { node, address: None, is_near: node < 4, shards }
        };
        Sources { cluster: 1, nodes: nodes.into_iter().map(source).collect(), is_complete }
    }

    /// How many reads each node is given at once.
    fn reads(sources: Sources) -> Result<Vec<(NodeId, usize)>> {
        let mut backup = backup();
        let mut schedule = Schedule::new(&mut backup, sources);
        while schedule.next_task()?.is_some() {}
        Ok(schedule.reads.into_iter().collect())
    }

    #[test]
    fn all_near_nodes_are_read_at_once_and_a_far_one_only_in_place_of_one() {
        let busy = |nodes: [NodeId; 4]| nodes.map(|node| (node, READS_A_NODE));
        assert_eq!(reads(sources(0..8, true)).unwrap(), busy([0, 1, 2, 3]));
        assert_eq!(reads(sources(1..8, false)).unwrap(), busy([1, 2, 3, 4]));
    }

    #[test]
    fn progress_allows_for_the_compression_on_the_nodes_disks() {
        let mut backup = backup();
        assert_eq!(backup.expected_bytes(0), 3_200);
        backup.unread[..8].fill(None);
        assert_eq!(backup.expected_bytes(2_400), 9_600);
    }

    #[test]
    fn a_moment_is_not_given_up_while_a_silent_node_may_keep_it() {
        assert_eq!(reads(sources(1..4, false)).unwrap().len(), 3);
        assert!(reads(sources(1..4, true)).unwrap_err().is::<MomentLost>());
    }
}
