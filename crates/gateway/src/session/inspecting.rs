//! SLOWLOG, MEMORY and CONFIG, with which operators and their tools look at a server.

use bytes::Bytes;
use onetrip_commands::activity::{SLOW_FROM, SLOW_LOG_LENGTH, SlowRun};
use onetrip_commands::{Command, Reply, glob, is_option, limits, parse_integer};
use onetrip_transport::Access;

use super::state::{Handled, Session};
use super::verbs::unknown_subcommand;

const MOST_PATTERN_BYTES: usize = 4 << 10;

impl Session {
    /// Commands run at their leaders, so the log is that of the whole cluster.
    pub(super) fn slow_log(&mut self, args: &[Bytes]) -> Handled {
        let count = match (&args[0].to_ascii_uppercase()[..], &args[1..]) {
            (b"LEN", []) => None,
            (b"GET", []) => Some(10),
            (b"GET", [count]) => match parse_integer(count) {
                Some(count @ -1..) => Some(usize::try_from(count).unwrap_or(usize::MAX)),
                _ => return Err(Reply::error("ERR count should be greater than or equal to -1")),
            },
            (b"RESET", []) => {
                self.require(Access::Admin, "slowlog|reset")?;
                let sent = self.arrival_of_write()?;
                let cleared = self.shared.admin.call(vec!["CLEAR-SLOWLOG".into()], sent);
                return self.answer_in_turn(async { Ok(cleared.await) });
            }
            _ => return Err(unknown_subcommand("SLOWLOG", &args[0], "GET, LEN and RESET")),
        };
        let reports = self.poll(self.shared.admin.activity());
        self.answer_in_turn(async move {
            let mut runs =
                Vec::from_iter(reports.await?.into_iter().flat_map(|report| report.slow));
            runs.sort_by_key(|run| std::cmp::Reverse(run.ended_us));
            runs.truncate(SLOW_LOG_LENGTH);
            Ok(match count {
                Some(count) => Reply::Array(runs.into_iter().take(count).map(entry).collect()),
                None => Reply::Int(runs.len() as i64),
            })
        })
    }

    pub(super) fn memory(&mut self, args: &[Bytes]) -> Handled {
        let is_samples = |options: &[Bytes]| match options {
            [name, count] => is_option(name, "samples") && parse_integer(count) >= Some(0),
            _ => options.is_empty(),
        };
        match args {
            [usage, key, options @ ..] if is_option(usage, "usage") && is_samples(options) => {
                self.answer_read(key.clone(), Command::usage(key)?)
            }
            _ => Err(unknown_subcommand("MEMORY", &args[0], "USAGE key [SAMPLES count]")),
        }
    }

    /// CONFIG GET, for the settings of Redis that libraries and tools ask about.
    pub(super) fn config(&self, args: &[Bytes]) -> Result<Reply, Reply> {
        let [get, patterns @ ..] = args else { unreachable!("its arity is checked") };
        if !is_option(get, "get") || patterns.is_empty() {
            return Err(unknown_subcommand(
                "CONFIG",
                get,
                "GET; change settings with `onetrip config`",
            ));
        }
        let bytes = patterns.iter().map(|pattern| pattern.len() + 1).sum();
        limits::check("the patterns' size in bytes", bytes, MOST_PATTERN_BYTES)?;
        let settings = [
            ("appendonly", "yes".into()),
            ("appendfsync", "always".into()),
            ("cluster-enabled", "no".into()),
            ("databases", "1".into()),
            ("maxclients", self.shared.limits.max_connections.to_string()),
            ("maxmemory", self.shared.admin.memory().budget_bytes.to_string()),
            ("maxmemory-policy", "noeviction".into()),
            ("notify-keyspace-events", String::new()),
            ("proto-max-bulk-len", limits::VALUE_BYTES.to_string()),
            ("save", String::new()),
            ("slowlog-log-slower-than", SLOW_FROM.as_micros().to_string()),
            ("slowlog-max-len", SLOW_LOG_LENGTH.to_string()),
            ("timeout", "0".into()),
        ];
        let is_wanted = |name: &str| {
            patterns.iter().any(|it| glob::matches(&it.to_ascii_lowercase(), name.as_bytes()))
        };
        let wanted = settings.into_iter().filter(|(name, _)| is_wanted(name));
        Ok(Reply::Map(
            wanted.map(|(name, value)| (Reply::bulk(name), Reply::bulk(value))).collect(),
        ))
    }
}

/// A leader knows neither the client's address nor its name.
fn entry(run: SlowRun) -> Reply {
    let numbers = [run.ended_us, run.ended_us / 1_000_000, run.took_us];
    let words = Reply::Array(run.words.into_iter().map(Reply::Bulk).collect());
    let rest = [words, Reply::bulk("0.0.0.0:0"), Reply::bulk("")];
    Reply::Array(numbers.into_iter().map(|number| Reply::Int(number as i64)).chain(rest).collect())
}
