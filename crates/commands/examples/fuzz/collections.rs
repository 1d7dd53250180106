//! Random commands on collections, lists and streams that are well enough formed to reach their
//! cells.

use bytes::Bytes;
use onetrip_commands::{Command, Moment, limits};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::requests::word;
use crate::scripts::pick;

/// `s` is a set's key, `z` a sorted set's, `l` a list's, `m` a member, `f` a score, `n` a number,
/// `x` a bound by bytes, `e` a stream's key, `i` an entry's id, and `w` any word. What follows `*`
/// is repeated, up to thousands of times.
const TEMPLATES: &str = "SADD s * m|SREM s * m|SMISMEMBER s * m|SPOP s n|SRANDMEMBER s n|\
    SMEMBERS s|SMOVE s s m|SSCAN s n COUNT n MATCH w|SUNION * s|SINTER * s|SDIFFSTORE s * s|\
    SUNIONSTORE s s s|SINTERCARD 2 s s LIMIT n|ZADD z * f m|ZADD z GT CH * f m|ZINCRBY z f m|\
    ZREM z * m|ZMSCORE z * m|ZRANK z m|ZCOUNT z f f|ZLEXCOUNT z x x|ZRANGE z n n WITHSCORES|\
    ZRANGE z f f BYSCORE REV LIMIT n n|ZRANGEBYLEX z x x|ZRANGESTORE z z n n|ZPOPMAX z n|\
    ZREMRANGEBYRANK z n n|ZREMRANGEBYSCORE z f f|ZREMRANGEBYLEX z x x|ZMPOP 2 z z MIN COUNT n|\
    ZSCAN z n COUNT n|ZRANDMEMBER z n WITHSCORES|ZUNION 3 z s z WEIGHTS f f f WITHSCORES|\
    ZINTERSTORE z 2 z s|ZDIFF 2 z z|DEL s z|RENAME z h|COPY s z REPLACE|PEXPIRE z n|SET s w|\
    LPUSH l * m|RPUSH l * n|LPOP l n|RPOP l|LRANGE l n n|LINDEX l n|LSET l n w|LTRIM l n n|\
    LINSERT l AFTER n m|LREM l n n|LPOS l n RANK n COUNT n|LMOVE l l LEFT RIGHT|RENAME l z|\
    LMPOP 2 l l RIGHT COUNT n|COPY l l REPLACE|SORT l ALPHA STORE l|SORT z LIMIT n n|DEL l|\
    XADD e MAXLEN n 1-> * m m|XDEL e * i|XTRIM e MINID i|XRANGE e i + COUNT n|XREVRANGE e i -|\
    XGROUP CREATE e n 0 MKSTREAM|XGROUP DESTROY e n|XREADGROUP GROUP n m STREAMS e >|XACK e n * i|\
    XREADGROUP GROUP 0 c COUNT n STREAMS e e i >|XCLAIM e n m 0 * i|XAUTOCLAIM e 0 m 0 i COUNT n|\
    XPENDING e 0 IDLE n i + n|XINFO STREAM e FULL COUNT n|COPY e e REPLACE|XSETID e i|\
    EVAL for/i=1,ARGV[1]+0/do/redis.call('XADD',KEYS[1],'1-\\42',i,i)/end 1 e n|\
    EVAL for/i=1,ARGV[1]+0/do/redis.call('LREM',KEYS[1],-1,i)/end 1 l n|\
    EVAL for/i=1,ARGV[1]+0/do/redis.call('BRPOPLPUSH',KEYS[1],KEYS[1],0)/end 1 l n|\
    EVAL for/i=1,ARGV[1]+0/do/redis.call('ZINCRBY',KEYS[1],i,i%999)/end 1 z n|\
    EVAL for/i=1,ARGV[1]+0/do/redis.call('SADD',KEYS[1],redis.call('SPOP',KEYS[1])..'')/end 1 s n|\
    EVAL for/i=1,ARGV[1]+0/do/redis.call('ZRANGE',KEYS[1],i,2*i,'WITHSCORES')/end 1 z n";

fn fill(random: &mut StdRng, letter: &str, padding: usize) -> Bytes {
    match letter {
        "s" => pick(random, "set set set {a}set").into(),
        "z" => pick(random, "board board board {a}board").into(),
        "l" => pick(random, "mail mail mail {a}mail").into(),
        "e" => pick(random, "log log log {a}log").into(),
        "i" => format!("1-{}", random.random_range(0..1 << 12)).into(),
        "1->" => "1-*".into(),
        "m" => format!("{}{}", "x".repeat(padding), random.random_range(0..20_000)).into(),
        "f" if random.random_ratio(1, 8) => pick(random, "inf -inf 0 -0 1e308 5e-324 0.1").into(),
        "f" => random.random_range(-1000..9000).to_string().into(),
        "n" => {
            ((random.random_range(-3..9i64) << random.random_range(0..16)) / 4).to_string().into()
        }
        "x" => format!("{}{}", pick(random, "( ["), random.random_range(0..10)).into(),
        "w" => word(random),
        text => text.replace('/', " ").into(),
    }
}

fn expand(random: &mut StdRng, template: &str, repeats: usize) -> Vec<Bytes> {
    let padding =
        *[0, 0, 0, 0, 0, 0, 100, limits::MEMBER_BYTES - 5].choose(random).expect("there are some");
    let (once, repeated) = template.split_once('*').unwrap_or((template, ""));
    let repeats = repeats.min(limits::EFFECT_BYTES / 4 / (padding + 40));
    let letters =
        once.split_whitespace().chain((0..repeats).flat_map(|_| repeated.split_whitespace()));
    letters.map(|letter| fill(random, letter, padding)).collect()
}

pub fn command(random: &mut StdRng) -> Vec<Bytes> {
    let (templates, repeats) =
        (Vec::from_iter(TEMPLATES.split('|')), 1 << random.random_range(0..15));
    let template = templates.choose(random).expect("there are some");
    expand(random, template, repeats)
}

/// What a seed's shard starts with. A seed has too few requests to grow a large collection by
/// chance.
pub fn stock(random: &mut StdRng) -> Vec<Command> {
    let (commands, members) = (random.random_range(0..10), 1 << random.random_range(0..12));
    let stock = |at: usize| {
        expand(random, ["ZADD z * f m", "SADD s * m", "RPUSH l * n m"][at % 3], members)
    };
    (0..commands)
        .map(stock)
        .filter_map(|words| Command::parse(&words, Moment::default()).ok())
        .collect()
}
