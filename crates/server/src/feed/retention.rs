//! Decides how much of the log is kept for the feed's consumers.
//!
//! A cursor is good for the retention time from when it was given out. So if nobody has used the
//! feed for that long, no cursor is good, and nothing is kept: a cluster that has no consumer pays
//! nothing.
//!
//! A consumer may come back to any node, after any minority of regions is lost. So before a cursor
//! is given out, a majority of each shard's voters save for how long the feed counts as in use.
//! That time also travels with each snapshot, and nodes repeat it for those that were away.
//!
//! While it is in use, the log is kept for the retention time, as far as that fits in its bytes and
//! the disk has room. None of this bears on what a consumer is given: entries that are gone are an
//! error, never a gap.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, Regions, ShardId, majority};
use onetrip_protocol::node::Phase;
use onetrip_storage::{Disk, Holds, StorageError};
use parking_lot::Mutex;

use crate::config::RetentionSettings;
use crate::node::{Answer, NodeMessage, Question, Server, ask_all_around_cuts};

const SAVED_AS: &str = "feed-in-use-for-ms";
const BYTES_SAVED_AS: &str = "feed-kept-bytes";
const STEPS_SAVED_AS: &str = "feed-kept-steps";
const LOOK_EVERY: Duration = Duration::from_millis(250);
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
/// The feed counts as in use for one part in this many longer than it must, so that the nodes need
/// seldom be asked again.
const SPARE_SHARE: u32 = 8;
/// The log is given up in about this many steps.
const STEPS: u32 = 128;
/// An entry counts for at least this much, which bounds the memory of the log's index to a
/// sixteenth of the bytes.
const LEAST_ENTRY_BYTES: u64 = 1 << 10;

pub struct Retention {
    most_bytes: u64,
    /// A majority of each shard's voters have told this node that they keep their logs until then.
    assured_until: Mutex<Instant>,
    /// How far back the log is being kept.
    reach_ms: AtomicU64,
}

impl Retention {
    fn settings(&self, server: &Server) -> RetentionSettings {
        let time = Duration::from_secs(server.cluster_config().settings.feed_retention_s);
        RetentionSettings { time, bytes: self.most_bytes }
    }

    /// A cursor is about to be given out. True if a majority of each shard's voters will keep their
    /// logs for the retention time from now. It seldom has to ask them.
    pub async fn note_use(&self, server: &Server) -> bool {
        let (time, asked) = (self.settings(server).time, Instant::now());
        if time.is_zero() || *self.assured_until.lock() >= asked + time {
            return true;
        }
        let time = time + time / SPARE_SHARE;
        let answers = ask_all_around_cuts(server, Question::KeepLog(time)).await;
        let Some(map) = server.node_state().map.clone() else { return false };
        let mut keepers = vec![Regions::NONE; map.shards().into()];
        for (node, answer) in answers {
            let (Some(node), Answer::KeepsLog(shards)) = (map.node(node), answer) else { continue };
            for shard in shards.into_iter().map(usize::from) {
                keepers[shard] = keepers[shard].with(node.region);
            }
        }
        let is_assured = keepers.iter().all(|regions| regions.len() >= majority(map.copies()));
        if is_assured {
            let mut assured_until = self.assured_until.lock();
            *assured_until = (asked + time).max(*assured_until);
        }
        is_assured
    }

    /// How old a cursor this node keeps the log for. Zero while the feed is not in use.
    pub fn reach(&self) -> Duration {
        Duration::from_millis(self.reach_ms.load(Relaxed))
    }

    /// A sentence for a consumer that has fallen behind.
    pub fn describe(&self, server: &Server) -> String {
        let (seconds, mb) = (self.settings(server).time.as_secs(), self.most_bytes >> 20);
        format!(
            "Changes are kept for {seconds} s (`feed_retention_s`), in at most {mb} MB of each \
             node's log (`feed_log_mb`), and while its disk has room"
        )
    }

    /// Holds the log as it was held before the restart, and keeps the holds current from now on. It
    /// must be called before any replica runs.
    pub fn start(server: Arc<Server>) -> std::io::Result<Arc<Retention>> {
        let most_bytes = server.config.feed_log_bytes(&server.resources, server.disk.total_bytes());
        let retention = Arc::new(Retention {
            most_bytes,
            assured_until: Instant::now().into(),
            reach_ms: 0.into(),
        });
        let saved = |name| Some(u64::from_le_bytes(server.disk.get(name)?.try_into().ok()?));
        // Nothing that can be trusted says how much of that time has passed, so none has.
        let left = Duration::from_millis(saved(SAVED_AS).unwrap_or(0));
        let timeline = (!left.is_zero()).then(|| {
            let steps = server.disk.get(STEPS_SAVED_AS).and_then(|it| codec::decode(&it).ok());
            let resumed =
                steps.and_then(|it| Timeline::resume(it, server.disk.appended_log_bytes()));
            // The sums differ if an earlier release, which saves only those, has run since.
            resumed
                .filter(|timeline| Some(timeline.bytes()) == saved(BYTES_SAVED_AS))
                .unwrap_or_else(|| Timeline::of_log(&server.disk, saved(BYTES_SAVED_AS)))
        });
        hold_log(&server, timeline.as_ref());
        let saved = Instant::now() + left;
        server.shards.feed_use().confirm(saved);
        let shared = retention.clone();
        let run = move || shared.run(&server, timeline, saved);
        thread::Builder::new().name("feed-retention".into()).spawn(run).map(|_| retention)
    }

    /// `timeline` is present while the log is being kept.
    fn run(&self, server: &Server, mut timeline: Option<Timeline>, mut saved: Instant) {
        let feed_use = server.shards.feed_use();
        let (mut until, mut announced) = (saved, Instant::now());
        let mut is_saved_as_in_use = timeline.is_some();
        let mut saved_through = timeline.as_ref().map(Timeline::newest_bytes);
        let mut time = self.settings(server).time;
        loop {
            let former_time = std::mem::replace(&mut time, self.settings(server).time);
            if is_saved_as_in_use {
                // The cursors that are out are good for the new time too.
                feed_use.extend(until + time.saturating_sub(former_time));
            }
            until = feed_use.wait_for_extension(until, LOOK_EVERY);
            // A write to the log would make a disk that is empty or old look less so.
            if server.node_state().phase != Phase::Running {
                continue;
            }
            let left = until.saturating_duration_since(Instant::now());
            let is_in_use = !left.is_zero();
            if is_in_use && server.disk.has_room() {
                let timeline = timeline.get_or_insert_with(|| Timeline::of_log(&server.disk, None));
                timeline.add(timeline.sample(server), self.settings(server));
            } else {
                timeline = None;
            }
            hold_log(server, timeline.as_ref());
            let reach = timeline.as_ref().map_or(Duration::ZERO, |it| it.samples[0].at.elapsed());
            self.reach_ms.store(reach.as_millis() as u64, Relaxed);

            let through = timeline.as_ref().map(Timeline::newest_bytes);
            let is_due =
                through.zip(saved_through).map_or(through != saved_through, |(new, old)| {
                    new.saturating_sub(old) > self.most_bytes / u64::from(STEPS)
                });
            if is_due && save(timeline.as_ref(), &server.disk).is_ok() {
                // The save itself has added to the log, which must not call for another.
                saved_through = timeline.as_ref().map(|timeline| timeline.sample(server).bytes);
            }
            // The log takes its changes in order, so the holds are in force once this is saved. A
            // failure has raised the disk's alarm.
            if (until > saved || is_saved_as_in_use != is_in_use)
                && server.disk.put(SAVED_AS, &(left.as_millis() as u64).to_le_bytes()).is_ok()
            {
                (saved, is_saved_as_in_use) = (until, is_in_use);
                feed_use.confirm(saved);
            }
            if is_in_use && announced.elapsed() >= ANNOUNCE_EVERY {
                announced = Instant::now();
                for &node in server.node_state().up.iter().filter(|&&node| node != server.id) {
                    server.send(node, &NodeMessage::FeedInUse(feed_use.left()));
                }
            }
        }
    }
}

fn hold_log(server: &Server, timeline: Option<&Timeline>) {
    server.shards.hold_log(timeline.map(|timeline| timeline.holds(server)).unwrap_or_default());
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

/// A [`Timeline`] as it is saved: each sample's bytes since the oldest, and its indexes.
type Steps = Vec<(u64, Vec<(ShardId, Index)>)>;

fn save(timeline: Option<&Timeline>, disk: &Disk) -> Result<(), StorageError> {
    disk.put(STEPS_SAVED_AS, &codec::encode(&timeline.map(Timeline::steps).unwrap_or_default()))?;
    disk.put(BYTES_SAVED_AS, &timeline.map_or(0, Timeline::bytes).to_le_bytes())
}

/// The log after the oldest sample is kept.
struct Timeline {
    /// Invariant: not empty.
    samples: VecDeque<Sample>,
    /// What the log held when the timeline began.
    initial_bytes: u64,
}

impl Timeline {
    /// Begins with all that the log has, since a node may hear of a cursor well after it was given
    /// out. The ages and sizes of those entries are not known. They are taken to be new, and alike
    /// in size. The log's files hold more than its entries, so their size is used only for want of
    /// `kept_bytes`, which is what was kept before a restart.
    fn of_log(disk: &Disk, kept_bytes: Option<u64>) -> Timeline {
        let (file_bytes, appended_bytes) = (disk.stats().log_bytes, disk.appended_log_bytes());
        Timeline::of_spans(&disk.log_spans(), file_bytes, kept_bytes, appended_bytes)
    }

    fn of_spans(
        spans: &[(ShardId, (Index, Index))],
        file_bytes: u64,
        kept_bytes: Option<u64>,
        appended_bytes: u64,
    ) -> Timeline {
        let (initial_bytes, at) = (file_bytes.min(kept_bytes.unwrap_or(u64::MAX)), Instant::now());
        let sample = |step| {
            let part = |whole: u64| whole * u64::from(step) / u64::from(STEPS);
            let reached = |&(shard, (first, last)): &(_, (Index, Index))| {
                (shard, first - 1 + part(last - first))
            };
            let bytes = appended_bytes + part(initial_bytes);
            Sample { at, bytes, committed: spans.iter().map(reached).collect() }
        };
        Timeline { samples: (0..STEPS).map(sample).collect(), initial_bytes }
    }

    /// Goes on from before a restart. The ages are not known, so all entries are taken to be new.
    fn resume(steps: Steps, appended_bytes: u64) -> Option<Timeline> {
        let (initial_bytes, at) = (steps.last()?.0, Instant::now());
        let sample = |(bytes, committed): (u64, Vec<_>)| Sample {
            at,
            bytes: appended_bytes + bytes,
            committed: committed.into_iter().collect(),
        };
        Some(Timeline { samples: steps.into_iter().map(sample).collect(), initial_bytes })
    }

    fn steps(&self) -> Steps {
        let step = |sample: &Sample| {
            (sample.bytes - self.samples[0].bytes, sample.committed.clone().into_iter().collect())
        };
        self.samples.iter().map(step).collect()
    }

    fn newest_bytes(&self) -> u64 {
        self.samples.back().expect("one always stays").bytes
    }

    /// What the log grew by from the oldest sample to the newest.
    fn bytes(&self) -> u64 {
        self.newest_bytes() - self.samples[0].bytes
    }

    fn sample(&self, server: &Server) -> Sample {
        let statuses =
            server.shards.statuses().into_iter().filter(|replica| replica.status.committed > 0);
        Sample {
            at: Instant::now(),
            bytes: self.initial_bytes + server.disk.appended_log_bytes(),
            committed: statuses.map(|replica| (replica.shard, replica.status.committed)).collect(),
        }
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
        let mut timeline = Timeline { samples: [sample(0)].into(), initial_bytes: 0 };
        let settings = RetentionSettings { time: Duration::from_secs(3600), bytes: 1 << 30 };
        (1..=86_400).for_each(|second| timeline.add(sample(second), settings));
        assert!(timeline.samples.len() <= 2 * STEPS as usize);
        86_400 - (timeline.samples[0].at - began).as_secs()
    }

    #[test]
    fn large_old_entries_go_no_sooner_than_their_bytes_require_after_a_restart() {
        let settings = RetentionSettings { time: Duration::from_secs(3600), bytes: 100 << 20 };
        let sample = |mb: u64, index| Sample {
            at: Instant::now(),
            bytes: mb << 20,
            committed: [(0, index)].into(),
        };
        let mut timeline = Timeline { samples: [sample(0, 0)].into(), initial_bytes: 0 };
        (1..=80).for_each(|mb| timeline.add(sample(mb, mb), settings));
        (1..=10).for_each(|mb| timeline.add(sample(80 + mb, 80 + 1_000 * mb), settings));
        let mut timeline = Timeline::resume(timeline.steps(), 0).unwrap();
        timeline.add(sample(110, 10_100), settings);
        assert_eq!(timeline.samples[0].committed[&0], 10);
    }

    #[test]
    fn a_restart_gives_up_nothing_that_was_kept_though_the_files_hold_more() {
        let settings = RetentionSettings { time: Duration::from_secs(3600), bytes: 100 << 20 };
        let mut timeline = Timeline::of_spans(&[(0, (1, 1_000))], 130 << 20, Some(99 << 20), 0);
        let (bytes, committed) = (timeline.initial_bytes, [(0, 1_000)].into());
        timeline.add(Sample { at: Instant::now(), bytes, committed }, settings);
        assert_eq!(timeline.samples[0].committed[&0], 0);
        assert!((98 << 20..=99 << 20).contains(&timeline.bytes()));
    }

    #[test]
    fn the_log_is_kept_for_its_time_unless_it_has_too_many_bytes_or_entries() {
        assert!((3600..3660).contains(&reach_s(10, 10 << 10)));
        assert!((1000..=1024).contains(&reach_s(10, 1 << 20)));
        assert!((1000..=1024).contains(&reach_s(1024, 100 << 10)));
    }
}
