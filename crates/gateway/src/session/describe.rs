//! INFO and COMMAND.

use bytes::Bytes;
use onetrip_commands::{COMMANDS, Reply, Spec};

use super::verbs::{VERBS, Verb, unknown_subcommand};
use crate::gateway::Shared;

/// The Redis whose replies ours are tested against.
pub const REDIS_VERSION: &str = "7.0.15";
/// Bounds the reply to one COMMAND INFO.
const MAX_NAMES: usize = 1024;

pub fn info(shared: &Shared, wanted: &[Bytes]) -> Reply {
    let (gateway, client, map) = (shared.stats(), shared.client.stats(), shared.client.map());
    let text = |value: &dyn ToString| value.to_string();
    let sections = [
        (
            "Server",
            vec![
                ("redis_version", text(&REDIS_VERSION)),
                ("redis_mode", text(&"standalone")),
                ("onetrip_version", text(&env!("CARGO_PKG_VERSION"))),
                ("process_id", text(&std::process::id())),
                ("uptime_in_seconds", text(&shared.started.elapsed().as_secs())),
            ],
        ),
        (
            "Clients",
            vec![
                ("connected_clients", text(&gateway.connections)),
                ("maxclients", text(&shared.limits.max_connections)),
            ],
        ),
        ("Persistence", vec![("loading", text(&0))]),
        (
            "Stats",
            vec![
                ("total_connections_received", text(&gateway.accepted_connections)),
                ("rejected_connections", text(&gateway.refused_connections)),
            ],
        ),
        ("Replication", vec![("role", text(&"master")), ("connected_slaves", text(&0))]),
        ("Cluster", vec![("cluster_enabled", text(&0))]),
        (
            "Onetrip",
            vec![
                ("regions", map.regions.join(",")),
                ("shards", text(&map.shards())),
                ("fast_writes", text(&client.fast_writes.count())),
                ("ordered_writes", text(&client.ordered_writes.count())),
                ("pending_commands", text(&client.pending)),
            ],
        ),
    ];
    let asked = |name: &str| wanted.iter().any(|word| word.eq_ignore_ascii_case(name.as_bytes()));
    let all = wanted.is_empty() || ["all", "default", "everything"].into_iter().any(asked);
    let sections = sections.into_iter().filter(|(name, _)| all || asked(name)).map(|(name, fields)| {
        let lines: String = fields.into_iter().map(|(field, value)| format!("{field}:{value}\r\n")).collect();
        format!("# {name}\r\n{lines}")
    });
    Reply::bulk(sections.collect::<Vec<_>>().join("\r\n"))
}

pub fn command(args: &[Bytes]) -> Reply {
    let Some((subcommand, names)) = args.split_first() else { return Reply::Array(rows().collect()) };
    match (&subcommand.to_ascii_uppercase()[..], names.len()) {
        (b"COUNT", 0) => Reply::Int(all_names().count() as i64),
        (b"LIST", 0) => Reply::Array(all_names().map(Reply::bulk).collect()),
        (b"INFO", 0) => Reply::Array(rows().collect()),
        (b"INFO", ..=MAX_NAMES) => {
            Reply::Array(names.iter().map(|name| row(name).unwrap_or(Reply::Nil)).collect())
        }
        (b"DOCS", _) => Reply::Map(Vec::new()),
        _ => unknown_subcommand("COMMAND", subcommand, "COUNT, LIST, INFO and DOCS"),
    }
}

fn all_names() -> impl Iterator<Item = &'static str> {
    let own = VERBS.iter().filter(|(verb, _)| !matches!(verb, Verb::Post | Verb::Host));
    let own = own.map(|(_, about)| about.name).filter(|name| Spec::named(name.as_bytes()).is_none());
    COMMANDS.iter().map(|spec| spec.name).chain(own)
}

fn rows() -> impl Iterator<Item = Reply> {
    all_names().filter_map(|name| row(name.as_bytes()))
}

fn row(name: &[u8]) -> Option<Reply> {
    let (name, arity, flags, (first, last, step)) = match Spec::named(name) {
        Some(spec) => (spec.name, spec.arity, spec.flags(), spec.key_positions()),
        None => Verb::named(name)
            .map(Verb::about)
            .map(|about| (about.name, about.arity, &["noscript"][..], (0, 0, 0)))?,
    };
    let flags = flags.iter().map(|&flag| Reply::Status(flag.into())).collect();
    let mut row = vec![Reply::bulk(name), Reply::Int(arity.into()), Reply::Set(flags)];
    row.extend([first, last, step].map(Reply::Int));
    // ACL categories, tips, key specifications and subcommands.
    row.resize(10, Reply::Set(Vec::new()));
    Some(Reply::Array(row))
}
