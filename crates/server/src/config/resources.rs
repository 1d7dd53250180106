//! Dividing the machine's cores and memory, first between nodes and then within one.
//!
//! The operator gives one figure for memory, or none. Every queue and cache takes its bound from
//! that here, so this is the one place that shows what a node can hold at worst.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use nix::unistd::{SysconfVar, sysconf};
use onetrip_protocol::settings::ShardMemory;
use onetrip_storage::DiskSettings;
use onetrip_transport::{QueueBounds, SocketLimits};

use super::Config;

const MIB: usize = 1 << 20;
/// The program itself, stacks, and the buffers that every link and thread keeps.
pub(super) const FIXED_BYTES: usize = 96 * MIB;
/// A new leader indexes this much of each shard before it serves, which takes a few milliseconds.
const MAX_APPLY_BATCH_BYTES: usize = 16 * MIB;
/// No tail, witness or window of entries is made smaller than this.
const LEAST_SHARD_BYTES: usize = MIB / 2;
const LEAST_DEFAULT_LOG_BYTES: u64 = 256 << 20;

/// Everything that holds memory, with its percentage of the budget when it is at its bound.
mod share {
    pub const STORE: usize = 20;
    /// The leaders' caches keep this much, and borrow what the others leave unused.
    pub const CACHES: usize = 8;
    /// A follower holds twice a shard's tail. A leader holds it once, and half as much again for
    /// each of the two classes of parked requests.
    pub const TAILS: usize = 20;
    pub const WITNESSES: usize = 14;
    pub const TOKENS: usize = 16;
    pub const INBOXES: usize = 7;
    pub const LINKS: usize = 4;
    pub const PENDING: usize = 4;
    pub const CONNECTIONS: usize = 6;
    pub const REFUSALS: usize = 1;
}

#[derive(Clone, Debug)]
pub struct Resources {
    pub workers: usize,
    pub io_threads: usize,
    /// No other bootstrap node is on this machine.
    pub is_alone: bool,
    /// How many shards a node has while its region has the nodes that the config lists.
    pub own_shards: usize,
    /// The whole budget, which the shares add up to. They count bytes of data and not the
    /// allocator's slack, but they are never all reached at once.
    pub memory_bytes: usize,
    /// The leaders' caches may outgrow their share while the process is well below this. It is the
    /// budget, if the operator gave one.
    pub ceiling_bytes: usize,
    pub disk: DiskSettings,
    pub replicas: ReplicaBudgets,
    /// Input that waits for the shards' threads.
    pub inbox_bytes: usize,
    /// What all jobs but the oldest hold. Like that one, it comes out of the part of the ceiling
    /// that the caches leave for bursts.
    pub job_bytes: usize,
    /// The table of commands that were refused for overload.
    pub refusals_bytes: usize,
    /// `max_connections`, or as many Redis connections as the limit on open files allows.
    pub connections: usize,
    /// The buffers of all Redis connections. Never too small for a few replies of the largest size.
    pub connection_bytes: usize,
    pub queues: QueueBounds,
    pub cache_bytes_per_shard: usize,
    /// A worker's part of the stream of witness records. A thread has two workers, so the stream
    /// takes at most a quarter of the log, and twice the witnesses' memory.
    pub stream_bytes_per_worker: u64,
    /// The gateway's incomplete requests. It talks to every shard, not just to this node's.
    pub pending_bytes_per_shard: usize,
}

/// What all of a node's replicas may hold together. Their number changes as nodes come and go.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaBudgets {
    pub tail_bytes: usize,
    pub witness_bytes: usize,
    pub token_index_bytes: usize,
    /// What one link for entries can queue, so that all shards together do not overflow it.
    pub in_flight_bytes: usize,
    pub retained_log_bytes: u64,
    /// What the log may grow to for a node that is away.
    pub outage_log_bytes: u64,
}

impl ReplicaBudgets {
    pub fn divided_among(&self, shards: usize) -> ShardMemory {
        let shards = shards.max(1);
        let tail_bytes = (self.tail_bytes / shards).clamp(LEAST_SHARD_BYTES, 256 * MIB);
        ShardMemory {
            tail_bytes,
            witness_bytes: (self.witness_bytes / shards).clamp(LEAST_SHARD_BYTES, 1024 * MIB),
            token_index_bytes: self.token_index_bytes / shards,
            apply_batch_bytes: (tail_bytes / 4).min(MAX_APPLY_BATCH_BYTES),
            in_flight_bytes: (self.in_flight_bytes / shards).clamp(LEAST_SHARD_BYTES, 8 * MIB),
            retained_log_bytes: self.retained_log_bytes / shards as u64,
            outage_log_bytes: self.outage_log_bytes / shards as u64,
        }
    }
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
        // But the page cache keeps whole pages for single values, and loses them to every flush and
        // compaction. A leader makes far better use of the memory, so it may borrow from that half.
        let ceiling_bytes = config.memory_mb.map_or(memory_bytes / 3 * 5, |_| memory_bytes);
        let region = config.regions.get(usize::from(config.region()));
        let neighbours = config.nodes.iter().filter(|node| Some(&node.region) == region).count();
        let own_shards = usize::from(config.shards()).div_ceil(neighbours.max(1));
        let percent =
            |percent: usize| memory_bytes.saturating_sub(FIXED_BYTES).max(32 * MIB) / 100 * percent;
        // More than an equal share of a shared machine, since one node may lead every shard.
        let workers = config
            .workers
            .unwrap_or(cores.div_ceil(sharing + 1).min(32))
            .min(config.shards().into());
        let mut disk = DiskSettings::new(percent(share::STORE)).fitted_to(&config.data_dir);
        let files =
            SocketLimits::of_this_process().divide(config.max_connections, config.nodes.len());
        disk.open_files = files.disk;
        disk.replicas = own_shards;
        disk.store_threads = (workers / 4).max(1);
        let disk_share = (disk.store_bytes_per_s / sharing).max(64 * MIB);
        disk.filling_bytes_per_s =
            config.store_mb_per_s.map_or(disk.store_bytes_per_s, |mb| mb * MIB);
        disk.store_bytes_per_s = config.store_mb_per_s.map_or(disk_share, |mb| mb * MIB);
        disk.log_bytes = config.log_mb.map_or(disk.log_bytes, |mb| mb << 20);
        disk.erase_within = config.erase_within_s.map_or(disk.erase_within, Duration::from_secs);
        // An operator who asks for less log than any default wants the disk spared.
        let outage_log_bytes =
            if disk.log_bytes < LEAST_DEFAULT_LOG_BYTES { 0 } else { 8 * disk.log_bytes };
        let link_bytes = |links: usize| (percent(share::LINKS) / links).clamp(2 * MIB, 64 * MIB);
        // A shard has one follower in each other region, however many nodes those have. Its window
        // must hold a round trip's entries, or a distant follower falls behind for ever.
        let queues = QueueBounds {
            entries_bytes: link_bytes((config.regions.len() - 1).max(1)),
            other_bytes: link_bytes(config.nodes.len()),
        };
        let replicas = ReplicaBudgets {
            tail_bytes: percent(share::TAILS) / 2,
            witness_bytes: percent(share::WITNESSES),
            // A token that does not fit costs far more than a smaller cache does, so tokens may
            // take a part of what the caches borrow beyond the budget.
            token_index_bytes: percent(share::TOKENS) + (ceiling_bytes - memory_bytes) / 3,
            in_flight_bytes: queues.entries_bytes,
            retained_log_bytes: disk.log_bytes / 8,
            outage_log_bytes,
        };
        let cores_an_io_thread = if sharing == 1 { 2 } else { sharing + 2 };
        Resources {
            workers,
            io_threads: config.io_threads.unwrap_or((cores / cores_an_io_thread).clamp(1, 16)),
            is_alone: sharing == 1,
            own_shards,
            memory_bytes,
            ceiling_bytes,
            replicas,
            stream_bytes_per_worker: (disk.log_bytes / 8).min(percent(share::WITNESSES) as u64)
                / workers as u64,
            disk,
            inbox_bytes: percent(share::INBOXES).min(2048 * MIB),
            job_bytes: ceiling_bytes / 16,
            refusals_bytes: percent(share::REFUSALS).min(32 * MIB),
            queues,
            connections: files.redis,
            connection_bytes: percent(share::CONNECTIONS).clamp(160 * MIB, 2048 * MIB),
            cache_bytes_per_shard: percent(share::CACHES) / own_shards,
            pending_bytes_per_shard: (percent(share::PENDING) / usize::from(config.shards()))
                .clamp(MIB / 4, 64 * MIB),
        }
    }
}

/// Bootstrap nodes with this node's host in their address. All loopback addresses are one host.
fn nodes_on_this_machine(config: &Config) -> usize {
    fn host(address: &str) -> &str {
        let is_loopback =
            address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback());
        if is_loopback {
            "localhost"
        } else {
            address.rsplit_once(':').map_or(address, |(host, _)| host)
        }
    }
    let own =
        config.bootstrap_id().map_or("localhost", |id| host(&config.nodes[usize::from(id)].peer));
    config.nodes.iter().filter(|node| host(&node.peer) == own).count().max(1)
}

/// Physical memory, or the limit of this process's control group if that is lower.
fn machine_memory_bytes() -> usize {
    let number = |name| sysconf(name).ok().flatten().unwrap_or(0);
    let physical = number(SysconfVar::_PHYS_PAGES) * number(SysconfVar::PAGE_SIZE);
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = group_limit_bytes(&groups, |file| std::fs::read_to_string(file).ok());
    usize::try_from(physical).unwrap_or(0).min(limit.unwrap_or(usize::MAX))
}

/// The lowest limit of the `groups` and of those above them, such as a pod or a systemd slice. The
/// root counts too, because in a container the process's own group may appear there.
pub(super) fn group_limit_bytes(
    groups: &str,
    read: impl Fn(&Path) -> Option<String>,
) -> Option<usize> {
    let versions = [
        ("0::/", "/sys/fs/cgroup", "memory.max"),
        // Beyond this one nothing is killed, but the group's threads are put to sleep.
        ("0::/", "/sys/fs/cgroup", "memory.high"),
        (":memory:/", "/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
    ];
    let files = versions.into_iter().flat_map(|(marker, root, name)| {
        let own = groups.lines().find_map(|line| Some(line.split_once(marker)?.1));
        let ancestors = Path::new(own.unwrap_or_default()).ancestors();
        ancestors.map(move |group| Path::new(root).join(group).join(name))
    });
    files.filter_map(|file| read(&file)?.trim().parse().ok()).min()
}
