//! `backup --follow`: adds a [restore point](crate::backup::points) to a folder every few seconds.
//!
//! One thread has the cuts marked on time, however far behind the reading of their entries is.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::attempts::{HalfRestored, Purpose, begin, release};
use crate::backup::Request;
use crate::backup::changes::ChangesPage;
use crate::backup::file::Summary;
use crate::backup::folder::{Folder, Part};
use crate::backup::points::{Frames, Point, Points, VERSION};
use crate::cli::choosing::{as_passing, keep_trying};
use crate::cli::connection::Target;
use crate::cli::direct::Direct;
use crate::cli::threads::repeat_on;
use crate::feed::Place;

/// Each cut pauses the leaders' replies for a round trip, so they are as rare as they may be. This
/// leaves time for a second try within the 10 s that are promised.
const CUT_EVERY: Duration = Duration::from_millis(7_500);
/// After it is told to stop, it waits no longer than this for a cluster that does not answer.
const LAST_POINT_WITHIN: Duration = Duration::from_secs(5);
const PART_BYTES: usize = 8 << 20;
const READERS: usize = 32;

/// Goes on from the folder's last point until `is_to_stop`, and then adds one more. Returns the
/// last that is stored.
pub fn follow(
    target: &Target,
    (folder, base): (&Folder, &Summary),
    is_to_stop: impl Fn() -> bool + Sync,
    on_stored: impl Fn(&Summary),
) -> Result<Summary> {
    let points = Points::after(folder, base);
    let (has_failed, stopped_at) = (AtomicBool::new(false), std::sync::OnceLock::new());
    let may_go_on = || {
        let is_late = || stopped_at.get_or_init(Instant::now).elapsed() > LAST_POINT_WITHIN;
        !(has_failed.load(Relaxed) || is_to_stop() && is_late())
    };
    let found = keep_trying(may_go_on, || points.last_number())?;
    let mut last = match found {
        0 => Point { version: VERSION, number: 0, summary: base.clone(), parts: Vec::new() },
        number => points.load(number)?.0,
    };
    let reader = Reader { target, direct: Direct::new(target), may_go_on: &may_go_on };
    let (marked, cuts) = mpsc::channel();
    let is_ending = || is_to_stop() || has_failed.load(Relaxed);
    let rest_until = |at: Instant| {
        while Instant::now() < at && !is_ending() {
            thread::sleep(Duration::from_millis(50));
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let marked = marked;
            loop {
                let (is_last, began) = (is_ending(), Instant::now());
                let cut = keep_trying(may_go_on, || {
                    mark(target).map_err(|error| {
                        // A restore may take long, and each cut pauses the leaders all the same.
                        if error.is::<HalfRestored>() {
                            rest_until(Instant::now() + CUT_EVERY.min(began.elapsed() / 2));
                        }
                        as_passing(error)
                    })
                });
                if marked.send(cut).is_err() || is_last {
                    return;
                }
                rest_until(began + CUT_EVERY);
            }
        });
        let stored = cuts.into_iter().try_for_each(|cut| {
            last = reader.store(&points, &last, cut?)?;
            on_stored(&last.summary);
            if last.number == found + 1 {
                // If this fails, the folder has files that it does not need, and that is all.
                _ = points.delete_other_parts(&last);
            }
            anyhow::Ok(())
        });
        stored.inspect_err(|_| has_failed.store(true, Relaxed))
    })
    .with_context(|| {
        format!("{folder} ends at {}", crate::cli::times::show(last.summary.taken_ms))
    })?;
    Ok(last.summary)
}

fn mark(target: &Target) -> Result<Summary> {
    let cut = begin(target, Purpose::RestorePoint)?;
    release(target, cut.backup);
    Ok(cut.manifest.summary)
}

struct Reader<'a> {
    target: &'a Target,
    direct: Direct<'a>,
    may_go_on: &'a (dyn Fn() -> bool + Sync),
}

/// The frames of one point, on their way into parts.
#[derive(Default)]
struct Packing {
    frames: Frames,
    bytes: usize,
    parts: Vec<Part>,
}

impl Packing {
    /// Gives the next part its place in the order, if it has at least this much.
    fn close(&mut self, least_bytes: usize) -> Option<(Part, Vec<u8>)> {
        (self.bytes >= least_bytes).then(|| {
            let stored = Vec::from(codec::encode(&std::mem::take(&mut self.frames)));
            self.bytes = 0;
            (*self.parts.push_mut(Part::of(&stored, 0)), stored)
        })
    }
}

impl Reader<'_> {
    fn store(&self, points: &Points, last: &Point, summary: Summary) -> Result<Point> {
        ensure!(summary.cluster == last.summary.cluster, "it is a backup of another cluster");
        let [from, to] = [&last.summary, &summary].map(|it| it.cursor().expect("it has markers"));
        let owners: Vec<Option<String>> =
            self.target.keep_asking(self.may_go_on, |node| node.backup(&Request::Owners))?;
        let (number, packing) = (last.number + 1, Mutex::new(Packing::default()));
        let put = |closed: Option<(Part, Vec<u8>)>| {
            let Some((part, stored)) = closed else { return Ok(()) };
            let name = points.part_name(number, part);
            keep_trying(self.may_go_on, || points.folder.put(&name, stored.clone()))
        };
        // Neighbouring shards share a node.
        let mut shards = Vec::from_iter(from.places().zip(to.places()));
        shards.sort_by_key(|((shard, _), _)| shard.reverse_bits());
        let shards = Mutex::new(shards);
        repeat_on(READERS, || {
            let Some(((shard, mut after), (_, end))) = shards.lock().pop() else {
                return Ok(false);
            };
            while after != end {
                let owner = owners[usize::from(shard)].as_deref();
                let page = keep_trying(self.may_go_on, || self.read(owner, shard, after, end))?;
                after = page.reached;
                let frame = points.folder.form_of(page.frame)?;
                let mut packing = packing.lock();
                packing.bytes += frame.len();
                packing.frames.push((shard, frame));
                let closed = packing.close(PART_BYTES);
                drop(packing);
                put(closed)?;
            }
            Ok(true)
        })?;
        let mut packing = packing.into_inner();
        put(packing.close(1))?;
        let point = Point { version: VERSION, number, summary, parts: packing.parts };
        let is_ours = keep_trying(self.may_go_on, || points.add(&point))?;
        ensure!(is_ours, "another run is adding to {}", points.folder);
        Ok(point)
    }

    fn read(
        &self,
        owner: Option<&str>,
        shard: ShardId,
        after: Place,
        through: Place,
    ) -> Result<ChangesPage> {
        let request = Request::ReadChanges { shard, after, through };
        let near = self.direct.ask::<ChangesPage>(owner, &request);
        let page = match near.filter(|page| page.reached != after) {
            Some(page) => page,
            None => self.target.ask(|node| {
                let page: ChangesPage = node.backup(&request)?;
                ensure!(
                    page.reached != after,
                    "no replica of shard {shard} gives its next changes"
                );
                Ok(page)
            })?,
        };
        ensure!(xxh3_64(&page.frame) == page.checksum, "a page was damaged on its way");
        Ok(page)
    }
}
