//! Decides how much of the log is kept for the feed's consumers.
//!
//! A cursor is good for the retention time from when it was given out. So if nobody has used the
//! feed for that long, no cursor is good, and nothing is kept: a cluster that has no consumer pays
//! nothing. Nodes tell each other until when the feed counts as in use, because a consumer may come
//! back to any of them.
//!
//! While it is in use, the log is kept for the retention time, as far as that fits in its bytes and
//! the disk has room. None of this bears on what a consumer is given: entries that are gone are an
//! error, never a gap.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use onetrip_protocol::ids::Index;
use onetrip_protocol::node::Phase;
use onetrip_storage::{Disk, Holds};

use crate::config::RetentionSettings;
use crate::node::{NodeMessage, Server};

const SAVED_AS: &str = "feed-in-use-until";
const LOOK_EVERY: Duration = Duration::from_millis(250);
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
/// The log is given up in about this many steps.
const STEPS: u32 = 128;
/// An entry counts for at least this much, which bounds the memory of the log's index to a
/// sixteenth of the bytes.
const LEAST_ENTRY_BYTES: u64 = 1 << 10;

pub struct Retention {
    settings: RetentionSettings,
    /// By the wall clock, since it is shared between nodes and outlives a restart. It only rises.
    in_use_until_ms: AtomicU64,
    /// How far back the log is being kept.
    reach_ms: AtomicU64,
}

impl Retention {
    fn open(settings: RetentionSettings, disk: &Disk) -> Retention {
        let saved = disk
            .get(SAVED_AS)
            .and_then(|saved| saved.try_into().ok())
            .map_or(0, u64::from_le_bytes);
        Retention { settings, in_use_until_ms: saved.into(), reach_ms: 0.into() }
    }

    /// A cursor is being given out.
    pub fn note_use(&self) {
        let time_ms = self.settings.time.as_millis() as u64;
        let needed_ms = wall_ms() + time_ms;
        // With some to spare, so that it need seldom be saved.
        if self.in_use_until_ms.load(Relaxed) < needed_ms {
            self.extend_use(needed_ms + time_ms / 8);
        }
    }

    pub fn extend_use(&self, until_ms: u64) {
        self.in_use_until_ms.fetch_max(until_ms, Relaxed);
    }

    /// How old a cursor this node keeps the log for. Zero while the feed is not in use.
    pub fn reach(&self) -> Duration {
        Duration::from_millis(self.reach_ms.load(Relaxed))
    }

    /// A sentence for a consumer that has fallen behind.
    pub fn describe(&self) -> String {
        let (seconds, mb) = (self.settings.time.as_secs(), self.settings.bytes >> 20);
        format!(
            "Changes are kept for {seconds} s (`feed_retention_s`), in at most {mb} MB of each \
             node's log (`feed_log_mb`), and while its disk has room"
        )
    }

    /// Holds the log as it was held before the restart, and keeps the holds current from now on. It
    /// must be called before any replica runs.
    pub fn start(server: Arc<Server>) -> std::io::Result<Arc<Retention>> {
        let settings = server.config.feed_retention(&server.resources, server.disk.total_bytes());
        let retention = Arc::new(Retention::open(settings, &server.disk));
        let saved_ms = retention.in_use_until_ms.load(Relaxed);
        let mut timeline = Timeline::of_saved_log(&server.disk);
        server.shards.hold_log(if wall_ms() < saved_ms {
            timeline.holds(&server)
        } else {
            Holds::new()
        });
        let shared = retention.clone();
        let run = move || {
            let (mut saved_ms, mut announced) = (saved_ms, Instant::now());
            loop {
                thread::sleep(LOOK_EVERY);
                // A write to the log would make a disk that is empty or old look less so.
                if server.node_state().phase != Phase::Running {
                    continue;
                }
                let until_ms = timeline.update(&server, &shared);
                let is_new = until_ms > saved_ms;
                if is_new || wall_ms() < until_ms && announced.elapsed() >= ANNOUNCE_EVERY {
                    announced = Instant::now();
                    let message = NodeMessage::FeedInUse { until_ms };
                    let node_state = server.node_state();
                    node_state
                        .up
                        .iter()
                        .filter(|&&up| up != server.id)
                        .for_each(|&up| server.send(up, &message));
                }
                // A failure has raised the disk's alarm.
                if is_new && server.disk.put(SAVED_AS, &until_ms.to_le_bytes()).is_ok() {
                    saved_ms = until_ms;
                }
            }
        };
        thread::Builder::new().name("feed-retention".into()).spawn(run).map(|_| retention)
    }
}

/// How far the logs had got at one time.
struct Sample {
    at: Instant,
    /// All that the node's log had been given by then.
    bytes: u64,
    committed: Holds,
}

impl Sample {
    /// What the log has grown by since `earlier`.
    fn bytes_since(&self, earlier: &Sample) -> u64 {
        let grown = |(shard, index): (_, &Index)| {
            Some(index.saturating_sub(*earlier.committed.get(shard)?))
        };
        let entries: u64 = self.committed.iter().filter_map(grown).sum();
        (self.bytes - earlier.bytes).max(entries * LEAST_ENTRY_BYTES)
    }
}

/// The log after the oldest sample is kept.
struct Timeline {
    /// Invariant: not empty.
    samples: VecDeque<Sample>,
    /// What the log held when the node started.
    saved_bytes: u64,
}

impl Timeline {
    /// The ages and sizes of saved entries are not known. They are taken to be new, and alike in
    /// size.
    fn of_saved_log(disk: &Disk) -> Timeline {
        let (spans, saved_bytes, at) = (disk.log_spans(), disk.stats().log_bytes, Instant::now());
        let sample = |step| {
            let part = |whole: u64| whole * u64::from(step) / u64::from(STEPS);
            let reached = |&(shard, (first, last)): &(_, (Index, Index))| {
                (shard, first - 1 + part(last - first))
            };
            Sample { at, bytes: part(saved_bytes), committed: spans.iter().map(reached).collect() }
        };
        Timeline { samples: (0..STEPS).map(sample).collect(), saved_bytes }
    }

    /// Returns until when the feed is in use.
    fn update(&mut self, server: &Server, retention: &Retention) -> u64 {
        let statuses =
            server.shards.statuses().into_iter().filter(|replica| replica.status.committed > 0);
        let now = Sample {
            at: Instant::now(),
            bytes: self.saved_bytes + server.disk.appended_log_bytes(),
            committed: statuses.map(|replica| (replica.shard, replica.status.committed)).collect(),
        };
        self.add(now, retention.settings);
        let until_ms = retention.in_use_until_ms.load(Relaxed);
        if wall_ms() < until_ms && server.disk.has_room_beside_store() {
            server.shards.hold_log(self.holds(server));
        } else {
            server.shards.hold_log(Holds::new());
            self.samples.drain(..self.samples.len() - 1);
        }
        let reach =
            if wall_ms() < until_ms { self.samples[0].at.elapsed() } else { Duration::ZERO };
        retention.reach_ms.store(reach.as_millis() as u64, Relaxed);
        until_ms
    }

    fn add(&mut self, now: Sample, RetentionSettings { time, bytes }: RetentionSettings) {
        while self.samples.get(1).is_some_and(|next| now.at - next.at >= time)
            || self.samples.len() > 1 && now.bytes_since(&self.samples[0]) > bytes
        {
            self.samples.pop_front();
        }
        let newest = self.samples.back().expect("one always stays");
        if now.at - newest.at >= time / STEPS || now.bytes_since(newest) >= bytes / u64::from(STEPS)
        {
            self.samples.push_back(now);
        }
    }

    /// A shard that has come here since the oldest sample keeps all that it has.
    fn holds(&self, server: &Server) -> Holds {
        let oldest = &self.samples[0].committed;
        (0..server.config.shards())
            .map(|shard| (shard, oldest.get(&shard).copied().unwrap_or(0)))
            .collect()
    }
}

fn wall_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The age of the oldest sample after a day in which one shard logs this much each second.
    fn reach_s(entries_per_s: u64, bytes_per_s: u64) -> u64 {
        let began = Instant::now();
        let sample = |second: u64| Sample {
            at: began + Duration::from_secs(second),
            bytes: second * bytes_per_s,
            committed: [(0, second * entries_per_s)].into(),
        };
        let mut timeline = Timeline { samples: [sample(0)].into(), saved_bytes: 0 };
        let settings = RetentionSettings { time: Duration::from_secs(3600), bytes: 1 << 30 };
        (1..=86_400).for_each(|second| timeline.add(sample(second), settings));
        assert!(timeline.samples.len() <= 2 * STEPS as usize);
        86_400 - (timeline.samples[0].at - began).as_secs()
    }

    #[test]
    fn the_log_is_kept_for_its_time_unless_it_has_too_many_bytes_or_entries() {
        assert!((3600..3660).contains(&reach_s(10, 10 << 10)));
        assert!((1000..=1024).contains(&reach_s(10, 1 << 20)));
        assert!((1000..=1024).contains(&reach_s(1024, 100 << 10)));
    }
}
