//! Errors for the commands of Redis that cannot be run here. Each names the command, and says why.

use crate::Reply;

/// What Onetrip lacks altogether, each with its commands.
const FEATURES: &[(&str, &str)] = &[
    (
        "streams",
        "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup \
         xrevrange xsetid xtrim",
    ),
    ("HyperLogLogs", "pfadd pfcount pfmerge"),
    (
        "geospatial indexes",
        "geoadd geodist geohash geopos georadius georadius_ro georadiusbymember \
         georadiusbymember_ro geosearch geosearchstore",
    ),
    ("functions; use EVAL", "fcall fcall_ro function"),
    ("a second database", "move swapdb"),
    ("Redis's serialized values", "dump migrate restore"),
];

/// The commands that a gateway answers itself, and which a script therefore cannot call.
const GATEWAY_COMMANDS: &str = "asking auth client cluster command dbsize discard exec feed \
    flushall flushdb hello info keys multi once onetrip psubscribe pubsub punsubscribe quit \
    randomkey readonly readwrite reset scan script select ssubscribe subscribe sunsubscribe \
    unsubscribe unwatch watch";

const QUOTED_BYTES: usize = 128;

fn is_among(names: &str, name: &[u8]) -> bool {
    names.split(' ').any(|known| name.eq_ignore_ascii_case(known.as_bytes()))
}

fn missing_feature(name: &[u8]) -> Option<&'static str> {
    FEATURES.iter().find(|(_, names)| is_among(names, name)).map(|&(feature, _)| feature)
}

fn quote(word: &[u8], room: usize) -> String {
    String::from_utf8_lossy(&word[..word.len().min(room)]).into_owned()
}

/// The answer to `argv`, whose command is in no table. It starts as Redis's does, which libraries
/// look for.
pub fn unknown_command(argv: &[impl AsRef<[u8]>]) -> Reply {
    let name = argv.first().map_or(&[][..], AsRef::as_ref);
    let start = format!("ERR unknown command '{}'", quote(name, QUOTED_BYTES));
    if let Some(feature) = missing_feature(name) {
        return Reply::error(format!("{start}: Onetrip does not support {feature}"));
    }
    let mut args = String::new();
    for word in argv.iter().skip(1) {
        if args.len() >= QUOTED_BYTES {
            break;
        }
        args += &format!("'{}' ", quote(word.as_ref(), QUOTED_BYTES - args.len()));
    }
    Reply::error(format!("{start}, with args beginning with: {args}"))
}

/// What releases up to 0.2.0 answered a script that called a command of pub/sub, and so what its
/// replay must. `None` for other commands.
pub fn without_pubsub(name: &[u8]) -> Option<Reply> {
    let names = "psubscribe publish pubsub punsubscribe spublish ssubscribe subscribe \
        sunsubscribe unsubscribe";
    let quoted = is_among(names, name).then(|| quote(name, QUOTED_BYTES))?;
    Some(Reply::error(format!(
        "ERR Unknown Redis command called from script: '{quoted}' (Onetrip does not support pub/sub)"
    )))
}

/// As [`unknown_command`], for `redis.call`. Redis's own errors do not say which command they mean.
pub fn unknown_in_script(name: &[u8]) -> Reply {
    let quoted = quote(name, QUOTED_BYTES);
    if is_among(GATEWAY_COMMANDS, name) {
        return Reply::error(format!(
            "ERR This Redis command is not allowed from script: '{quoted}'"
        ));
    }
    let why = missing_feature(name).map(|feature| format!(" (Onetrip does not support {feature})"));
    Reply::error(format!(
        "ERR Unknown Redis command called from script: '{quoted}'{}",
        why.unwrap_or_default()
    ))
}
