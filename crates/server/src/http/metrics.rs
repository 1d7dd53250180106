//! `/metrics`. The parts of the node keep their own counts; this only reads them when asked.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use onetrip_pacing::Wait;
use onetrip_protocol::health::Condition;
use onetrip_protocol::ids::{MAX_REGIONS, Regions};
use onetrip_protocol::replica::{Counters, Status};
use onetrip_transport::{Losses, TrafficReport};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::admin::floor_us;
use crate::feed::Feed;
use crate::node::{NodeReport, NodeState, Server};
use crate::shards::ShardsStats;

pub fn render(server: &Server, feed: &Feed, is_restoring: bool) -> String {
    let mut registry = Registry::with_prefix("onetrip");
    registry.register_collector(Box::new(Reading {
        report: NodeReport { is_restoring, ..NodeReport::of(server) },
        shards: server.shards.stats(),
        node_state: server.node_state(),
        network_threads: server.endpoint.pool().busy_threads(),
        id: server.id,
        losses: server.endpoint.losses(),
        sent_by_region: Regions::all(MAX_REGIONS)
            .iter()
            .map(|it| server.endpoint.sent_to(it))
            .collect(),
        limits: limits(server),
        memory: super::memory::parts(server),
        nearly_full: server.full_disks.nearly_full(),
        feed_reach: feed.retention.reach(),
        witness_bytes_per_shard: server.shards.witness_bytes_per_shard(),
    }));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("writing to memory cannot fail");
    page
}

/// The gauges of what may run out: each one's name, its help, and its value if it has one.
fn limits(server: &Server) -> Vec<(&'static str, &'static str, Option<u64>)> {
    let (disk, tls) = (&server.disk, server.endpoint.tls());
    vec![
        ("disk_size_bytes", "The size of the data's file system.", disk.total_bytes()),
        ("disk_free_bytes", "How much of it is free.", disk.free_bytes()),
        (
            "disk_least_free_bytes",
            "With less free, the disk is nearly full.",
            Some(disk.least_free_bytes()),
        ),
        (
            "full_shards",
            "Shards whose growth this node refuses, since their disks are nearly full.",
            Some(server.full_disks.full_shard_count() as u64),
        ),
        (
            "backup_timestamp_seconds",
            "The moment of the newest backup that was taken through this node, or 0.",
            Some(crate::backup::age::newest_ms(disk) / 1000),
        ),
        (
            "certificate_end_timestamp_seconds",
            "When this node's certificate or its authority's ends; without TLS, never.",
            tls.and_then(|tls| tls.valid_until_s()?.try_into().ok()).or(Some(u64::MAX)),
        ),
    ]
}

#[derive(Debug)]
struct Reading {
    report: NodeReport,
    shards: ShardsStats,
    node_state: Arc<NodeState>,
    network_threads: usize,
    id: u16,
    losses: Vec<(u16, Losses)>,
    sent_by_region: Vec<[u64; TrafficReport::LANE_NAMES.len()]>,
    nearly_full: BTreeSet<u16>,
    limits: Vec<(&'static str, &'static str, Option<u64>)>,
    feed_reach: std::time::Duration,
    witness_bytes_per_shard: usize,
    memory: Vec<(&'static str, f64)>,
}

impl Collector for Reading {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut out = Out(encoder);
        self.gateway(&mut out)?;
        self.waits(&mut out)?;
        self.replicas(&mut out)?;
        self.cluster(&mut out)?;
        self.links(&mut out)?;
        for &(name, help, value) in &self.limits {
            value.map_or(Ok(()), |value| out.gauge(name, help, value as f64))?;
        }
        let help = "Lines of the log that were dropped, since standard error took none.";
        out.counter("stderr_dropped_lines", help, crate::serve::logging::dropped_lines())?;
        self.machine(&mut out)
    }
}

impl Reading {
    fn gateway(&self, out: &mut Out) -> fmt::Result {
        let stats = &self.report.gateway;
        let help = "Time to complete a request of this node's Redis clients, by the path that \
                    completed it.";
        let mut family =
            out.0.encode_descriptor("request_seconds", help, None, MetricType::Histogram)?;
        for (kind, path, histogram) in [
            ("write", "fast", &stats.fast_writes),
            ("write", "ordered", &stats.ordered_writes),
            ("read", "local", &stats.local_reads),
            ("read", "fast", &stats.fast_reads),
            ("read", "ordered", &stats.ordered_reads),
        ] {
            let bounds = onetrip_driver::Histogram::BOUNDS_MS
                .iter()
                .map(|&ms| ms as f64 / 1e3)
                .chain([f64::INFINITY]);
            let buckets: Vec<_> =
                bounds.zip(histogram.buckets.iter().copied().chain(std::iter::repeat(0))).collect();
            let (labels, sum) = ([("kind", kind), ("path", path)], histogram.sum_us as f64 / 1e6);
            family.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                sum,
                histogram.count(),
                &buckets,
                None,
            )?;
        }
        let failures = [("tryagain", stats.try_again), ("unknown", stats.unknown)];
        out.counters("request_failures", "Requests that got no answer.", "error", failures)?;
        let help = "Shards for which requests of this region wait for their leaders' credit.";
        out.gauge("shards_short_of_credit", help, stats.scarce_shards as f64)?;
        out.gauge("requests_pending", "Requests under way.", stats.pending as f64)
    }

    fn waits(&self, out: &mut Out) -> fmt::Result {
        let help = "Time that requests and their answers spend at each stage of this node.";
        let mut family =
            out.0.encode_descriptor("wait_seconds", help, None, MetricType::Histogram)?;
        for wait in Wait::ALL {
            let (counts, labels) = (wait.counts(), [("stage", wait.name())]);
            family.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                counts.sum.as_secs_f64(),
                counts.buckets.iter().map(|(_, count)| count).sum(),
                &counts.buckets,
                None,
            )?;
        }
        let threads = [("network", self.network_threads), ("shard", self.shards.threads)];
        let threads = threads.map(|(kind, count)| (kind, count as f64));
        out.gauges("busy_threads", "Threads that the load is spread over.", "kind", threads)
    }

    fn replicas(&self, out: &mut Out) -> fmt::Result {
        let replicas = &self.report.replicas;
        let mut by_shard = |name, help, value: &dyn Fn(&Status) -> u64| {
            let values = replicas
                .iter()
                .map(|replica| (replica.shard.to_string(), value(&replica.status) as f64));
            out.gauges(name, help, "shard", values)
        };
        by_shard(
            "shard_serving",
            "1 if this node leads the shard, has recovered it, and lets users in.",
            &|s| (s.serving && !self.report.is_restoring).into(),
        )?;
        by_shard("shard_recovering", "1 if it leads and is still recovering.", &|s| {
            (s.is_leader && !s.serving).into()
        })?;
        by_shard("shard_voter", "1 if this replica votes. Its joining may not be over.", &|s| {
            s.is_voter.into()
        })?;
        by_shard("shard_whole", "1 if this node leads, and any minority could be lost.", &|s| {
            (s.is_whole && !s.voters.iter().any(|it| self.nearly_full.contains(&it.node()))).into()
        })?;
        by_shard("shard_has_leader", "1 if this replica knows of a leader.", &|s| {
            s.leader.is_some().into()
        })?;
        by_shard("shard_hot_key", "1 while one key is being written from many places.", &|s| {
            s.hot_key.is_some().into()
        })?;
        by_shard("log_lag_entries", "Entries logged and not committed.", &|s| {
            s.last_index.saturating_sub(s.committed)
        })?;
        by_shard("unordered_writes", "Writes that this leader has yet to commit.", &|s| {
            s.unordered_writes as u64
        })?;
        by_shard("log_tail_bytes", "Entries logged and not yet in the store.", &|s| {
            s.tail_bytes as u64
        })?;
        by_shard("token_index_bytes", "Memory of the index of ONCE tokens.", &|s| {
            s.token_index_bytes as u64
        })?;
        by_shard("cache_bytes", "Memory of this replica's cache of keys and values.", &|s| {
            s.cache_bytes as u64
        })?;
        by_shard("witness_records", "Records that the witness holds.", &|s| {
            s.witness_records as u64
        })?;
        by_shard("witness_bytes", "Memory of the witness's records.", &|s| s.witness_bytes as u64)?;
        out.gauge(
            "witness_limit_bytes",
            "A shard's witness refuses records beyond this.",
            self.witness_bytes_per_shard as f64,
        )?;

        // By shard, because a replica that moves away takes its counts with it.
        let mut by_shard = |name, help, count: fn(&Counters) -> u64| {
            let counts = replicas
                .iter()
                .map(|replica| (replica.shard.to_string(), count(&replica.status.counters)));
            out.counters(name, help, "shard", counts)
        };
        by_shard("elections", "Elections won. A handoff is not one.", |c| c.elections_won)?;
        by_shard("recovered_writes", "Writes that a new leader replayed from witnesses.", |c| {
            c.recovered_writes
        })?;
        by_shard("executed_writes", "Writes run as leader.", |c| c.executed_writes)?;
        by_shard("repeated_writes", "Retries of writes that were already logged.", |c| {
            c.repeated_writes
        })?;
        by_shard("hot_writes", "Writes to hot keys, which skip the witnesses.", |c| c.hot_writes)?;
        by_shard("loose_tokens", "ONCE tokens that could not be packed, and so cost more.", |c| {
            c.loose_tokens
        })?;
        by_shard("reads", "Reads answered as leader.", |c| c.reads)?;
        by_shard("cold_requests", "Requests that waited for a disk read.", |c| c.cold_requests)?;
        by_shard("refused_requests", "Requests that a full leader turned away.", |c| {
            c.refused_full
        })?;
        by_shard(
            "held_writes",
            "Times that a write of a bulk load waited for a slow follower.",
            |c| c.held_for_followers,
        )?;
        by_shard("witness_accepts", "Records accepted.", |c| c.witness_accepts)?;
        by_shard(
            "snapshots_installed",
            "Times that the replica was filled from a snapshot.",
            |c| c.snapshots_installed,
        )?;
        by_shard(
            "late_snapshots",
            "Snapshots that were sent in vain, since the log after them could not be kept.",
            |c| c.late_snapshots,
        )?;
        by_shard(
            "missed_records",
            "Times that the replica asked for whole entries, since its witness lacked a write.",
            |c| c.missed_records,
        )?;

        let help = "Times that this node, as leader or witness, kept a write off the fast path.";
        let mut family =
            out.0.encode_descriptor("fast_path_denials", help, None, MetricType::Counter)?;
        for replica in replicas {
            let (shard, counters) = (replica.shard.to_string(), &replica.status.counters);
            for (reason, count) in [
                ("leader_conflict", counters.slow_conflict),
                ("witnesses_changing", counters.slow_quorum_changing),
                ("new_leader", counters.slow_new_leader),
                ("witness_conflict", counters.witness_conflicts),
                ("witness_full", counters.witness_full),
            ] {
                let labels = [("shard", &*shard), ("reason", reason)];
                family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }
        }
        Ok(())
    }

    fn cluster(&self, out: &mut Out) -> fmt::Result {
        let NodeState { map, geography, up, health, .. } = &*self.node_state;
        let Some((map, own)) = map.as_ref().and_then(|map| Some((map, map.node(self.id)?))) else {
            return Ok(());
        };
        let own_health = health.of(self.id);
        let is = |condition| f64::from(own_health.condition == condition);
        out.gauge(
            "node_stalled",
            "1 while this node's disk or a worker is stuck.",
            is(Condition::Stalled),
        )?;
        out.gauge(
            "node_slow",
            "1 while this node lags far behind its peers, or lately did.",
            is(Condition::Slow).max(own_health.delays_requests().into()),
        )?;
        let error_ms = self.report.clock_error_ms;
        out.gauge(
            "clock_error_seconds",
            "How far this node's wall clock is ahead of the majority's, or 0 if they agree.",
            error_ms.unwrap_or(0) as f64 / 1000.0,
        )?;
        out.gauge(
            "date_unknown",
            "1 while this node cannot tell what a majority's clocks say.",
            f64::from(error_ms.is_none()),
        )?;
        out.gauge(
            "config_disagrees",
            "1 while this node's config disagrees with the cluster's users or settings.",
            f64::from(self.report.config_problem.is_some()),
        )?;
        let load = f64::from(own_health.load as u8);
        out.gauge("node_load", "0 if light, 1 if busy enough to spread leaders, 2 if full.", load)?;
        out.gauge("map_version", "The version of the cluster map.", map.version as f64)?;
        out.gauge("shards", "Shards in the whole cluster.", map.shards().into())?;
        let peers = map.present().map(|node| (&*node.name, f64::from(up.contains(&node.id))));
        out.gauges("peer_up", "1 if heartbeats arrive from that node.", "peer", peers)?;
        let round_trips = map.open_regions().filter_map(|(region, name)| {
            Some((name, f64::from(geography.rtt_us(own.region, region)?) / 1e6))
        });
        out.gauges(
            "round_trip_seconds",
            "The least recent round trip from this region.",
            "to",
            round_trips,
        )?;
        match floor_us(geography, own.region, map.copies()) {
            Some(us) => out.gauge(
                "floor_seconds",
                "The round trip to the nearest majority.",
                f64::from(us) / 1e6,
            ),
            None => Ok(()),
        }
    }

    fn links(&self, out: &mut Out) -> fmt::Result {
        let Some(map) = &self.node_state.map else { return Ok(()) };
        let peers = || {
            let losses = |id| self.losses.iter().find(|it| it.0 == id).map(|it| it.1);
            map.present().map(move |node| (&*node.name, losses(node.id).unwrap_or_default()))
        };
        let help = "Packets with data that were sent to that node.";
        let sent = peers().map(|(name, losses)| (name, losses.sent_packets));
        out.counters("peer_sent_packets", help, "peer", sent)?;
        let help = "Those of them that were lost, and so were sent again.";
        let resent = peers().map(|(name, losses)| (name, losses.resent_packets));
        out.counters("peer_resent_packets", help, "peer", resent)?;
        let on_quic = peers().map(|(name, losses)| (name, f64::from(losses.is_on_quic)));
        out.gauges("peer_on_quic", "1 while the link to that node uses QUIC.", "peer", on_quic)?;
        let help = "Bytes sent to the nodes of that region, without the headers of packets.";
        let mut family =
            out.0.encode_descriptor("region_sent_bytes", help, None, MetricType::Counter)?;
        for (region, name) in map.open_regions() {
            let by_lane = &self.sent_by_region[usize::from(region)];
            for (lane, bytes) in TrafficReport::LANE_NAMES.into_iter().zip(by_lane) {
                let labels = [("to", name), ("lane", lane)];
                family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(bytes, None)?;
            }
        }
        Ok(())
    }

    fn machine(&self, out: &mut Out) -> fmt::Result {
        let NodeReport { disk, usage, traffic, version, .. } = &self.report;
        let mut below = 0;
        let totals = disk
            .sync_buckets
            .iter()
            .map(|&(us, total)| (us as f64 / 1e6, total))
            .chain([(f64::INFINITY, disk.syncs)]);
        let buckets: Vec<_> = totals
            .map(|(bound, total)| (bound, total - std::mem::replace(&mut below, total)))
            .collect();
        out.0
            .encode_descriptor(
                "fsync_seconds",
                "Time to write and sync one batch of the log.",
                None,
                MetricType::Histogram,
            )?
            .encode_histogram::<NoLabelSet>(
                disk.sync_us_total as f64 / 1e6,
                disk.syncs,
                &buckets,
                None,
            )?;
        let written = [("log", disk.log_bytes_written), ("store", disk.store_bytes_written)];
        out.counters("disk_written_bytes", "Bytes written to the disk.", "part", written)?;
        let used = [("log", disk.log_bytes as f64), ("store", disk.store_bytes as f64)];
        out.gauges("disk_used_bytes", "Size on the disk.", "part", used)?;
        let help = "How far back the log is kept for the change feed; 0 while nobody uses it.";
        out.gauge("feed_retained_seconds", help, self.feed_reach.as_secs_f64())?;
        let sent = TrafficReport::LANE_NAMES.into_iter().zip(traffic.sent_by_lane);
        out.counters("sent_bytes", "Bytes sent between nodes.", "lane", sent)?;
        let dropped = [
            ("client", self.shards.dropped_client_batches),
            ("peer", self.shards.dropped_peer_batches),
        ];
        out.counters(
            "dropped_batches",
            "Input dropped because the shards' queues were full.",
            "from",
            dropped,
        )?;
        let help = "Messages that could not be decoded.";
        out.counters("malformed_messages", help, "to", [("shards", self.shards.malformed)])?;
        out.gauge(
            "queue_delay_seconds",
            "The longest recent wait for a shard's thread.",
            self.shards.queue_delay_us as f64 / 1e6,
        )?;
        out.gauge("memory_bytes", "Resident memory.", usage.rss_bytes as f64)?;
        out.gauges("memory_part_bytes", "What it is used for.", "part", self.memory.clone())?;
        out.gauge(
            "memory_budget_bytes",
            "The setting memory_mb, or else five sixths of the memory.",
            self.report.memory_budget_bytes as f64,
        )?;
        out.gauges("version", "Always 1.", "version", [(&**version, 1.0)])?;
        out.0
            .encode_descriptor(
                "cpu_seconds",
                "CPU time of the process.",
                None,
                MetricType::Counter,
            )?
            .encode_counter::<NoLabelSet, _, u64>(&usage.cpu_seconds, None)
    }
}

struct Out<'a>(DescriptorEncoder<'a>);

impl Out<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (impl AsRef<str>, f64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.into_iter().try_for_each(|(which, value)| {
            family.encode_family(&[(label, which.as_ref())])?.encode_gauge(&value)
        })
    }

    fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&count, None)
    }

    fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        counts: impl IntoIterator<Item = (impl AsRef<str>, u64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        counts.into_iter().try_for_each(|(which, count)| {
            family
                .encode_family(&[(label, which.as_ref())])?
                .encode_counter::<NoLabelSet, _, u64>(&count, None)
        })
    }
}
