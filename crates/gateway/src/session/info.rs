//! INFO, with the fields of Redis's that monitoring reads and that mean something here.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::Reply;
use onetrip_commands::activity::{Load, Report};
use onetrip_driver::Uptime;

use super::describe::REDIS_VERSION;
use super::state::{Handled, Session};
use crate::key_count;
use crate::shared::Shared;
use crate::users::Order;

/// An INFO that does not name the keyspace makes do with a count of this age. Libraries send one as
/// they connect.
const INCIDENTAL_COUNT_AGE: Duration = Duration::from_secs(10);

fn names(wanted: &[Bytes], section: &str) -> bool {
    wanted.iter().any(|word| word.eq_ignore_ascii_case(section.as_bytes()))
}

fn shows(wanted: &[Bytes], section: &str) -> bool {
    let is_default = !section.eq_ignore_ascii_case("commandstats");
    is_default && (wanted.is_empty() || names(wanted, "default"))
        || [section, "all", "everything"].iter().any(|name| names(wanted, name))
}

impl Session {
    /// INFO outside a block, where it can wait for the keys to be counted.
    pub(super) fn info(&mut self, wanted: Vec<Bytes>) -> Handled {
        let [counts_keys, times_commands] =
            ["keyspace", "commandstats"].map(|it| shows(&wanted, it));
        if !counts_keys && !times_commands {
            return self.answer(info(&self.shared, self.order(), &wanted, &[]));
        }
        let is_incidental = wanted.is_empty() || names(&wanted, "default");
        let max_age = if is_incidental { INCIDENTAL_COUNT_AGE } else { Duration::ZERO };
        let (shared, reports) = (self.shared.clone(), self.poll(self.shared.admin.activity()));
        let order = self.order();
        self.answer_in_turn(async move {
            let count = async {
                if counts_keys {
                    key_count::refresh(&shared, max_age).await;
                }
            };
            let time = async { if times_commands { reports.await.ok() } else { None } };
            let ((), reports) = tokio::join!(count, time);
            Ok(info(&shared, order, &wanted, &reports.unwrap_or_default()))
        })
    }
}

/// The calls are this node's. Their time is the mean of the samples that all leaders have taken.
fn command_stats(shared: &Shared, reports: &[Report]) -> Vec<String> {
    let line = |(name, calls): (&str, u64)| {
        let (run_as, mut load) = (name.replace("evalsha", "eval"), Load::default());
        let sampled = reports.iter().flat_map(|report| &report.commands);
        sampled.filter(|(name, _)| *name == run_as).for_each(|(_, part)| load.add(*part));
        let each_us = if load.runs > 0.0 { 1e6 * load.seconds / load.runs } else { 0.0 };
        let total_us = each_us * calls as f64;
        format!("cmdstat_{name}:calls={calls},usec={total_us:.0},usec_per_call={each_us:.2}\r\n")
    };
    shared.command_counts.totals().into_iter().map(line).collect()
}

/// It shows the latest count of the keys, however old.
pub fn info(shared: &Shared, order: Order, wanted: &[Bytes], reports: &[Report]) -> Reply {
    let (gateway, client, map) = (shared.stats(), shared.client.stats(), shared.client.map());
    let (memory, key_count, errors) =
        (shared.admin.memory(), shared.key_count.latest(), shared.errors.totals());
    let completed = [
        &client.fast_writes,
        &client.ordered_writes,
        &client.fast_reads,
        &client.ordered_reads,
        &client.local_reads,
    ];
    let line = |field: &str, value: &dyn Display| format!("{field}:{value}\r\n");
    let mebibytes = |bytes: u64| format!("{:.2}M", bytes as f64 / f64::from(1 << 20));

    let [in_region, by_leader] = shared.services.stale_reads.counts();
    let directory = &shared.directory;
    let region = map.node(directory.own()).map(|own| &map.regions[usize::from(own.region)][..]);
    let mut own = vec![
        line("cluster_id", &format!("{:016x}", map.cluster)),
        line("region", &region.unwrap_or_default()),
        line("addresses_in_other_regions", &directory.elsewhere(&map).join(",")),
        line("once_ttl_s", &shared.client.once_ttl().as_secs()),
        line("request_timeout_ms", &shared.client.request_timeout().as_millis()),
        line("majority_heard_ms_ago", &shared.lease.silence_at(Uptime::now()).as_millis()),
        line("regions", &Vec::from_iter(map.open_regions().map(|it| it.1)).join(",")),
        line("shards", &map.shards()),
        line("fast_writes", &client.fast_writes.count()),
        line("ordered_writes", &client.ordered_writes.count()),
        line("local_reads", &client.local_reads.count()),
        line("stale_reads_in_region", &in_region),
        line("stale_reads_by_leader", &by_leader),
        line("order", &order.name()),
        line("commands_in_transactions", &client.across_shards),
        line("pending_commands", &client.pending),
    ];
    let mut keyspace = Vec::new();
    if let Some((count, age)) = key_count {
        own.push(line("keys_counted_seconds_ago", &age.as_secs()));
        own.push(line("keys_estimated", &0));
        let counts = format!("keys={},expires={},avg_ttl=0", count.keys, count.expiring);
        keyspace.extend((count.keys > 0).then(|| line("db0", &counts)));
    }
    let sections = [
        (
            "Server",
            vec![
                line("redis_version", &REDIS_VERSION),
                line("redis_mode", &"standalone"),
                line("onetrip_version", &env!("CARGO_PKG_VERSION")),
                line("process_id", &std::process::id()),
                line("uptime_in_seconds", &shared.started.elapsed().as_secs()),
            ],
        ),
        (
            "Clients",
            vec![
                line("connected_clients", &gateway.connections),
                line("blocked_clients", &shared.services.readers.blocked()),
                line("maxclients", &shared.limits.max_connections),
            ],
        ),
        (
            "Memory",
            vec![
                line("used_memory", &memory.resident_bytes),
                line("used_memory_human", &mebibytes(memory.resident_bytes)),
                line("used_memory_rss", &memory.resident_bytes),
                line("maxmemory", &memory.budget_bytes),
                line("maxmemory_human", &mebibytes(memory.budget_bytes)),
                line("maxmemory_policy", &"noeviction"),
            ],
        ),
        ("Persistence", vec![line("loading", &0)]),
        (
            "Stats",
            vec![
                line("total_connections_received", &gateway.accepted_connections),
                line(
                    "total_commands_processed",
                    &completed.iter().map(|times| times.count()).sum::<u64>(),
                ),
                line("rejected_connections", &gateway.refused_connections),
                line("evicted_keys", &0),
                line("total_error_replies", &errors.values().sum::<u64>()),
            ],
        ),
        ("Replication", vec![line("role", &"master"), line("connected_slaves", &0)]),
        ("Commandstats", command_stats(shared, reports)),
        (
            "Errorstats",
            errors
                .iter()
                .map(|(code, count)| format!("errorstat_{code}:count={count}\r\n"))
                .collect(),
        ),
        ("Cluster", vec![line("cluster_enabled", &0)]),
        ("Onetrip", own),
        ("Keyspace", keyspace),
    ];
    let shown = sections.into_iter().filter(|(name, _)| shows(wanted, name));
    Reply::bulk(
        shown
            .map(|(name, lines)| format!("# {name}\r\n{}", lines.concat()))
            .collect::<Vec<_>>()
            .join("\r\n"),
    )
}
