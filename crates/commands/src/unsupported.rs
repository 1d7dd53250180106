//! Errors for the commands of Redis that cannot be run here. Each names the command, and says why.

use crate::header::Release;
use crate::op::Form;
use crate::program::Program;
use crate::table::{Spec, Verb};
use crate::{Op, Reply, text};

/// What Onetrip lacks altogether, each with its commands.
const FEATURES: &[(&str, &str)] = &[
    ("HyperLogLogs", "pfadd pfcount pfmerge"),
    (
        "geospatial indexes",
        "geoadd geodist geohash geopos georadius georadius_ro georadiusbymember \
         georadiusbymember_ro geosearch geosearchstore",
    ),
    ("a second database", "move swapdb"),
    ("Redis's serialized values", "dump migrate restore"),
];

/// What release 0.1.0 lacked besides [`LACKED_BY_0_2`], each with the feature that its error named.
const LACKED_BY_0_1: &[(Option<&str>, &str)] = &[
    (
        Some("lists"),
        "blmove blmpop blpop brpop brpoplpush lindex linsert llen lmove lmpop lpop lpos lpush \
         lpushx lrange lrem lset ltrim rpop rpoplpush rpush rpushx",
    ),
    (Some("blocking commands"), "bzmpop bzpopmax bzpopmin"),
    (None, "sort sort_ro"),
];

const LACKED_BY_0_2: &[(Option<&str>, &str)] = &[(
    Some("pub/sub"),
    "psubscribe publish pubsub punsubscribe spublish ssubscribe subscribe sunsubscribe unsubscribe",
)];

const LACKED_BY_0_5: &[(Option<&str>, &str)] =
    &[(Some("functions; use EVAL"), "fcall fcall_ro function")];

const LACKED_BY_0_6: &[(Option<&str>, &str)] = &[(
    Some("streams"),
    "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup \
         xrevrange xsetid xtrim",
)];

impl Spec {
    /// Whether release 0.6.0 refused it with so many arguments, though they are accepted now.
    pub(crate) fn had_fixed_arity(&self, arguments: usize) -> bool {
        matches!(self.verb, Verb::ZRank | Verb::ZRevRank) && arguments > 2
    }
}

impl Op {
    /// If release 0.5.0 could not run it: the error until an upgrade from that is finalized.
    pub fn refusal_until_upgraded(&self) -> Option<Reply> {
        let Form::Call { spec, argv } = &self.0 else { return None };
        let has = |name| argv.iter().skip(3).any(|word| text::is(word, name));
        let option = match spec.verb {
            _ if spec.is_for_streams() => "",
            _ if spec.had_fixed_arity(argv.len() - 1) => " WITHSCORE",
            Verb::Set if has("IFEQ") => " IFEQ",
            Verb::HScan if has("NOVALUES") && argv.len().is_multiple_of(2) => " NOVALUES",
            _ => return None,
        };
        let name = spec.name.to_uppercase();
        Some(Reply::error(format!(
            "ERR {name}{option} needs the upgrade to 0.7.0 to be finalized; run `onetrip upgrade --finalize`"
        )))
    }
}

/// The commands that a gateway answers itself, and which a script therefore cannot call.
const GATEWAY_COMMANDS: &str = "asking auth client cluster command dbsize discard exec feed \
    flushall flushdb function hello info keys multi once onetrip psubscribe pubsub punsubscribe \
    quit randomkey readonly readwrite reset scan script select ssubscribe subscribe sunsubscribe \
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

/// What the release that made `program` answered a script that called a command which came later,
/// and so what its replay must. `None` for other commands.
pub fn unknown_to_its_release(program: &Program, name: &[u8]) -> Option<Reply> {
    let lacked = LACKED_BY_0_1.iter().filter(|_| program.release < Release::V0_2);
    let lacked = lacked.chain(LACKED_BY_0_2.iter().filter(|_| program.release < Release::V0_3));
    let lacked = lacked.chain(LACKED_BY_0_5.iter().filter(|_| program.release < Release::V0_6));
    let mut lacked = lacked.chain(LACKED_BY_0_6.iter().filter(|_| program.release < Release::V0_7));
    lacked.find(|(_, names)| is_among(names, name)).map(|&(feature, _)| unknown_call(name, feature))
}

/// As [`unknown_command`], for `redis.call`. Redis's own errors do not say which command they mean.
pub fn unknown_in_script(name: &[u8]) -> Reply {
    if is_among(GATEWAY_COMMANDS, name) {
        let quoted = quote(name, QUOTED_BYTES);
        return Reply::error(format!(
            "ERR This Redis command is not allowed from script: '{quoted}'"
        ));
    }
    unknown_call(name, missing_feature(name))
}

fn unknown_call(name: &[u8], missing_feature: Option<&str>) -> Reply {
    let quoted = quote(name, QUOTED_BYTES);
    let why = missing_feature.map(|feature| format!(" (Onetrip does not support {feature})"));
    Reply::error(format!(
        "ERR Unknown Redis command called from script: '{quoted}'{}",
        why.unwrap_or_default()
    ))
}
