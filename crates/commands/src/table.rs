//! The commands that run on a shard: their names, arities and key positions.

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
    FirstTwo,
    All,
    AllButFirst,
    AllButLast,
    /// Keys alternate with values.
    Paired,
    /// As many as the second argument says.
    Counted,
    /// As many as the first argument says.
    Listed,
    /// The first argument, and then as many as the second says.
    StoredListed,
    /// As many as the second argument says. The first is a timeout.
    TimedListed,
    /// The first argument, and the one after the option STORE.
    Sorted,
    /// The argument after a subcommand, if there is one.
    Second,
    /// The first half of the arguments after the option STREAMS.
    Streams,
}

macro_rules! commands {
    ($($verb:ident $name:literal $arity:literal $writes:literal $keys:ident;)*) => {
        /// A verb's number is part of the wire format, so new ones go at the end.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Verb { $($verb),* }

        pub static COMMANDS: &[Spec] = &[$(Spec {
            verb: Verb::$verb,
            name: $name,
            arity: $arity,
            writes: $writes,
            keys: Keys::$keys,
        }),*];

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
    IncrByFloat "incrbyfloat" 3 true First;
    HIncrByFloat "hincrbyfloat" 4 true First;
    GetRange "getrange" 4 false First;
    SubStr "substr" 4 false First;
    SetRange "setrange" 4 true First;
    GetBit "getbit" 3 false First;
    SetBit "setbit" 4 true First;
    BitCount "bitcount" -2 false First;
    BitPos "bitpos" -3 false First;
    BitOp "bitop" -4 true AllButFirst;
    BitField "bitfield" -2 true First;
    BitFieldRo "bitfield_ro" -2 false First;
    Lcs "lcs" -3 false FirstTwo;
    Rename "rename" 3 true FirstTwo;
    RenameNx "renamenx" 3 true FirstTwo;
    Copy "copy" -3 true FirstTwo;
    Touch "touch" -2 false All;
    SAdd "sadd" -3 true First;
    SRem "srem" -3 true First;
    SIsMember "sismember" 3 false First;
    SMIsMember "smismember" -3 false First;
    SCard "scard" 2 false First;
    SMembers "smembers" 2 false First;
    SPop "spop" -2 true First;
    SRandMember "srandmember" -2 false First;
    SScan "sscan" -3 false First;
    SMove "smove" 4 true FirstTwo;
    SUnion "sunion" -2 false All;
    SInter "sinter" -2 false All;
    SDiff "sdiff" -2 false All;
    SUnionStore "sunionstore" -3 true All;
    SInterStore "sinterstore" -3 true All;
    SDiffStore "sdiffstore" -3 true All;
    SInterCard "sintercard" -3 false Listed;
    ZAdd "zadd" -4 true First;
    ZIncrBy "zincrby" 4 true First;
    ZRem "zrem" -3 true First;
    ZScore "zscore" 3 false First;
    ZMScore "zmscore" -3 false First;
    ZCard "zcard" 2 false First;
    ZRank "zrank" -3 false First;
    ZRevRank "zrevrank" -3 false First;
    ZCount "zcount" 4 false First;
    ZLexCount "zlexcount" 4 false First;
    ZRange "zrange" -4 false First;
    ZRevRange "zrevrange" -4 false First;
    ZRangeByScore "zrangebyscore" -4 false First;
    ZRevRangeByScore "zrevrangebyscore" -4 false First;
    ZRangeByLex "zrangebylex" -4 false First;
    ZRevRangeByLex "zrevrangebylex" -4 false First;
    ZRangeStore "zrangestore" -5 true FirstTwo;
    ZRemRangeByRank "zremrangebyrank" 4 true First;
    ZRemRangeByScore "zremrangebyscore" 4 true First;
    ZRemRangeByLex "zremrangebylex" 4 true First;
    ZPopMin "zpopmin" -2 true First;
    ZPopMax "zpopmax" -2 true First;
    ZMPop "zmpop" -4 true Listed;
    ZRandMember "zrandmember" -2 false First;
    ZUnion "zunion" -3 false Listed;
    ZInter "zinter" -3 false Listed;
    ZDiff "zdiff" -3 false Listed;
    ZUnionStore "zunionstore" -4 true StoredListed;
    ZInterStore "zinterstore" -4 true StoredListed;
    ZDiffStore "zdiffstore" -4 true StoredListed;
    ZInterCard "zintercard" -3 false Listed;
    ZScan "zscan" -3 false First;
    HScan "hscan" -3 false First;
    HRandField "hrandfield" -2 false First;
    LPush "lpush" -3 true First;
    RPush "rpush" -3 true First;
    LPushX "lpushx" -3 true First;
    RPushX "rpushx" -3 true First;
    LPop "lpop" -2 true First;
    RPop "rpop" -2 true First;
    LLen "llen" 2 false First;
    LRange "lrange" 4 false First;
    LIndex "lindex" 3 false First;
    LSet "lset" 4 true First;
    LInsert "linsert" 5 true First;
    LRem "lrem" 4 true First;
    LTrim "ltrim" 4 true First;
    LPos "lpos" -3 false First;
    LMove "lmove" 5 true FirstTwo;
    RPopLPush "rpoplpush" 3 true FirstTwo;
    LMPop "lmpop" -4 true Listed;
    Sort "sort" -2 true Sorted;
    SortRo "sort_ro" -2 false First;
    BLPop "blpop" -3 true AllButLast;
    BRPop "brpop" -3 true AllButLast;
    BLMove "blmove" 6 true FirstTwo;
    BRPopLPush "brpoplpush" 4 true FirstTwo;
    BLMPop "blmpop" -5 true TimedListed;
    BZPopMin "bzpopmin" -3 true AllButLast;
    BZPopMax "bzpopmax" -3 true AllButLast;
    BZMPop "bzmpop" -5 true TimedListed;
    Publish "publish" 3 true None;
    SPublish "spublish" 3 true None;
    FCall "fcall" -3 true Counted;
    FCallRo "fcall_ro" -3 false Counted;
    XAdd "xadd" -5 true First;
    XLen "xlen" 2 false First;
    XRange "xrange" -4 false First;
    XRevRange "xrevrange" -4 false First;
    XDel "xdel" -3 true First;
    XTrim "xtrim" -4 true First;
    XSetId "xsetid" -3 true First;
    XRead "xread" -4 false Streams;
    XReadGroup "xreadgroup" -7 true Streams;
    XGroup "xgroup" -2 true Second;
    XAck "xack" -4 true First;
    XPending "xpending" -3 false First;
    XClaim "xclaim" -6 true First;
    XAutoClaim "xautoclaim" -6 true First;
    XInfo "xinfo" -2 false Second;
}

impl Verb {
    pub(crate) fn spec(self) -> &'static Spec {
        &COMMANDS[self as usize]
    }
}

impl Spec {
    /// Whether a [job](crate::job) can do it.
    pub(crate) fn may_need_job(&self) -> bool {
        use Verb::*;
        matches!(self.verb, Rename | RenameNx | Copy | ZRangeStore)
            || matches!(self.verb, ZRemRangeByRank | ZRemRangeByScore | ZRemRangeByLex)
            || matches!(self.verb, SUnionStore | SInterStore | SDiffStore)
            || matches!(self.verb, ZUnionStore | ZInterStore | ZDiffStore)
    }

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
            // Cluster clients route by the channel.
            _ if self.verb == Verb::SPublish => (1, 1, 1),
            Keys::None | Keys::Counted | Keys::Listed | Keys::TimedListed | Keys::Streams => {
                (0, 0, 0)
            }
            Keys::Second => (2, 2, 1),
            Keys::First | Keys::StoredListed | Keys::Sorted => (1, 1, 1),
            Keys::FirstTwo => (1, 2, 1),
            Keys::All => (1, -1, 1),
            Keys::AllButFirst => (2, -1, 1),
            Keys::AllButLast => (1, -2, 1),
            Keys::Paired => (1, -1, 2),
        }
    }

    pub fn flags(&self) -> &'static [&'static str] {
        match (self.keys, self.writes) {
            _ if self.publishes() => &["pubsub", "fast"],
            (Keys::None, _) => &["fast"],
            (Keys::Counted, true) => &["noscript", "movablekeys"],
            (Keys::Counted, false) => &["readonly", "noscript", "movablekeys"],
            (Keys::Listed | Keys::StoredListed | Keys::Sorted, true) => &["write", "movablekeys"],
            (Keys::TimedListed | Keys::Streams, true) => &["write", "blocking", "movablekeys"],
            (Keys::Streams, false) => &["readonly", "blocking", "movablekeys"],
            _ if self.blocks() => &["write", "blocking"],
            (Keys::Listed, false) => &["readonly", "movablekeys"],
            (_, true) => &["write"],
            (_, false) => &["readonly"],
        }
    }

    /// The position of the word that says how many keys follow it, if there is one.
    pub fn key_count_position(&self) -> Option<i64> {
        match self.keys {
            Keys::Listed => Some(1),
            Keys::Counted | Keys::StoredListed | Keys::TimedListed => Some(2),
            _ => None,
        }
    }

    /// If its keys follow the word STREAMS: the position from which to look for that.
    pub fn streams_position(&self) -> Option<i64> {
        (self.keys == Keys::Streams).then_some(if self.writes { 4 } else { 1 })
    }

    pub(crate) fn is_for_streams(&self) -> bool {
        self.is_among(Verb::XAdd, Verb::XInfo)
    }

    /// Whether it may use the request's seed.
    pub(crate) fn draws(&self) -> bool {
        matches!(
            self.verb,
            Verb::Eval
                | Verb::EvalRo
                | Verb::FCall
                | Verb::FCallRo
                | Verb::SPop
                | Verb::SRandMember
                | Verb::ZRandMember
                | Verb::HRandField
        )
    }

    /// Whether its only key is a set, a sorted set or a list.
    pub(crate) fn is_for_one_collection(&self) -> bool {
        self.keys == Keys::First
            && (self.is_among(Verb::SAdd, Verb::ZScan) || self.is_among(Verb::LPush, Verb::LPos))
    }

    /// Whether Redis would wait for an element, outside a block or a script.
    pub(crate) fn blocks(&self) -> bool {
        self.is_among(Verb::BLPop, Verb::BZMPop)
    }

    /// Whether it may add to the keys. A blocking move or a group's read does not, and lets
    /// workers drain a queue.
    pub(crate) fn may_grow(&self) -> bool {
        use Verb::*;
        let only_removes = matches!(
            self.verb,
            Del | Unlink | GetDel | HDel | SRem | SPop | ZRem | LPop | RPop | LRem | LTrim | LMPop
        ) || self.is_among(Expire, PExpireAt)
            || self.is_among(ZRemRangeByRank, ZMPop)
            || matches!(self.verb, XDel | XTrim | XReadGroup | XAck | XClaim | XAutoClaim)
            || self.blocks();
        self.writes && !only_removes && !self.publishes()
    }

    /// Whether it only reads, and may have a long reply.
    pub(crate) fn reads_values(&self) -> bool {
        use Verb::*;
        let has_short_reply = matches!(self.verb, Exists | Type | Touch | Ping | Time | StrLen)
            || matches!(self.verb, HExists | HLen | HStrLen | GetBit | BitCount | BitPos)
            || matches!(
                self.verb,
                SIsMember | SCard | SInterCard | ZScore | ZInterCard | LLen | XLen
            )
            || self.is_among(Ttl, PExpireTime)
            || self.is_among(ZCard, ZLexCount);
        !self.writes && !has_short_reply
    }

    pub(crate) fn publishes(&self) -> bool {
        matches!(self.verb, Verb::Publish | Verb::SPublish)
    }

    fn is_among(&self, first: Verb, last: Verb) -> bool {
        (first as u8..=last as u8).contains(&(self.verb as u8))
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
    pub(crate) fn key_indexes(&self, args: &[impl AsRef<[u8]>]) -> Result<KeyIndexes, Reply> {
        // With a bad count there are no keys, and the command gives its own error when it runs.
        let listed = |at: usize| {
            let count = text::parse_integer(args[at].as_ref())
                .and_then(|count| usize::try_from(count).ok());
            count.filter(|&count| count < args.len() - at).unwrap_or(0)
        };
        let from = |next, left| KeyIndexes { next, left, gap: 0, step: 1 };
        let indexes = match self.keys {
            Keys::None => from(0, 0),
            Keys::First => from(0, 1),
            Keys::FirstTwo => from(0, 2),
            Keys::Second => from(1, usize::from(args.len() > 1)),
            Keys::Streams => {
                let (first, count) = crate::ops::streams::reading::key_range(args);
                from(first, count)
            }
            Keys::All => from(0, args.len()),
            Keys::AllButFirst => from(1, args.len() - 1),
            Keys::AllButLast => from(0, args.len() - 1),
            Keys::Paired => KeyIndexes { step: 2, ..from(0, args.len().div_ceil(2)) },
            Keys::Listed => from(1, listed(0)),
            Keys::StoredListed => KeyIndexes { gap: 1, ..from(0, 1 + listed(1)) },
            Keys::TimedListed => from(2, listed(1)),
            Keys::Sorted => match sort_destination(args) {
                Some(index) => KeyIndexes { gap: index - 1, ..from(0, 2) },
                None => from(0, 1),
            },
            Keys::Counted => match usize::try_from(text::integer(args[1].as_ref())?) {
                Ok(count) if count <= args.len() - 2 => from(2, count),
                Ok(_) => {
                    return Err(Reply::error(
                        "ERR Number of keys can't be greater than number of args",
                    ));
                }
                Err(_) => return Err(Reply::error("ERR Number of keys can't be negative")),
            },
        };
        for index in indexes.clone() {
            limits::check(
                "the key's size in bytes",
                args[index].as_ref().len(),
                limits::KEY_BYTES,
            )?;
        }
        Ok(indexes)
    }
}

/// The position among SORT's arguments of the key after its last STORE.
fn sort_destination(args: &[impl AsRef<[u8]>]) -> Option<usize> {
    let (mut at, mut destination) = (1, None);
    while at + 1 < args.len() {
        let is = |name| text::is(args[at].as_ref(), name);
        destination = is("STORE").then_some(at + 1).or(destination);
        at += if is("LIMIT") { 3 } else { 1 + usize::from(is("STORE") || is("BY") || is("GET")) };
    }
    destination
}

/// The positions of a command's keys among its arguments.
#[derive(Clone)]
pub(crate) struct KeyIndexes {
    next: usize,
    left: usize,
    /// How many more arguments to skip after the first key.
    gap: usize,
    step: usize,
}

impl Iterator for KeyIndexes {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        self.left = self.left.checked_sub(1)?;
        let after = self.next + self.step + std::mem::take(&mut self.gap);
        Some(std::mem::replace(&mut self.next, after))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for KeyIndexes {}
