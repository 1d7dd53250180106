//! Dividing the machine's cores and memory, first between nodes and then within one.

use std::net::SocketAddr;
use std::time::Duration;

use onetrip_storage::DiskSettings;

use super::Config;

const MIB: usize = 1 << 20;
/// The program itself, stacks, and the buffers that every link and thread keeps.
const FIXED_BYTES: usize = 96 * MIB;

#[derive(Clone, Debug)]
pub struct Resources {
    pub workers: usize,
    pub io_threads: usize,
    /// The whole budget. The shares below add up to far less, because they count bytes of data: a leader
    /// keeps its tail twice over, a follower may take twice its share, and the allocator has its slack.
    /// `journal/memory.md` has the measurements.
    pub memory_bytes: usize,
    pub disk: DiskSettings,
    pub retained_log_bytes_per_shard: u64,
    /// Input that waits for the shards' threads.
    pub inbox_bytes: usize,
    /// The buffers of all Redis connections. Never too small for one request of the largest size.
    pub connection_bytes: usize,
    /// What waits on one link for log entries.
    pub link_bytes: usize,
    /// A shard's part of such a link, so that all of them together do not overflow it.
    pub in_flight_bytes_per_shard: usize,
    pub cache_bytes_per_shard: usize,
    pub tail_bytes_per_shard: usize,
    pub witness_bytes_per_shard: usize,
    /// The gateway's incomplete requests. It talks to every shard, not just to this node's.
    pub pending_bytes_per_shard: usize,
}

impl Resources {
    pub fn of_this_machine(config: &Config) -> Resources {
        let cores = std::thread::available_parallelism().map_or(1, Into::into);
        Resources::new(config, cores, machine_memory_bytes())
    }

    pub fn new(config: &Config, cores: usize, machine_bytes: usize) -> Resources {
        let sharing = nodes_on_this_machine(config);
        // The other half is left to the page cache.
        let default_bytes = (machine_bytes / 2 / sharing).max(128 * MIB);
        let memory_bytes = config.memory_mb.map_or(default_bytes, |mb| mb * MIB);
        let neighbours = config.nodes.iter().filter(|node| node.region == config.region_name()).count();
        let own_shards = usize::from(config.shards()).div_ceil(neighbours);
        let percent = |percent: usize| memory_bytes.saturating_sub(FIXED_BYTES).max(32 * MIB) / 100 * percent;
        // More than an equal share of a shared machine, since one node may lead every shard.
        let workers =
            config.workers.unwrap_or(cores.div_ceil(sharing + 1).min(32)).min(config.shards().into());
        let mut disk = DiskSettings::new(percent(20));
        disk.store_threads = (workers / 4).max(1);
        let disk_share = (disk.store_bytes_per_s / sharing).max(64 * MIB);
        disk.store_bytes_per_s = config.store_mb_per_s.map_or(disk_share, |mb| mb * MIB);
        disk.sync_gap = Duration::from_micros(config.sync_pace_us);
        disk.log_bytes = config.log_mb.map_or(disk.log_bytes, |mb| mb << 20);
        let link_bytes = (percent(4) / config.nodes.len()).clamp(2 * MIB, 64 * MIB);
        Resources {
            workers,
            io_threads: config.io_threads.unwrap_or((cores / (sharing + 2)).clamp(1, 16)),
            memory_bytes,
            retained_log_bytes_per_shard: disk.log_bytes / 8 / own_shards as u64,
            disk,
            inbox_bytes: percent(4).min(1024 * MIB),
            link_bytes,
            in_flight_bytes_per_shard: (link_bytes / own_shards).clamp(MIB / 2, 8 * MIB),
            connection_bytes: percent(5).clamp(64 * MIB, 1024 * MIB),
            cache_bytes_per_shard: percent(12) / own_shards,
            tail_bytes_per_shard: (percent(10) / own_shards).clamp(MIB / 2, 256 * MIB),
            witness_bytes_per_shard: (percent(14) / own_shards).clamp(MIB / 2, 1024 * MIB),
            pending_bytes_per_shard: (percent(4) / usize::from(config.shards())).clamp(MIB / 4, 64 * MIB),
        }
    }
}

/// Founders with this node's host in their address. All loopback addresses are one host.
fn nodes_on_this_machine(config: &Config) -> usize {
    fn host(address: &str) -> &str {
        let is_loopback = address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback());
        if is_loopback { "localhost" } else { address.rsplit_once(':').map_or(address, |(host, _)| host) }
    }
    let own = config.founder_id().map_or("localhost", |id| host(&config.nodes[usize::from(id)].peer));
    config.nodes.iter().filter(|node| host(&node.peer) == own).count().max(1)
}

/// Physical memory, or the limit of this process's control group if that is lower.
fn machine_memory_bytes() -> usize {
    // SAFETY: `sysconf` has no preconditions.
    let physical = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) * libc::sysconf(libc::_SC_PAGESIZE) };
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or_default();
    let files =
        [format!("/sys/fs/cgroup{group}/memory.max"), "/sys/fs/cgroup/memory/memory.limit_in_bytes".into()];
    let limits = files.iter().filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok());
    limits.fold(usize::try_from(physical).unwrap_or(0), usize::min)
}
