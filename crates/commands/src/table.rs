//! The commands that run on a shard: their names, arities and key positions.

use std::iter::StepBy;
use std::ops::Range;

use crate::{Reply, limits, text};

/// One row of the answer to Redis's COMMAND.
#[derive(Debug, PartialEq, Eq)]
pub struct Spec {
    pub(crate) verb: Verb,
    /// In lower case.
    pub name: &'static str,
    /// The number of words, the name included. `-n` means at least `n`.
    pub arity: i8,
    pub writes: bool,
    keys: Keys,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Keys {
    None,
    First,
    All,
    /// Keys alternate with values.
    Paired,
    /// As many as the second argument says.
    Counted,
}

macro_rules! commands {
    ($($verb:ident $name:literal $arity:literal $writes:literal $keys:ident;)*) => {
        /// A verb's number is part of the wire format, so new ones go at the end.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Verb { $($verb),* }

        pub static COMMANDS: &[Spec] =
            &[$(Spec { verb: Verb::$verb, name: $name, arity: $arity, writes: $writes, keys: Keys::$keys }),*];

        fn verb_named(lower_case: &str) -> Option<Verb> {
            match lower_case {
                $($name => Some(Verb::$verb),)*
                _ => None,
            }
        }
    };
}

commands! {
    Get "get" 2 false First;
    Set "set" -3 true First;
    SetNx "setnx" 3 true First;
    SetEx "setex" 4 true First;
    PSetEx "psetex" 4 true First;
    GetSet "getset" 3 true First;
    GetDel "getdel" 2 true First;
    GetEx "getex" -2 true First;
    MGet "mget" -2 false All;
    MSet "mset" -3 true Paired;
    MSetNx "msetnx" -3 true Paired;
    Append "append" 3 true First;
    StrLen "strlen" 2 false First;
    Incr "incr" 2 true First;
    IncrBy "incrby" 3 true First;
    Decr "decr" 2 true First;
    DecrBy "decrby" 3 true First;
    HSet "hset" -4 true First;
    HSetNx "hsetnx" 4 true First;
    HMSet "hmset" -4 true First;
    HGet "hget" 3 false First;
    HMGet "hmget" -3 false First;
    HGetAll "hgetall" 2 false First;
    HDel "hdel" -3 true First;
    HExists "hexists" 3 false First;
    HLen "hlen" 2 false First;
    HKeys "hkeys" 2 false First;
    HVals "hvals" 2 false First;
    HIncrBy "hincrby" 4 true First;
    HStrLen "hstrlen" 3 false First;
    Del "del" -2 true All;
    Unlink "unlink" -2 true All;
    Exists "exists" -2 false All;
    Type "type" 2 false First;
    Expire "expire" -3 true First;
    PExpire "pexpire" -3 true First;
    ExpireAt "expireat" -3 true First;
    PExpireAt "pexpireat" -3 true First;
    Ttl "ttl" 2 false First;
    PTtl "pttl" 2 false First;
    ExpireTime "expiretime" 2 false First;
    PExpireTime "pexpiretime" 2 false First;
    Persist "persist" 2 true First;
    Eval "eval" -3 true Counted;
    EvalSha "evalsha" -3 true Counted;
    EvalRo "eval_ro" -3 false Counted;
    EvalShaRo "evalsha_ro" -3 false Counted;
    Ping "ping" -1 false None;
    Echo "echo" 2 false None;
    Time "time" 1 false None;
}

impl Verb {
    pub(crate) fn spec(self) -> &'static Spec {
        &COMMANDS[self as usize]
    }
}

impl Spec {
    /// Looks a command up, in any case.
    pub fn named(name: &[u8]) -> Option<&'static Spec> {
        let mut buffer = [0; 16];
        let lower_case = buffer.get_mut(..name.len())?;
        lower_case.copy_from_slice(name);
        lower_case.make_ascii_lowercase();
        verb_named(str::from_utf8(lower_case).ok()?).map(Verb::spec)
    }

    /// The first key, the last key and the step between keys, as COMMAND gives them.
    pub fn key_positions(&self) -> (i64, i64, i64) {
        match self.keys {
            Keys::None | Keys::Counted => (0, 0, 0),
            Keys::First => (1, 1, 1),
            Keys::All => (1, -1, 1),
            Keys::Paired => (1, -1, 2),
        }
    }

    pub fn flags(&self) -> &'static [&'static str] {
        match (self.keys, self.writes) {
            (Keys::None, _) => &["fast"],
            (Keys::Counted, true) => &["noscript", "movablekeys"],
            (Keys::Counted, false) => &["readonly", "noscript", "movablekeys"],
            (_, true) => &["write"],
            (_, false) => &["readonly"],
        }
    }

    pub(crate) fn is_script(&self) -> bool {
        self.keys == Keys::Counted
    }

    /// Whether it takes this many arguments after its name.
    pub(crate) fn accepts(&self, arguments: usize) -> bool {
        let wanted = usize::from(self.arity.unsigned_abs()) - 1;
        arguments == wanted || self.arity < 0 && arguments > wanted
    }

    pub(crate) fn wrong_arity(&self) -> Reply {
        Reply::error(format!("ERR wrong number of arguments for '{}' command", self.name))
    }

    /// Which of `args` are keys. They must be of a number that it accepts.
    pub(crate) fn key_indexes(&self, args: &[impl AsRef<[u8]>]) -> Result<StepBy<Range<usize>>, Reply> {
        let indexes = match self.keys {
            Keys::None => (0..0).step_by(1),
            Keys::First => (0..1).step_by(1),
            Keys::All => (0..args.len()).step_by(1),
            Keys::Paired => (0..args.len()).step_by(2),
            Keys::Counted => match usize::try_from(text::integer(args[1].as_ref())?) {
                Ok(count) if count <= args.len() - 2 => (2..2 + count).step_by(1),
                Ok(_) => return Err(Reply::error("ERR Number of keys can't be greater than number of args")),
                Err(_) => return Err(Reply::error("ERR Number of keys can't be negative")),
            },
        };
        for index in indexes.clone() {
            limits::check("the key's size in bytes", args[index].as_ref().len(), limits::KEY_BYTES)?;
        }
        Ok(indexes)
    }
}
