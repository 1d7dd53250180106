//! Draws commands of many shapes on a few keys of each type.

use crate::dice::Dice;
use crate::schedule::Options;

const SHAPES: usize = 34;
const LIST_SHAPES: usize = 16;
const STREAM_SHAPES: usize = 18;
const TYPES: &[&str] = &["string", "hash", "set", "zset"];
/// It depends on the time, on chance and on another key's deadline.
const SCRIPT: &str = "local left = redis.call('PTTL', KEYS[1]) \
    redis.call('SET', KEYS[2], left + math.random(100), 'PX', 300) \
    return {left, redis.call('TIME')}";

/// It deletes one of a stream's last entries, and acknowledges another.
const SETTLE: &str = "local last = redis.pcall('XREVRANGE', KEYS[1], '+', '-', 'COUNT', 3) \
    return last[3] and {redis.call('XDEL', KEYS[1], last[2][1]), \
    redis.call('XACK', KEYS[1], 'g', last[3][1])}";

pub struct Lines {
    dice: Dice,
    pub tags: usize,
    keys_per_type: usize,
    /// That a key has another tag than its command's.
    stray_chance: f64,
    pub longest_ttl_ms: u64,
    /// Whether collections outgrow their compact form, and strings a single cell.
    is_large: bool,
    shapes: Vec<(usize, u64)>,
    pub has_lists: bool,
    pub has_streams: bool,
}

impl Lines {
    pub fn new(mut dice: Dice, may_be_large: bool, options: Options) -> Lines {
        Lines {
            tags: dice.pick(&[1, 2, 4, 8, 16]),
            keys_per_type: dice.pick(&[1, 1, 2, 4]),
            stray_chance: dice.pick(&[0.0, 0.0, 0.02, 0.15]),
            longest_ttl_ms: dice.pick(&[100, 600, 3_000]),
            is_large: dice.chance(0.3) && may_be_large,
            shapes: dice.swarm(&Vec::from_iter((0..SHAPES).map(|shape| (shape, 2)))),
            has_lists: options.lists,
            has_streams: options.streams,
            dice,
        }
    }

    /// Now and then it is of another type than the one asked for.
    pub fn key(&mut self, tag: usize, of_type: &str) -> String {
        let dice = &mut self.dice;
        let tag = if dice.chance(self.stray_chance) { dice.below(self.tags) } else { tag };
        let of_type = if dice.chance(0.05) { dice.pick(TYPES) } else { of_type };
        format!("{{t{tag}}}{of_type}{}", dice.below(self.keys_per_type))
    }

    fn any_key(&mut self, tag: usize) -> String {
        let of_type = self.dice.pick(TYPES);
        self.key(tag, of_type)
    }

    /// A key that only [`Lines::queue_job`] uses, so that no job ever leaves the queues.
    pub fn queue(tag: usize) -> String {
        format!("{{t{tag}}}queue")
    }

    /// Adds a job to the tag's queue, and perhaps moves another job. If the block `may_build` a
    /// key, a script sometimes builds the queue's name.
    pub fn queue_job(&mut self, tag: usize, job: usize, may_build: bool) -> Vec<Vec<String>> {
        let is_stray = self.dice.chance(2.0 * self.stray_chance);
        let (own, other) = (
            Lines::queue(tag),
            Lines::queue(if is_stray { self.dice.below(self.tags) } else { tag }),
        );
        let [from, to] = [(); 2].map(|()| self.dice.pick(&["LEFT", "RIGHT"]));
        let mut lines = vec![words(&format!("RPUSH {own} {job}"))];
        if self.dice.chance(0.2) && may_build {
            return vec![words(&format!(
                "EVAL return(redis.call('RPUSH',KEYS[1]..'queue',ARGV[1])) 1 {{t{tag}}} {job}"
            ))];
        }
        lines.extend(
            self.dice.chance(0.5).then(|| words(&format!("LMOVE {other} {own} {from} {to}"))),
        );
        lines
    }

    fn draw_on_lists(&mut self, tag: usize) -> Vec<String> {
        let (list, list2, any) = (self.key(tag, "list"), self.key(tag, "list"), self.any_key(tag));
        let (dice, scale) = (&mut self.dice, if self.is_large { 40 } else { 1 });
        let (few, index) = (dice.below(20), dice.below(10 * scale));
        let count = dice.pick(&[1, 3, 4 * scale, 8 * scale]);
        let many = Vec::from_iter((few..few + count).map(|n| format!("e{}", n % 23))).join(" ");
        words(&match dice.below(LIST_SHAPES) {
            0 | 1 => format!("LPUSH {list} {many}"),
            2 | 3 => format!("RPUSH {list} {many}"),
            4 => format!("LPOP {list} {index}"),
            5 => format!("BRPOP {list} {list2} 0"),
            6 => format!("LRANGE {list} {few} {index}"),
            7 => format!("LTRIM {list} {index} -1"),
            8 => format!("LTRIM {list} 0 {index}"),
            9 => format!("LREM {list} {} e{few}", dice.pick(&[0, 1, -2])),
            10 => format!("LINSERT {list} AFTER e{few} e{index}"),
            11 => format!("LSET {list} {index} e{few}"),
            12 => format!("LMOVE {list} {list2} RIGHT LEFT"),
            13 => format!("PEXPIRE {list} {}", dice.spread(1..=self.longest_ttl_ms)),
            14 => format!("RENAME {list} {any}"),
            _ => format!("COPY {any} {list} REPLACE"),
        })
    }

    /// A stream from which nothing is removed.
    pub fn ledger(tag: usize) -> String {
        format!("{{t{tag}}}ledger")
    }

    /// Adds an entry to the tag's ledger, and answers its id.
    pub fn record(&mut self, tag: usize, block: usize) -> Vec<String> {
        let ledger = Lines::ledger(tag);
        words(&match self.dice.chance(0.3) {
            true => format!(
                "EVAL return(redis.call('XADD',KEYS[1],'*','block',ARGV[1])) 1 {ledger} {block}"
            ),
            false => format!("XADD {ledger} * block {block}"),
        })
    }

    fn draw_on_streams(&mut self, tag: usize, now_ms: u64) -> Vec<String> {
        let (stream, stream2, any) =
            (self.key(tag, "stream"), self.key(tag, "stream"), self.any_key(tag));
        let (dice, scale) = (&mut self.dice, if self.is_large { 40 } else { 1 });
        let (few, many, consumer) = (dice.below(6), dice.below(8 * scale), dice.below(3));
        let (idle_ms, ttl) = (dice.below(500), dice.spread(1..=self.longest_ttl_ms));
        let script = |body: &str| {
            vec!["EVAL".into(), body.into(), "1".into(), stream.clone(), many.to_string()]
        };
        words(&match dice.below(STREAM_SHAPES) {
            0 | 1 => format!("XADD {stream} * f {few}"),
            2 => format!("XADD {stream} MAXLEN {many} * f {few}"),
            3 => {
                return script(
                    "for i = 1, ARGV[1] do redis.pcall('XADD', KEYS[1], '*', 'f', i) end",
                );
            }
            4 => return script(SETTLE),
            5 => format!("XTRIM {stream} MINID {}", now_ms.saturating_sub(ttl)),
            6 | 7 => format!("XGROUP CREATE {stream} g 0 MKSTREAM"),
            8 => format!("XGROUP DESTROY {stream} g"),
            9 | 10 => format!("XREADGROUP GROUP g c{consumer} COUNT {many} STREAMS {stream} >"),
            11 => format!("XAUTOCLAIM {stream} g c{consumer} {idle_ms} 0 COUNT {}", few + 1),
            12 => format!("XPENDING {stream} g - + {few}"),
            13 => format!(
                "XREAD COUNT {few} STREAMS {stream} {stream2} {} 0",
                now_ms.saturating_sub(ttl)
            ),
            14 => format!("XINFO STREAM {stream} FULL"),
            15 => format!("PEXPIRE {stream} {ttl}"),
            16 => format!("RENAME {stream} {any}"),
            _ => format!("COPY {stream2} {stream} REPLACE"),
        })
    }

    pub fn draw(&mut self, tag: usize, now_ms: u64) -> Vec<String> {
        if self.has_streams && self.dice.chance(0.7) {
            return self.draw_on_streams(tag, now_ms);
        }
        if self.has_lists && self.dice.chance(0.7) {
            return self.draw_on_lists(tag);
        }
        let [string, string2, hash, set, set2, zset, zset2] =
            ["string", "string", "hash", "set", "set", "zset", "zset"].map(|it| self.key(tag, it));
        let (any, any2) = (self.any_key(tag), self.any_key(tag));
        let (dice, scale) = (&mut self.dice, if self.is_large { 40 } else { 1 });
        let digit = dice.below(10).to_string();
        let value = digit.repeat(dice.pick(&[1, 1, 3, 8, 40, 200, 125 * scale]));
        let (ttl, few) = (dice.spread(1..=self.longest_ttl_ms), dice.below(20));
        let (first, count) = (dice.below(200), dice.pick(&[1, 3, 8, 4 * scale, 8 * scale]));
        let many = |one: &dyn Fn(usize) -> String| {
            Vec::from_iter((first..first + count).map(one)).join(" ")
        };
        let line = match dice.weighted(&self.shapes) {
            0 => format!("SET {string} {value} GET"),
            1 => format!("SET {string} {value} GET PX {ttl}"),
            2 => format!("SET {string} {value} KEEPTTL"),
            3 => format!("INCR {string}"),
            4 => format!("APPEND {string} {value}"),
            5 => format!("SETRANGE {string} {} x", few * 8 * scale),
            6 => format!("GETEX {string} PX {ttl}"),
            7 => format!("GETDEL {string}"),
            8 => format!("MSETNX {string} {value} {string2} {value}"),
            9 => format!("MGET {string} {string2}"),
            10 => format!("HSET {hash} {}", many(&|n| format!("f{n} {digit}"))),
            11 => format!("HDEL {hash} {}", many(&|n| format!("f{n}"))),
            12 => format!("HINCRBY {hash} f{first} 1"),
            13 => format!("HLEN {hash}"),
            14 => format!("HGETALL {hash}"),
            15 => format!("HRANDFIELD {hash} {few}"),
            16 => format!("HSCAN {hash} 0 COUNT {}", few + 1),
            17 => format!("SADD {set} {}", many(&|n| format!("m{n}"))),
            18 => format!("SPOP {set} {few}"),
            19 => format!("SMOVE {set} {set2} m{first}"),
            20 => format!("SUNIONSTORE {set} {set} {set2}"),
            21 => format!("SSCAN {set} 0 COUNT {}", few + 1),
            22 => format!("ZADD {zset} {}", many(&|n| format!("{} m{n}", n * 7 % 13 + few))),
            23 => format!("ZPOPMIN {zset} {few}"),
            24 => format!("ZRANGESTORE {zset2} {zset} 0 {few}"),
            25 => format!("PEXPIRE {any} {ttl}"),
            26 => format!("PEXPIREAT {any} {}", now_ms + ttl - self.longest_ttl_ms / 8),
            27 => format!("PERSIST {any}"),
            28 => format!("PTTL {any}"),
            29 => format!("DEL {any}"),
            30 => format!("RENAME {any} {any2}"),
            31 => format!("COPY {any} {any2} REPLACE"),
            32 => {
                format!("EXISTS {}", Vec::from_iter((0..12).map(|_| self.any_key(tag))).join(" "))
            }
            _ => return vec!["EVAL".into(), SCRIPT.into(), "2".into(), any, string],
        };
        words(&line)
    }
}

fn words(line: &str) -> Vec<String> {
    line.split(' ').map(String::from).collect()
}
