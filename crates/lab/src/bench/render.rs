//! A report as text.

use std::fmt::{self, Display, Formatter};

use super::report::{FAILED_MS, Latency, OverFloor, PerWrite, RegionReport, Report};
use super::tally::Series;

pub fn millis(ms: f64) -> String {
    if ms >= FAILED_MS { "failed".into() } else { format!("{ms:.1}") }
}

fn percent(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| format!("{:.2}%", share * 100.0))
}

/// One line of a table with a column for each region.
pub(super) fn row(label: &str, cells: impl IntoIterator<Item = String>) -> String {
    cells.into_iter().fold(format!("{label:36}"), |line, cell| line + &format!("{cell:>10}"))
}

impl Series {
    pub fn label(self) -> &'static str {
        match self {
            Series::PlayerWrites => "player writes",
            Series::StayingWrites => "staying players' writes",
            Series::MovingWrites => "moving players' writes",
            Series::StayingReads => "staying players' reads",
            Series::MovingReads => "moving players' reads",
            Series::VisitedWrites => "own, after one abroad",
            Series::LocalRewards => "rewards, host at home",
            Series::RacedWrites => "own, raced by a device",
            Series::WritesFromAbroad => "writes from abroad",
            Series::RewardsFromAbroad => "rewards, host abroad",
            Series::SecondDevices => "second devices' writes",
            Series::Trades => "trades",
            Series::PairReads => "reads of two players",
            Series::BackToBack => "back-to-back writes",
            Series::Pipelined => "pipelined writes",
            Series::Move1 => "1st write after a move",
            Series::Move2 => "2nd write after a move",
            Series::Move3 => "3rd write after a move",
            Series::Reads => "reads",
            Series::SignUps => "sign-ups",
            Series::ColdWrites => "cold players' writes",
            Series::LoginStrings => "logins' strings",
            Series::Logins => "logins",
            Series::ColdReads => "cold players' reads",
            Series::GuildWrites => "guild writes",
            Series::HotWrites => "hot-key writes",
            Series::HotReads => "hot-key reads",
        }
    }
}

impl Report {
    fn by_region(
        &self,
        f: &mut Formatter<'_>,
        label: &str,
        cell: impl Fn(&RegionReport) -> String,
    ) -> fmt::Result {
        writeln!(f, "{}", row(label, self.regions.iter().map(cell)))
    }

    fn latencies(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.by_region(f, "ms, from a client in", |region| region.region.clone())?;
        self.by_region(f, "the floor", |region| millis(region.floor_ms))?;
        let all: std::collections::BTreeSet<Series> =
            self.regions.iter().flat_map(|region| region.series.keys().copied()).collect();
        for series in all {
            let mut line = |label: &str, name: &str, pick: fn(&Latency) -> f64| {
                let cell = |region: &RegionReport| {
                    region.series.get(&series).map_or("-".into(), |times| millis(pick(times)))
                };
                self.by_region(f, &format!("{label:24}{name}"), cell)
            };
            line(series.label(), "p50", |times| times.p50_ms)?;
            if !matches!(series, Series::Move1 | Series::Move2 | Series::Move3) {
                line("", "p99", |times| times.p99_ms)?;
            }
            if matches!(
                series,
                Series::PlayerWrites
                    | Series::Reads
                    | Series::GuildWrites
                    | Series::HotWrites
                    | Series::Trades
                    | Series::PairReads
            ) {
                line("", "p99.9", |times| times.p999_ms)?;
            }
        }
        self.by_region(f, "player writes over the floor p50", |region| {
            millis(region.over_floor_ms.p50)
        })?;
        self.by_region(f, "  p99 in the median second", |region| {
            millis(region.over_floor_ms.p99_in_median_second)
        })?;
        self.by_region(f, "  p99 over the run", |region| millis(region.over_floor_ms.p99))?;
        self.by_region(f, "player writes within floor + 10 ms", |region| {
            percent(Some(region.within_10_ms))
        })?;
        self.by_region(f, "all writes on the fast path", |region| percent(region.fast_share))?;
        writeln!(f, "\nfrom link delays alone, with the leader in {}:", self.leader_region)?;
        self.by_region(f, "  Raft through the leader", |region| millis(region.model_ms.raft))?;
        self.by_region(f, "  CURP, superquorum", |region| millis(region.model_ms.superquorum))?;
        self.by_region(f, "  ordered, direct acks", |region| millis(region.model_ms.direct))?;
        self.by_region(f, "  CURP, named witnesses", |region| millis(region.model_ms.named))
    }

    fn packets(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut network: Vec<f64> = self.packets_per_s.iter().map(|sent| sent.network).collect();
        network.sort_by(f64::total_cmp);
        let Some(most) = network.last() else { return Ok(()) };
        let loopback =
            self.packets_per_s.iter().map(|sent| sent.loopback).sum::<f64>() / self.writes_per_s;
        writeln!(
            f,
            "packets    a generator's machine sent {:.0}/s to the network at the median, \
             {most:.0}/s at most; {loopback:.2} a write on loopback",
            network[network.len() / 2]
        )
    }

    fn tokens(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let third = (self.load.seconds / 3).max(1);
        match (self.load.once, self.once_ttl_s) {
            (false, _) => writeln!(f, "tokens     none: writes were sent without ONCE"),
            (true, Some(ttl)) if self.tokens_expired == Some(true) => {
                writeln!(f, "tokens     expired after {ttl} s")
            }
            (true, Some(ttl)) => writeln!(
                f,
                "tokens     THE RUN WAS TOO SHORT FOR TOKENS TO EXPIRE through it, which takes \
                 {ttl} s; set once_ttl_s = {third}"
            ),
            (true, None) => writeln!(
                f,
                "tokens     the cluster does not say when they expire; unless once_ttl_s is about \
                 {third}, the run was too short for that"
            ),
        }
    }

    fn totals(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report { writes_per_s, offered_writes_per_s, reads_per_s, checks, lab, .. } = self;
        writeln!(
            f,
            "rate       {writes_per_s:.0} writes/s of {offered_writes_per_s:.0} offered, and \
             {reads_per_s:.0} reads/s"
        )?;
        if let Some((path, fast)) = self.write_path.as_ref().zip(self.fast_share) {
            writeln!(
                f,
                "paths      {} fast, {} ordered (write_path = {path}); of players' writes at least \
                 {} fast",
                percent(Some(fast)),
                percent(Some(1.0 - fast)),
                percent(self.player_fast_share)
            )?;
        }
        if let Some(reads) = &self.home_reads {
            writeln!(
                f,
                "home reads {} local; p50 {} ms, mean {} ms, p99 {} ms",
                percent(Some(reads.local_share)),
                millis(reads.latency.p50_ms),
                millis(reads.mean_ms),
                millis(reads.latency.p99_ms)
            )?;
        }
        if let Some(cost) = &self.per_write {
            writeln!(
                f,
                "a write    {:.0} us of server CPU, {:.0} disk bytes, {:.0} WAN bytes",
                cost.cpu_us, cost.disk_bytes, cost.wan_bytes
            )?;
            if cost.proxy_cpu_us > 0.0 {
                writeln!(f, "           {:.0} us of CPU in onetrip proxy", cost.proxy_cpu_us)?;
            }
        }
        self.packets(f)?;
        self.tokens(f)?;
        let Report { refused, lost, requests, .. } = self;
        let share = 100.0 * *refused as f64 / (*requests).max(1) as f64;
        writeln!(
            f,
            "refused    {refused} of {requests} requests ({share:.4}%), and {lost} lost a \
             connection"
        )?;
        let failures: Vec<String> =
            self.failures.iter().map(|(why, count)| format!("{count} {why:?}")).collect();
        let repeats = if self.repeats > 0 {
            format!("; {} repeats under ONCE", self.repeats)
        } else {
            String::new()
        };
        writeln!(
            f,
            "given up   {}{repeats}",
            if failures.is_empty() { "none".into() } else { failures.join(", ") }
        )?;
        self.errors.iter().try_for_each(|(text, count)| writeln!(f, "{count:10} x {text}"))?;
        writeln!(
            f,
            "checked    {} replies and the final state of {} players: {} wrong",
            checks.replies, checks.players_read_back, checks.wrong
        )?;
        checks.examples.iter().try_for_each(|example| writeln!(f, "WRONG      {example}"))?;
        write!(f, "{}", checks.floor)?;
        let links = lab
            .link_lateness
            .map(|late| format!(", links {:.2} ms late", late.p99_ms))
            .unwrap_or_default();
        writeln!(
            f,
            "the lab    at p99, requests left {:.2} ms late{links}; generator {:.1} cores, machine \
             {:.0}% busy",
            lab.send_lag.p99_ms,
            lab.generator_cores,
            lab.machine_busy * 100.0
        )?;
        lab.bottlenecks.iter().try_for_each(|why| writeln!(f, "THE LAB WAS A BOTTLENECK: {why}"))
    }

    /// The main figures as NAME=VALUE on one line. Latencies are of player writes, in ms over the
    /// floor, in whichever region was worst.
    pub fn summary(&self) -> String {
        let worst = |pick: fn(&OverFloor) -> f64| {
            self.regions.iter().map(|region| pick(&region.over_floor_ms)).fold(f64::MIN, f64::max)
        };
        let cost = |pick: fn(&PerWrite) -> f64| self.per_write.as_ref().map_or(f64::NAN, pick);
        let figures = [
            ("writes_per_s", self.writes_per_s, 0),
            ("p50_over", worst(|over| over.p50), 1),
            ("p99_over_in_median_second", worst(|over| over.p99_in_median_second), 1),
            ("p99_over", worst(|over| over.p99), 1),
            ("fast_percent", 100.0 * self.fast_share.unwrap_or(f64::NAN), 2),
            ("refused", self.refused as f64, 0),
            ("cpu_us", cost(|cost| cost.cpu_us), 1),
            ("wan_bytes", cost(|cost| cost.wan_bytes), 0),
            ("disk_bytes", cost(|cost| cost.disk_bytes), 0),
            ("wrong", self.checks.wrong as f64, 0),
        ];
        let mut line =
            figures.map(|(name, value, digits)| format!("{name}={value:.digits$}")).join(" ");
        let others = [
            ("trade", Series::Trades),
            ("pair_read", Series::PairReads),
            ("hot_key", Series::HotWrites),
        ];
        for (name, series) in others {
            let p99s =
                self.regions.iter().filter_map(|region| Some(region.series.get(&series)?.p99_ms));
            line.extend(p99s.reduce(f64::max).map(|p99| format!(" {name}_p99_ms={p99:.1}")));
        }
        line
    }

    /// One line a second.
    pub fn timeline_text(&self) -> String {
        let names: String =
            self.regions.iter().map(|region| format!("{:>16}", region.region)).collect();
        let mut text = format!(
            "second    acked refused    lost  failed wait ms  gap ms     fast{names}   (player \
             writes, p50/p99)\n"
        );
        for second in &self.timeline {
            let failed: u64 = second.player_writes.iter().map(|writes| writes.failed).sum();
            let fast = percent(second.fast_share);
            text += &format!(
                "{:6}{:9}{:8}{:8}{failed:8}{:>8}{:8}{fast:>9}",
                second.second,
                second.acknowledged,
                second.refused,
                second.lost,
                millis(second.longest_wait_ms),
                second.longest_gap_ms
            );
            for writes in &second.player_writes {
                text += &format!(
                    "{:>16}",
                    format!("{}/{}", millis(writes.p50_ms), millis(writes.p99_ms))
                );
            }
            text.push('\n');
        }
        text
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.latencies(f)?;
        writeln!(f)?;
        self.totals(f)?;
        self.windows.iter().try_for_each(|window| write!(f, "{window}"))
    }
}
