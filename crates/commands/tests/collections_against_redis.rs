//! Random commands on sets, sorted sets and lists must get the same replies here as from a real
//! redis-server 7.0: alone, in blocks and in scripts, on one shard and across two, with trees from
//! one leaf to several levels, and with lists from one run of ids to the most. Half of
//! the commands that a job can do are done by one, however small they are.

mod common;

use std::collections::BTreeSet;

use common::redis::Redis;
use common::{Shard, op};
use onetrip_commands::{COMMANDS, Command, Key, Moment, Reply};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// `s` is a set's key, `z` a sorted set's, `l` that of a sorted set with one score, and `k` any of
/// the first two. `m` is a member, `f` a score, `i` a rank, `n` a count, and `b` and `x` are bounds
/// by score and by bytes. What follows `?` is left out half the time, and `a/b` is either word.
const TEMPLATES: &str = "SADD s m m m|SADD s m|SREM s m m|SISMEMBER s m|SMISMEMBER s m m|SCARD s|\
    SMEMBERS s|SMOVE s s m|SUNION/SINTER/SDIFF s s ? s|SUNIONSTORE/SINTERSTORE/SDIFFSTORE s s ? s|\
    SINTERCARD 2 s s ? LIMIT n|ZADD z f m f m f m|ZADD z NX/XX/GT/LT CH/XX/INCR f m|\
    ZADD z CH f m f m|ZINCRBY z f m|ZINCRBY z f m|ZREM z m m|ZSCORE/ZRANK/ZREVRANK z m|\
    ZMSCORE z m m|ZCARD z|ZCOUNT z b b|ZRANGE/ZREVRANGE z i i ? WITHSCORES|\
    ZRANGE z i i REV ? WITHSCORES|ZRANGE z b b BYSCORE REV/WITHSCORES ? LIMIT i i|\
    ZRANGEBYSCORE/ZREVRANGEBYSCORE z b b ? WITHSCORES ? LIMIT i i|ZRANGESTORE z z i i ? REV|\
    ZRANGESTORE z z b b BYSCORE ? REV ? LIMIT i i|ZREMRANGEBYRANK z i i|ZREMRANGEBYSCORE z b b|\
    ZPOPMIN/ZPOPMAX z ? n|ZMPOP 2 z z MIN/MAX ? COUNT n|ZADD l 5 m 5 m 5 m|ZLEXCOUNT l x x|\
    ZREMRANGEBYLEX l x x|ZRANGEBYLEX/ZREVRANGEBYLEX l x x ? LIMIT i i|\
    ZRANGE l x x BYLEX ? REV ? LIMIT i i|ZRANGESTORE z l x x BYLEX|\
    ZUNION/ZINTER/ZDIFF 2 k k ? WITHSCORES|\
    ZUNION/ZINTER 3 k k k WITHSCORES ? WEIGHTS f f f ? AGGREGATE MIN/MAX/SUM|\
    ZUNIONSTORE/ZINTERSTORE z 2 k k ? WEIGHTS f f ? AGGREGATE MIN/MAX/SUM|ZDIFFSTORE z 2 k k|\
    ZINTERCARD 2 k k ? LIMIT n|TYPE/PERSIST/EXISTS k|EXPIRE k 5000000|TTL k|COPY/RENAMENX z z|\
    COPY s s REPLACE";
/// Each is checked by a rule of its own, since Redis's answer cannot be foreseen.
const UNFORESEEABLE: &str =
    "SPOP s ? n|SRANDMEMBER s ? i|ZRANDMEMBER z ? i ? WITHSCORES|SSCAN s|ZSCAN z";
/// These put another type under a key, or take the key away.
const UPSETS: &str =
    "DEL k|SET k m|HSET k m m|RENAME k k|SUNIONSTORE z s|ZUNIONSTORE s 1 z|SADD z m|ZADD s f m";
/// `q` is a list's key, `e` an end of a list, and `t` a timeout.
const LIST_TEMPLATES: &str = "LPUSH/RPUSH q m ? m m|LPUSHX/RPUSHX q m ? m|LPOP/RPOP q ? n|LLEN q|\
    LRANGE q i i|LRANGE q 0 -1|LINDEX q i|LSET q i m|LINSERT q BEFORE/AFTER m m|\
    LINSERT q BEFORE/AFTER m m|LREM q 0/1/-1/2/-3 m|LREM q 0/1/-1/2/-3 m|LREM q i m|LTRIM q i i|\
    LTRIM q n -1/-2/-200|LPOS q m ? RANK -2/-1/1/2/0 ? COUNT n ? MAXLEN i|LPOS q m COUNT 0|\
    LMOVE q q e e|RPOPLPUSH q q|LMPOP 2 q q e ? COUNT n|SORT/SORT_RO q ? ALPHA ? DESC ? LIMIT i i|\
    SORT q/s/z ALPHA/ASC/DESC ? LIMIT i i ? GET #/none GET # ? STORE q|\
    SORT q/z BY none ASC/DESC ? LIMIT i i ? STORE q|TYPE/PERSIST/EXISTS q|EXPIRE q 5000000|TTL q|\
    COPY/RENAMENX q q|COPY q q REPLACE";
/// Only for blocks, where they do not wait. The rest put another type under a key.
const LIST_UPSETS: &str = "BLPOP/BRPOP q q t|BLMOVE q q e e t|BRPOPLPUSH q q t|\
    BLMPOP t 2 q q e ? COUNT n|BZPOPMIN/BZPOPMAX z z/q t|BZMPOP t 2 z z MIN/MAX ? COUNT n|DEL q|\
    SET q m|HSET q m m|RENAME q/z q|LPUSH z m|SADD s m m m|ZADD z n m n m|DEL z s";
const TIMEOUTS: &str = "0 0 0 0 0 0 1 0.5 -1 -0.001 -0.0011 x inf 1e400 9223372036854775";
const ODD_WORDS: &str = "0 1 2 -1 3 9223372036854775807 -9223372036854775808 4611686018427387904 x \
    1.5 nan  ( [ 1e400 1e-400 0x1p3 WITHSCORES LIMIT REV BYSCORE WEIGHTS AGGREGATE COUNT MIN NX XX \
    GT LT INCR s1 z1";
const SCORES: &str =
    "inf -inf +inf 0 0.1 -2.5e-7 1e17 123456789012345678 1.7976931348623157e308 5e-324 .5 0x10";
const CALL: &str = "local function show(reply) return type(reply) == 'table' and reply.err and \
    reply.err:sub(1, 9) or reply end return {show(redis.pcall(unpack(ARGV)))}";

struct Generator {
    random: SmallRng,
    /// How many different members there are.
    members: usize,
    /// Pads members, so that few fit a node and trees are deep.
    padding: usize,
    templates: &'static str,
    upsets: &'static str,
}

impl Generator {
    fn pick(&mut self, choices: &str, separator: char) -> String {
        choices.split(separator).collect::<Vec<_>>().choose(&mut self.random).unwrap().to_string()
    }

    fn command(&mut self, templates: &str) -> Vec<String> {
        let mut words = Vec::new();
        for word in self.pick(templates, '|').split(' ') {
            match word {
                "?" if self.random.random() => break,
                "?" => {}
                _ => words.push(self.word(word)),
            }
        }
        words
    }

    fn word(&mut self, word: &str) -> String {
        let (number, size) = (self.random.random_range(0..self.members), self.members as i64);
        match word {
            "s" | "z" | "q" => format!("{word}{}", self.random.random_range(0..3)),
            "l" => "lex".into(),
            "e" => self.pick("LEFT RIGHT", ' '),
            "t" => self.pick(TIMEOUTS, ' '),
            "k" => self.pick("s0 s1 s2 z0 z1 z2 z0 z1 z2 none", ' '),
            "m" if number == 0 => String::new(),
            "m" => format!("{}{number}", "p".repeat(number % 3 * self.padding)),
            "f" if self.random.random_ratio(1, 6) => self.pick(SCORES, ' '),
            "f" => (number as i64 / 2 - size / 8).to_string(),
            "i" if self.random.random() => self.random.random_range(-3..4).to_string(),
            "i" => self.random.random_range(-size..size).to_string(),
            "n" => self.random.random_range(0..4 + size / 16).to_string(),
            "b" => self.pick("(|", '|') + &self.word("f"),
            "x" if self.random.random_ratio(1, 4) => self.pick("- +", ' '),
            "x" => self.pick("( [", ' ') + &self.word("m"),
            _ => match &*self.pick(word, '/') {
                key @ ("s" | "z" | "q") => self.word(key),
                picked => picked.into(),
            },
        }
    }

    /// Now and then with a word changed, added or left out. Ranges by bytes keep to their one key.
    fn sloppy_command(&mut self) -> Vec<String> {
        let templates = if self.random.random_ratio(1, 40) { self.upsets } else { self.templates };
        let mut words = self.command(templates);
        // Outside a block, Redis would wait.
        while words[0].starts_with('B') {
            words = self.command(templates);
        }
        let (at, odd) = (self.random.random_range(1..words.len()), self.pick(ODD_WORDS, ' '));
        // Once Redis 7.0 has met a number that is out of range, its SORT takes all for such. Its
        // LPOS overflows on the lowest rank, and it promises no order for a set that is not sorted.
        let upsets_redis = odd.ends_with("400")
            || odd == "s1"
            || words[0] == "SADD"
            || words[0] == "LPOS" && odd.ends_with("808");
        if ["COPY", "EXPIRE", "SET"].contains(&&*words[0])
            || self.templates == LIST_TEMPLATES && upsets_redis
            || words[1] == "lex" && words[0] == "ZADD"
        {
            return words;
        }
        match self.random.random_range(0..24) {
            0 | 1 if !words.contains(&"lex".into()) || at > 2 => words[at] = odd,
            2 => words.push(odd),
            3 => _ = words.pop(),
            _ => {}
        }
        words
    }
}

/// Leaves out what may rightly differ: the order of a set's members, the time, and the sign of a
/// zero.
fn comparable(name: &str, reply: Reply) -> Reply {
    let is_unordered = ["SMEMBERS", "SUNION", "SINTER", "SDIFF"].contains(&name);
    let all = |items: Vec<Reply>| {
        let mut items: Vec<_> = items.into_iter().map(|item| comparable(name, item)).collect();
        if is_unordered {
            items.sort_by_cached_key(|item| format!("{item:?}"));
        }
        items
    };
    match reply {
        Reply::Pairs(pairs) => Reply::Array(all(pairs
            .into_iter()
            .map(|pair| Reply::Array(<[_; 2]>::from(pair).into()))
            .collect())),
        Reply::Array(items) => Reply::Array(all(items)),
        Reply::Set(items) => Reply::Set(all(items)),
        Reply::Int(seconds) if name == "TTL" => Reply::Int(seconds.min(0)),
        Reply::Double(digits) if digits == "-0" => Reply::Double("0".into()),
        Reply::Bulk(digits) if digits == "-0" => Reply::bulk("0"),
        // RESP3 has one nil.
        Reply::NilArray => Reply::Nil,
        other => other,
    }
}

fn items(reply: Reply) -> Vec<Reply> {
    match comparable("", reply) {
        Reply::Array(items) | Reply::Set(items) => items,
        Reply::Nil => Vec::new(),
        one => vec![one],
    }
}

fn strs(words: &[String]) -> Vec<&str> {
    words.iter().map(String::as_str).collect()
}

struct Twins {
    redis: Redis,
    shard: Shard,
    generator: Generator,
    is_across: bool,
    names_seen: BTreeSet<String>,
}

impl Twins {
    fn moment(&mut self) -> Moment {
        Moment { now_ms: self.shard.now_ms, seed: self.generator.random.random() }
    }

    fn submit(&mut self, command: Result<Command, Reply>) -> Reply {
        let Ok(command) = command else { return command.unwrap_err() };
        if !self.is_across {
            // Every other command is sent as under version 0.4, where a job does it if one can.
            let seq = self.shard.seq as usize;
            self.shard.job_step = seq.is_multiple_of(2).then_some(1 + seq % 199);
            return self.shard.submit(&command);
        }
        let letter = if self.generator.templates == TEMPLATES { "k" } else { "q/z" };
        let near = Key::user(self.generator.word(letter).as_bytes());
        self.shard.submit_across(&command, |key| *key != near).0
    }

    fn ours(&mut self, words: &[&str]) -> Reply {
        self.names_seen.insert(words[0].to_lowercase());
        let moment = self.moment();
        self.submit(Command::parse(words, moment))
    }

    fn compare(&mut self, name: &str, words: &[&str]) {
        assert_eq!(
            comparable(name, self.ours(words)),
            comparable(name, self.redis.call(words)),
            "{words:?}"
        );
    }

    fn compare_script(&mut self) {
        let words = self.generator.command(self.generator.templates);
        let keys = ["s0", "s1", "s2", "z0", "z1", "z2", "q0", "q1", "q2", "lex", "none"];
        self.compare(&words[0], &[&["EVAL", CALL, "11"][..], &keys, &strs(&words)].concat());
    }

    fn compare_block(&mut self) {
        let Generator { templates, upsets, .. } = self.generator;
        let mut command = |at| self.generator.command(if at == 2 { upsets } else { templates });
        let block: Vec<_> = (0..6).map(&mut command).collect();
        let block = &block[..self
            .generator
            .random
            .random_range(1..=6usize)
            .min(self.generator.random.random_range(1..=6))];
        self.names_seen.extend(block.iter().map(|words| words[0].to_lowercase()));
        self.redis.call(&["MULTI"]);
        block.iter().for_each(|words| drop(self.redis.call(&strs(words))));
        let (ops, moment): (Vec<_>, _) =
            (block.iter().map(|words| op(&strs(words))).collect(), self.moment());
        let replies =
            [self.submit(Command::block(&ops, &[], None, moment)), self.redis.call(&["EXEC"])];
        let [ours, theirs] = replies.map(|reply| {
            Vec::from_iter(
                items(reply)
                    .into_iter()
                    .zip(block)
                    .map(|(reply, words)| comparable(&words[0], reply)),
            )
        });
        assert_eq!(ours, theirs, "{block:?}");
    }

    /// A whole scan finds the same on both sides.
    fn compare_scan(&mut self, words: &[&str]) {
        let (pattern, count) =
            (self.generator.pick("* *1 p* [2-4]?", ' '), self.generator.pick("1 30 5000 0", ' '));
        let [ours, theirs] = [true, false].map(|is_ours| {
            let (mut cursor, mut found) = ("0".to_owned(), BTreeSet::new());
            loop {
                let words = [words, &[&cursor, "MATCH", &pattern, "COUNT", &count]].concat();
                let page = items(if is_ours { self.ours(&words) } else { self.redis.call(&words) });
                let [Reply::Bulk(next), Reply::Array(page)] = &page[..] else { return Err(page) };
                // How Redis prints a large score here depends on how it happens to keep the set.
                let score = |item: &[Reply]| match item {
                    [_, Reply::Bulk(digits)] => str::from_utf8(digits).unwrap().parse().unwrap(),
                    _ => 1.0f64,
                };
                let page = page.chunks(if words[0] == "ZSCAN" { 2 } else { 1 });
                found.extend(page.map(|item| format!("{:?} {}", item[0], score(item))));
                cursor = String::from_utf8(next.to_vec()).unwrap();
                if cursor == "0" {
                    return Ok(found);
                }
            }
        });
        assert_eq!(ours, theirs, "{words:?}");
    }

    /// The reply has the same type and length, and holds only members. Redis is then told what we
    /// popped.
    fn compare_random(&mut self, words: &[&str]) {
        let is_pop = words[0] == "SPOP";
        let everything = match words {
            ["ZRANDMEMBER", key, rest @ ..] => {
                [&["ZRANGE", key, "0", "-1"], rest.get(1..).unwrap_or_default()].concat()
            }
            _ => vec!["SMEMBERS", words[1]],
        };
        let members = items(self.redis.call(&everything));
        self.redis.call(&["COPY", words[1], "spare"]);
        let theirs = self.redis.call(&[&[words[0], "spare"], &words[2..]].concat());
        self.redis.call(&["DEL", "spare"]);
        let ours = comparable("", self.ours(words));
        assert_eq!(std::mem::discriminant(&ours), std::mem::discriminant(&theirs), "{words:?}");
        let ours = items(ours);
        assert_eq!(ours.len(), items(theirs).len(), "{words:?}");
        assert!(ours.iter().all(|item| members.contains(item)), "{words:?}: {ours:?}");
        let distinct = BTreeSet::from_iter(ours.iter().map(|item| format!("{item:?}"))).len();
        assert!(distinct == ours.len() || words[2].starts_with('-'), "{words:?}: {ours:?}");
        for item in ours.iter().filter(|_| is_pop) {
            let Reply::Bulk(member) = item else { continue };
            self.redis.call(&["SREM", words[1], str::from_utf8(member).unwrap()]);
        }
    }

    /// Ranges and stores shrink collections faster than single additions grow them.
    fn refill(&mut self, templates: &str) {
        let template = self.generator.pick(templates, '|');
        let (start, each) = template.split_once(':').unwrap();
        let mut words = self.generator.command(start);
        let kind = match &*words[0] {
            "SADD" => "set",
            "ZADD" => "zset",
            _ => "list",
        };
        if self.redis.call(&["TYPE", &words[1]]) != Reply::Status(kind.into()) {
            self.compare("DEL", &["DEL", &words[1]]);
        }
        (0..self.generator.members / 2).for_each(|_| words.extend(self.generator.command(each)));
        self.compare(&words[0], &strs(&words));
    }

    fn compare_sloppy(&mut self) {
        let words = self.generator.sloppy_command();
        self.compare(&words[0], &strs(&words));
    }

    fn new(
        members: usize,
        padding: usize,
        is_across: bool,
        [templates, upsets]: [&'static str; 2],
    ) -> Twins {
        let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
        let random = SmallRng::seed_from_u64(seed);
        let generator = Generator { random, members, padding, templates, upsets };
        let mut shard = Shard { now_ms: 1 << 40, ..Shard::default() };
        shard.executor.prefer_jobs(true);
        Twins { redis: Redis::start(), shard, generator, is_across, names_seen: BTreeSet::new() }
    }

    /// All of `names` have been tried, and no cell is left behind, however values grew and shrank.
    fn finish(mut self, names: impl Iterator<Item = &'static str>) {
        assert!(self.is_across || self.shard.jobs > 10, "only {} jobs ran", self.shard.jobs);
        for name in names {
            assert!(self.names_seen.contains(name), "{name} was never tried");
        }
        for key in items(self.redis.call(&["KEYS", "*"])) {
            let Reply::Bulk(key) = key else { panic!("a key is a string") };
            self.shard.call(&["DEL", str::from_utf8(&key).unwrap()]);
        }
        self.shard.sweep();
        assert_eq!(self.shard.cells.keys().find(|cell| cell[0] == 0x10), None);
    }
}

/// The names of the commands in the table, from `first` on.
fn names_from(first: &str) -> impl Iterator<Item = &'static str> {
    COMMANDS.iter().map(|spec| spec.name).skip_while(move |&name| name != first)
}

fn compare(members: usize, padding: usize, is_across: bool, rounds: usize) {
    let mut twins = Twins::new(members, padding, is_across, [TEMPLATES, UPSETS]);
    for _ in 0..rounds {
        match twins.generator.random.random_range(0..100) {
            0..6 => twins.refill("SADD s:m|ZADD z:f m|ZADD z:f m|ZADD l:5 m"),
            6..14 => twins.compare_script(),
            14..22 => twins.compare_block(),
            22..30 => match &strs(&twins.generator.command(UNFORESEEABLE))[..] {
                words @ ["SSCAN" | "ZSCAN", ..] => twins.compare_scan(words),
                words => twins.compare_random(words),
            },
            30 => _ = twins.shard.sweep(),
            _ => twins.compare_sloppy(),
        }
    }
    twins.finish(names_from("sadd").take_while(|&name| name != "hscan"));
}

fn compare_lists(elements: usize, is_across: bool, rounds: usize) {
    let mut twins = Twins::new(elements, 0, is_across, [LIST_TEMPLATES, LIST_UPSETS]);
    for _ in 0..rounds {
        match twins.generator.random.random_range(0..100) {
            0..6 => twins.refill("LPUSH q:m|RPUSH q:m|RPUSH q:n"),
            6..12 => twins.compare_script(),
            12..40 => twins.compare_block(),
            40 => _ = twins.shard.sweep(),
            _ => twins.compare_sloppy(),
        }
    }
    twins.finish(
        names_from("lpush")
            .take_while(|&name| name != "publish")
            .filter(|name| elements < 100 || !name.starts_with('b')),
    );
}

#[test]
fn small_collections_agree() {
    compare(8, 0, false, 40_000);
}

#[test]
fn large_collections_agree() {
    compare(1_500, 0, false, 4_000);
}

#[test]
fn deep_trees_agree() {
    compare(400, 300, false, 4_000);
}

#[test]
fn small_collections_agree_across_shards() {
    compare(8, 0, true, 20_000);
}

#[test]
fn large_collections_agree_across_shards() {
    compare(2_000, 0, true, 3_000);
}

#[test]
fn deep_trees_agree_across_shards() {
    compare(400, 300, true, 3_000);
}

#[test]
fn short_lists_agree() {
    compare_lists(8, false, 40_000);
}

#[test]
fn long_lists_agree() {
    compare_lists(1_000, false, 6_000);
}

#[test]
fn short_lists_agree_across_shards() {
    compare_lists(8, true, 20_000);
}

#[test]
fn long_lists_agree_across_shards() {
    compare_lists(1_000, true, 4_000);
}
