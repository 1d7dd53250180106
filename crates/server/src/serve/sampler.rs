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
    /// The part of that which compactions used.
    yielding_seconds: f64,
    cores: Option<CoreTimes>,
    syncs: (u32, Duration),
    offered: u64,
    across_shards: u64,
    short_elsewhere: f32,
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

        let used = (after.cpu_seconds - before.cpu_seconds) / seconds;
        let (cores, idle) = match before.cores.zip(after.cores) {
            Some((from, until)) if from.cores == until.cores => {
                self.late = self.late.max(until.stop_since(from, seconds));
                (until.cores.min(self.quota) as f64, (until.idle - from.idle) / seconds)
            }
            _ => (self.quota as f64, self.quota as f64),
        };
        let yielding = (after.yielding_seconds - before.yielding_seconds) / seconds;
        let of_machine = share_of_capacity(used, yielding, idle, cores);
        onetrip_pacing::set_cores(cores as f32, (idle.min(cores - used) + yielding) as f32);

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
        let stats = server.shards.stats();
        Sample {
            busy: of_machine.max(of_workers) as f32,
            replicas: replicas.len(),
            leaders: replicas.iter().filter(|replica| replica.status.is_leader).count(),
            core_wait_us: queued.max(wait_at(of_machine)).as_micros() as u64,
            stop_us: std::mem::take(&mut self.late).as_micros() as u64,
            offered: after.offered.saturating_sub(before.offered),
            across_shards: after.across_shards.saturating_sub(before.across_shards),
            cold_share: cold as f32 / ran.max(1) as f32,
            short_elsewhere: after.short_elsewhere,
            is_short_here: stats.is_short_of_credit,
            queue_us: stats.queue_delay_us,
            sync_us: self.sync.as_micros() as u64,
            is_behind: replicas.iter().any(|replica| replica.status.is_behind),
        }
    }
}

/// What the kernel, other programs and the host take is not ours to use, so capacity is our own use
/// plus what was idle. But a node that does next to nothing is not busy, however full its machine
/// is.
///
/// Compactions take every idle core for seconds at a time, and yield it to any request. So their
/// part of what was `used` is as good as idle.
fn share_of_capacity(used: f64, yielding: f64, idle: f64, cores: f64) -> f64 {
    (used - yielding).max(0.0) / (used + idle).clamp(cores / 4.0, cores)
}

#[test]
fn a_compaction_that_takes_the_idle_cores_makes_a_node_no_busier() {
    assert_eq!(share_of_capacity(6.0, 2.0, 0.0, 8.0), share_of_capacity(4.0, 0.0, 2.0, 8.0));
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
            yielding_seconds: onetrip_pacing::yielding_cpu_time().as_secs_f64(),
            cores: CoreTimes::now(),
            offered: stats.offered(),
            across_shards: stats.across_shards,
            short_elsewhere: server.client().map_or(0.0, |client| client.share_short_elsewhere()),
            requests: counters.fold((0, 0), |(ran, cold), counters| {
                (ran + counters.executed_writes + counters.reads, cold + counters.cold_requests)
            }),
            syncs: server.disk.sync_times(),
            workers: server.shards.worker_times(),
        }
    }
}

/// The cores that this process may use, and the seconds that they have spent in all.
#[derive(Clone, Copy, Default)]
struct CoreTimes {
    cores: usize,
    idle: f64,
    /// They had work, but the machine's host ran something else.
    stolen: f64,
}

impl CoreTimes {
    fn now() -> Option<CoreTimes> {
        let ticks_per_second = sysconf(SysconfVar::CLK_TCK).ok()?? as f64;
        let stat = std::fs::read_to_string("/proc/stat").ok()?;
        let allowed = onetrip_pacing::allowed_cores();
        CoreTimes::parse(&stat, |core| allowed.contains(&core), ticks_per_second)
    }

    fn parse(stat: &str, is_ours: impl Fn(usize) -> bool, per_second: f64) -> Option<CoreTimes> {
        let of_core = |line: &str| {
            let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
            let times: Vec<f64> = times.split(' ').map_while(|ticks| ticks.parse().ok()).collect();
            let &[_, _, _, idle, iowait, _, _, steal, ..] = &times[..] else { return None };
            is_ours(core.parse().ok()?).then_some((idle + iowait, steal))
        };
        let mut sum = CoreTimes::default();
        for (idle, stolen) in stat.lines().filter_map(of_core) {
            sum.cores += 1;
            sum.idle += idle / per_second;
            sum.stolen += stolen / per_second;
        }
        (sum.cores > 0).then_some(sum)
    }

    /// How long the host's stops of single cores have probably been since `earlier`. Each holds up
    /// whichever thread ran there, which is seldom the one whose wake-ups we time.
    fn stop_since(self, earlier: CoreTimes, seconds: f64) -> Duration {
        /// With this, a busy node that loses a third of its time counts as slow.
        const PERIOD: Duration = Duration::from_millis(60);
        let all = self.cores as f64 * seconds;
        // A machine with little to do loses a large share of that little, merely in being woken.
        let wanted = (all - (self.idle - earlier.idle)).max(all / 2.0);
        PERIOD.mul_f64(((self.stolen - earlier.stolen) / wanted).clamp(0.0, 1.0))
    }
}

#[test]
fn stolen_time_counts_as_a_stop_by_its_share_of_the_time_that_was_wanted() {
    let stop_ms = |idle, stolen| {
        let stat = format!(
            "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 0 1 {idle} 0 0 0 {stolen} 0 0\ncpu1 0 0 0 0 0 0 0 99 0 0"
        );
        let times = CoreTimes::parse(&stat, |core| core == 0, 100.0).unwrap();
        times.stop_since(CoreTimes::default(), 1.0).as_millis()
    };
    assert_eq!([stop_ms(25, 0), stop_ms(25, 30), stop_ms(90, 5)], [0, 24, 6]);
}
