//! COMMAND.

use bytes::Bytes;
use onetrip_commands::{COMMANDS, Op, Reply, Spec, is_option};

use super::verbs::{VERBS, Verb, unknown_subcommand};

/// The Redis whose replies ours are tested against.
pub const REDIS_VERSION: &str = "7.0.15";
/// Bounds the reply to one COMMAND INFO.
const MAX_NAMES: usize = 1024;

pub fn command(args: &[Bytes]) -> Result<Reply, Reply> {
    let Some((subcommand, names)) = args.split_first() else {
        return Ok(Reply::Array(rows().collect()));
    };
    Ok(match (&subcommand.to_ascii_uppercase()[..], names.len()) {
        (b"COUNT", 0) => Reply::Int(all_names().count() as i64),
        (b"LIST", 0) => Reply::Array(all_names().map(Reply::bulk).collect()),
        (b"INFO", 0) => Reply::Array(rows().collect()),
        (b"INFO", ..=MAX_NAMES) => {
            Reply::Array(names.iter().map(|name| row(name).unwrap_or(Reply::Nil)).collect())
        }
        (b"GETKEYS", 1..) => keys_of(names),
        (b"DOCS", _) => Reply::Map(Vec::new()),
        _ => {
            return Err(unknown_subcommand(
                "COMMAND",
                subcommand,
                "COUNT, LIST, INFO, GETKEYS and DOCS",
            ));
        }
    })
}

/// Of a command under ONCE, only the first: cluster clients route by these keys, and would refuse
/// to send a trade between players in different slots, which any node can run.
fn keys_of(words: &[Bytes]) -> Reply {
    let (words, most) = match Verb::named(&words[0]) {
        Some(Verb::Once) if words.len() > 4 && is_option(&words[2], "px") => (&words[4..], 1),
        Some(Verb::Once) if words.len() > 2 => (&words[2..], 1),
        _ => (words, usize::MAX),
    };
    let keys: Vec<Reply> = match (Verb::named(&words[0]), Spec::named(&words[0])) {
        (Some(Verb::Watch), _) => words[1..].iter().map(Reply::bulk).collect(),
        (Some(_), None) => Vec::new(),
        (None, None) => return Reply::error("ERR Invalid command specified"),
        (_, Some(_)) => match Op::parse(words.to_vec()) {
            Ok(op) => op.keys().take(most).map(Reply::bulk).collect(),
            Err(_) => return Reply::error("ERR Invalid number of arguments specified for command"),
        },
    };
    if keys.is_empty() {
        Reply::error("ERR The command has no key arguments")
    } else {
        Reply::Array(keys)
    }
}

fn all_names() -> impl Iterator<Item = &'static str> {
    let own = VERBS.iter().filter(|(verb, _)| !matches!(verb, Verb::Post | Verb::Host));
    let own =
        own.map(|(_, about)| about.name).filter(|name| Spec::named(name.as_bytes()).is_none());
    COMMANDS.iter().map(|spec| spec.name).chain(own)
}

fn rows() -> impl Iterator<Item = Reply> {
    all_names().filter_map(|name| row(name.as_bytes()))
}

fn row(name: &[u8]) -> Option<Reply> {
    let (name, arity, flags, (first, last, step)) = match Spec::named(name) {
        Some(spec) => (spec.name, spec.arity, spec.flags(), spec.key_positions()),
        None => {
            let verb = Verb::named(name)?;
            let (flags, keys): (&[&str], _) = match verb {
                // The position is right for all but scripts. `movablekeys` says that GETKEYS knows
                // better.
                Verb::Once => (&["write", "noscript", "movablekeys"], (3, 3, 1)),
                Verb::Watch => (&["noscript"], (1, -1, 1)),
                Verb::SSubscribe | Verb::SUnsubscribe => (&["pubsub", "noscript"], (1, -1, 1)),
                _ => (&["noscript"], (0, 0, 0)),
            };
            (verb.about().name, verb.about().arity, flags, keys)
        }
    };
    // Clients fall back on the positions where there is no specification, so only keys that move
    // need one.
    let specifications = Spec::named(name.as_bytes()).map_or(Vec::new(), key_specifications);
    let flags = flags.iter().map(|&flag| Reply::Status(flag.into())).collect();
    let mut row = vec![Reply::bulk(name), Reply::Int(arity.into()), Reply::Set(flags)];
    row.extend([first, last, step].map(Reply::Int));
    // ACL categories, tips, key specifications and subcommands.
    let none = || Reply::Set(Vec::new());
    row.extend([none(), none(), Reply::Set(specifications), none()]);
    Some(Reply::Array(row))
}

/// Says where the keys are that follow their count, or the word STREAMS.
fn key_specifications(spec: &Spec) -> Vec<Reply> {
    let map = |fields: Vec<(&str, Reply)>| {
        Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
    };
    let step = |kind, spec| map(vec![("type", Reply::bulk(kind)), ("spec", map(spec))]);
    let specification = |begin, kind, how: [(&'static str, i64); 3]| {
        let flags: &[&str] =
            if spec.writes { &["RW", "access", "update"] } else { &["RO", "access"] };
        map(vec![
            ("flags", Reply::Set(flags.iter().map(|&flag| Reply::Status(flag.into())).collect())),
            ("begin_search", begin),
            ("find_keys", step(kind, how.map(|(name, number)| (name, Reply::Int(number))).into())),
        ])
    };
    if let Some(from) = spec.streams_position() {
        let keyword = vec![("keyword", Reply::bulk("STREAMS")), ("startfrom", Reply::Int(from))];
        let half = [("lastkey", -1), ("keystep", 1), ("limit", 2)];
        return vec![specification(step("keyword", keyword), "range", half)];
    }
    let Some(counted_at) = spec.key_count_position() else { return Vec::new() };
    let (at, first) =
        (|index| step("index", vec![("index", Reply::Int(index))]), spec.key_positions().0);
    let single = (first > 0)
        .then(|| specification(at(first), "range", [("lastkey", 0), ("keystep", 1), ("limit", 0)]));
    let counted = specification(
        at(counted_at),
        "keynum",
        [("keynumidx", 0), ("firstkey", 1), ("keystep", 1)],
    );
    single.into_iter().chain([counted]).collect()
}
