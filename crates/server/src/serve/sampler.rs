//! Measures how busy this node is and how long its work waits, for the node's state machine to
//! judge.

use std::time::{Duration, Instant};

use nix::unistd::{SysconfVar, sysconf};
use onetrip_protocol::node::Sample;

use crate::node::{Server, Usage};
use crate::shards::{ReplicaStatus, WorkerTime};

/// Totals at one moment.
struct Reading {
    at: Instant,
    cpu_seconds: f64,
    /// See [`idle_cores`].
    idle: Option<(usize, f64)>,
    syncs: (u32, Duration),
    offered: u64,
    across_shards: u64,
    /// The requests that its leaders ran, and those that waited for the disk.
    requests: (u64, u64),
    /// By worker, each with its latest queue delay.
    workers: Vec<(WorkerTime, Duration)>,
}

pub struct Sampler {
    last: Reading,
    /// The cores that the process had at its start, within its control group's quota.
    quota: usize,
    /// The mean time of a sync, when there last was one.
    sync: Duration,
    /// The latest that the node's thread has woken since the last sample.
    late: Duration,
}

impl Sampler {
    pub fn new(server: &Server) -> Sampler {
        let quota = std::thread::available_parallelism().map_or(1, usize::from);
        Sampler {
            last: Reading::now(server, &[]),
            quota,
            sync: Duration::ZERO,
            late: Duration::ZERO,
        }
    }

    /// A host that rations a machine stops all its threads at once, which no queue inside it would
    /// show.
    pub fn note_wake_up(&mut self, late: Duration) {
        self.late = self.late.max(late);
    }

    /// Covers the time since the last call.
    pub fn sample(&mut self, server: &Server, replicas: &[ReplicaStatus]) -> Sample {
        let before = std::mem::replace(&mut self.last, Reading::now(server, replicas));
        let after = &self.last;
        let seconds = (after.at - before.at).as_secs_f64().max(f64::EPSILON);

        // What the kernel, other programs and the host take is not ours to use, so capacity is our
        // own use plus what was idle. But a node that does next to nothing is not busy, however
        // full its machine is.
        let used = (after.cpu_seconds - before.cpu_seconds) / seconds;
        let (cores, idle) = match before.idle.zip(after.idle) {
            Some(((had, from), (has, until))) if had == has => {
                (has.min(self.quota) as f64, (until - from) / seconds)
            }
            _ => (self.quota as f64, self.quota as f64),
        };
        let of_machine = used / (used + idle).clamp(cores / 4.0, cores);

        let (mut of_workers, mut waits) = (0.0, Vec::new());
        for ((time_spent, queued), (earlier, _)) in after.workers.iter().zip(&before.workers) {
            let (busy, running) =
                (time_spent.busy - earlier.busy, time_spent.running - earlier.running);
            of_workers += busy.as_secs_f64() / seconds / after.workers.len() as f64;
            // A queue behind a long script or a hot key would follow its shard to any node. Only
            // the part that is due to the want of a core is this machine's fault.
            let starved =
                busy.saturating_sub(running).as_secs_f64() / busy.as_secs_f64().max(f64::EPSILON);
            waits.push(queued.mul_f64(starved));
        }
        let queued = waits.iter().sum::<Duration>() / waits.len().max(1) as u32;

        self.sync = (after.syncs.1 - before.syncs.1)
            .checked_div(after.syncs.0.wrapping_sub(before.syncs.0))
            .unwrap_or(self.sync);
        let ran = after.requests.0.saturating_sub(before.requests.0);
        let cold = after.requests.1.saturating_sub(before.requests.1);
        Sample {
            busy: of_machine.max(of_workers) as f32,
            replicas: replicas.len(),
            leaders: replicas.iter().filter(|replica| replica.status.is_leader).count(),
            core_wait_us: queued.max(wait_at(of_machine)).as_micros() as u64,
            stop_us: std::mem::take(&mut self.late).as_micros() as u64,
            offered: after.offered.saturating_sub(before.offered),
            across_shards: after.across_shards.saturating_sub(before.across_shards),
            cold_share: cold as f32 / ran.max(1) as f32,
            sync_us: self.sync.as_micros() as u64,
            is_behind: replicas.iter().any(|replica| replica.status.is_behind),
        }
    }
}

/// What a request must expect to wait on a machine that is this busy, beyond what it would on a
/// well used one.
///
/// On a machine with no core to spare the queues are mostly where we cannot time them: in sockets,
/// and in the kernel's network. But any queue's wait grows as `busy / (1 - busy)`.
fn wait_at(busy: f64) -> Duration {
    /// A request's way through a node is a few threads, each of which may wait for a slice of the
    /// scheduler's.
    const SERVICE: Duration = Duration::from_millis(10);
    let growth = |busy: f64| busy / (1.0 - busy);
    SERVICE.mul_f64((growth(busy.min(0.95)) - growth(0.75)).max(0.0))
}

impl Reading {
    fn now(server: &Server, replicas: &[ReplicaStatus]) -> Reading {
        let stats = server.client().map(|client| client.stats()).unwrap_or_default();
        let counters = replicas.iter().map(|replica| &replica.status.counters);
        Reading {
            at: Instant::now(),
            cpu_seconds: Usage::now().cpu_seconds,
            idle: idle_cores(),
            offered: stats.offered(),
            across_shards: stats.across_shards,
            requests: counters.fold((0, 0), |(ran, cold), counters| {
                (ran + counters.executed_writes + counters.reads, cold + counters.cold_requests)
            }),
            syncs: server.disk.sync_times(),
            workers: server.shards.worker_times(),
        }
    }
}

/// How many cores this process may use, and for how many seconds in all they have been idle.
fn idle_cores() -> Option<(usize, f64)> {
    const IDLE_AND_IOWAIT: std::ops::Range<usize> = 3..5;
    let allowed = onetrip_pacing::allowed_cores();
    let ticks_per_second = sysconf(SysconfVar::CLK_TCK).ok()?? as f64;
    let idle_ticks = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        let core = core.parse().ok()?;
        let times: Vec<u64> = times.split(' ').map_while(|ticks| ticks.parse().ok()).collect();
        allowed.contains(&core).then_some(times.get(IDLE_AND_IOWAIT)?.iter().sum::<u64>())
    };
    let idle: Vec<u64> =
        std::fs::read_to_string("/proc/stat").ok()?.lines().filter_map(idle_ticks).collect();
    (!idle.is_empty()).then(|| (idle.len(), idle.iter().sum::<u64>() as f64 / ticks_per_second))
}
