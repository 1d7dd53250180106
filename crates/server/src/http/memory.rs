//! What a node's memory is used for.

use onetrip_protocol::replica::Status;

use crate::node::Server;
use crate::serve::heap;

/// Each part's name and size. They add up to about the resident memory.
pub fn parts(server: &Server) -> Vec<(&'static str, f64)> {
    let statuses = server.shards.statuses();
    let sum = |part: fn(&Status) -> usize| statuses.iter().map(|it| part(&it.status)).sum();
    let figures = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = |name| {
        let kib = figures.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix(" kB"));
        kib.and_then(|kib| kib.trim().parse::<usize>().ok()).unwrap_or(0) << 10
    };
    let mut parts = vec![
        ("caches", sum(|it| it.cache_bytes)),
        ("tokens", sum(|it| it.token_index_bytes)),
        ("log_tails", sum(|it| it.tail_bytes)),
        ("witnesses", sum(|it| it.witness_bytes)),
        ("store", server.disk.memory_bytes()),
    ];
    let (known_bytes, own_bytes) = (parts.iter().map(|(_, it)| it).sum(), resident("RssAnon:"));
    // What is allocated and was never touched is not resident.
    let used_bytes = heap::allocated_bytes().min(own_bytes).max(known_bytes);
    parts.extend([
        ("other", used_bytes - known_bytes),
        ("allocator", own_bytes.saturating_sub(used_bytes)),
        ("program", resident("RssFile:") + resident("RssShmem:")),
    ]);
    parts.into_iter().map(|(name, bytes)| (name, bytes as f64)).collect()
}
