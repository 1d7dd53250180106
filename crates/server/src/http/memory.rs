//! What a node's memory is used for.

use onetrip_protocol::memory::Part;
use onetrip_protocol::replica::Status;

use crate::node::Server;
use crate::serve::heap;

/// Each part's name and size. They add up to about the resident memory.
pub fn parts(server: &Server) -> Vec<(&'static str, f64)> {
    let statuses = server.shards.statuses();
    let sum =
        |part: fn(&Status) -> usize| -> usize { statuses.iter().map(|it| part(&it.status)).sum() };
    let figures = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = |name| {
        let kib = figures.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix(" kB"));
        kib.and_then(|kib| kib.trim().parse::<usize>().ok()).unwrap_or(0) << 10
    };
    let mut parts = vec![
        ("tokens", sum(|it| it.token_index_bytes)),
        ("log_tails", sum(|it| it.tail_bytes)),
        ("witnesses", sum(|it| it.witness_bytes)),
        ("store", server.disk.memory_bytes()),
        ("jobs", onetrip_commands::job::ROOM.held_bytes()),
        ("links", Part::Links.bytes()),
        ("connections", Part::Connections.bytes()),
    ];
    let (cache_bytes, own_bytes) = (sum(|it| it.cache_bytes), resident("RssAnon:"));
    let total = |parts: &[(&str, usize)]| parts.iter().map(|(_, it)| it).sum::<usize>();
    // These two are mostly tables of zeros, which are resident only as far as they have been used.
    let left_bytes = own_bytes.saturating_sub(total(&parts) + cache_bytes);
    let request_bytes = Part::Requests.bytes().min(left_bytes);
    let ghost_bytes = Part::Caches.bytes().min(left_bytes - request_bytes);
    parts.extend([("caches", cache_bytes + ghost_bytes), ("requests", request_bytes)]);
    let known_bytes = total(&parts);
    // What is allocated and was never touched is not resident.
    let used_bytes = heap::allocated_bytes().min(own_bytes).max(known_bytes);
    parts.extend([
        ("other", used_bytes - known_bytes),
        ("allocator", own_bytes.saturating_sub(used_bytes)),
        ("program", resident("RssFile:") + resident("RssShmem:")),
    ]);
    parts.into_iter().map(|(name, bytes)| (name, bytes as f64)).collect()
}
