//! Random commands on streams must get the same replies here as from a real redis-server 7.0:
//! alone, in blocks and in scripts, on one shard and across two, with indexes of one to three
//! levels. What the feed gives out, and what it makes of a backup, must describe the same streams.

mod common;

use std::collections::BTreeSet;

use common::redis::Redis;
use common::streams::Copies;
use common::{Shard, op};
use onetrip_commands::changes::StoredKeys;
use onetrip_commands::{COMMANDS, Command, Key, Release, Reply};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const KEYS: [&str; 4] = ["x0", "x1", "x2", "none"];
/// `x` is a key, `g` a group, `c` a consumer, `i` an id near those of the last key's entries, `b` a
/// bound, `next` an id that is mostly new, `n` a count, and `len` about the stream's length. What
/// follows `?` is left out half the time, and `a/b` is either word.
const TEMPLATES: &str = "XADD x next f n|XADD x next f n ? g c|XADD x NOMKSTREAM next f n|\
    XADD x MAXLEN len next f n|XADD x MINID = i next f n|XADD x MAXLEN ~ len LIMIT n next f n|\
    XLEN x|XRANGE/XREVRANGE x b b ? COUNT n|XRANGE x - + ? COUNT n|XREVRANGE x + - ? COUNT n|\
    XDEL x i ? i i|XDEL x i i i i|XTRIM x MAXLEN len|XTRIM x MINID ~ i LIMIT n|\
    XSETID x i/next ? ENTRIESADDED len ? MAXDELETEDID i|XREAD STREAMS x i/$|\
    XREAD COUNT n STREAMS x x i/$ i|XGROUP CREATE x g i/$/0 ? MKSTREAM ? ENTRIESREAD n|\
    XGROUP SETID x g i/$/-/0 ? ENTRIESREAD n|XGROUP CREATECONSUMER/DELCONSUMER x g c|\
    XREADGROUP GROUP g c COUNT n STREAMS x >|XREADGROUP GROUP g c COUNT n STREAMS x >/0/i|\
    XREADGROUP GROUP g c COUNT n NOACK STREAMS x x >/i >|XREADGROUP GROUP g c STREAMS x >/i|\
    XACK x g i ? i i|XPENDING x g|XPENDING x g b b n ? c|XPENDING x g IDLE 0/500000000 - + n ? c|\
    XCLAIM x g c 0/500000000 i i ? FORCE/JUSTID ? IDLE 0/900000000 ? RETRYCOUNT n ? LASTID i|\
    XCLAIM x g c 0 i TIME 5 ? FORCE ? JUSTID|XAUTOCLAIM x g c 0/500000000 b ? COUNT n ? JUSTID|\
    XINFO STREAM x ? FULL ? COUNT n|XINFO GROUPS x|XINFO CONSUMERS x g|TYPE/PERSIST/EXISTS x";
/// These take much away at once, or put another type under a key.
const UPSETS: &str = "DEL x|SET x n|HSET x d n e n|RENAME x x|COPY x x REPLACE|COPY x x REPLACE|\
    XGROUP DESTROY x g|XGROUP DESTROY x g|XTRIM x MINID i|XTRIM x MAXLEN n|EXPIRE x 5000000";
const ODD_WORDS: &str = "0 1 -1 0-0 - + ( (0 (+ 1-* -1-1 1--1 007 +3 1-2-3 x  $ > ~ = LIMIT MINID \
    COUNT IDLE FULL STREAMS NOACK MKSTREAM JUSTID (18446744073709551615-18446744073709551615 \
    18446744073709551616";
const CALL: &str = "local function show(reply) return type(reply) == 'table' and reply.err and \
    reply.err:sub(1, 9) or reply end return {show(redis.pcall(unpack(ARGV)))}";
/// Their values depend on the clock, or on how Redis keeps its entries.
const UNCOMPARED: [&str; 4] = ["idle", "seen-time", "radix-tree-keys", "radix-tree-nodes"];

fn items(reply: &Reply) -> &[Reply] {
    if let Reply::Array(items) = reply { items } else { &[] }
}

fn text(reply: &Reply) -> &str {
    if let Reply::Bulk(bytes) = reply { str::from_utf8(bytes).unwrap() } else { "" }
}

/// Flattens maps as a script sees them, and keeps only the size of a pending entry's time.
fn comparable(reply: Reply) -> Reply {
    let flat = |pairs: Vec<_>| pairs.into_iter().flat_map(<[Reply; 2]>::from);
    let mut items = match reply {
        Reply::Array(items) => Vec::from_iter(items.into_iter().map(comparable)),
        Reply::Keyed(pairs) | Reply::Map(pairs) => flat(pairs).map(comparable).collect(),
        Reply::NilArray => return Reply::Nil,
        other => return other,
    };
    for at in 1..items.len() {
        if UNCOMPARED.contains(&text(&items[at - 1])) {
            items[at] = Reply::Nil;
        }
    }
    if let [Reply::Bulk(id), .., Reply::Int(time), Reply::Int(_)] = &mut items[..]
        && id.contains(&b'-')
        && id[0].is_ascii_digit()
    {
        *time = (*time + 50_000_000).ilog10().into();
    }
    Reply::Array(items)
}

fn strs(words: &[String]) -> Vec<&str> {
    words.iter().map(String::as_str).collect()
}

struct Twins {
    redis: Redis,
    shard: Shard,
    random: SmallRng,
    is_across: bool,
    /// About how many entries a stream has.
    size: u64,
    /// Of the key that was drawn last: its length, and the times of its first and last ids.
    shape: [u64; 3],
    names_seen: BTreeSet<String>,
}

impl Twins {
    fn pick(&mut self, choices: &str, separator: char) -> String {
        Vec::from_iter(choices.split(separator)).choose(&mut self.random).unwrap().to_string()
    }

    fn command(&mut self, templates: &str) -> Vec<String> {
        let mut words = Vec::new();
        for word in self.pick(templates, '|').split(' ') {
            match word {
                "?" if self.random.random() => break,
                "?" => {}
                _ => {
                    let word = self.pick(word, '/');
                    words.push(self.word(&word));
                }
            }
        }
        words
    }

    fn word(&mut self, word: &str) -> String {
        let ([length, first, last], seq) = (self.shape, self.random.random_range(0..2));
        let few = self.random.random_range(0..4);
        match word {
            "x" => {
                let key = self.pick("x0 x0 x0 x0 x1 x1 x1 x2 none", ' ');
                let info = comparable(self.redis.call(&["XINFO", "STREAM", &key]));
                let ms = |at| {
                    items(&info)
                        .get(at)
                        .map_or(0, |id| text(id).split('-').next().unwrap().parse().unwrap())
                };
                let length = if let Some(Reply::Int(it)) = items(&info).get(1) { *it } else { 0 };
                self.shape = [length as u64, ms(13).min(ms(7)), ms(7)];
                key
            }
            "g" => self.pick("g0 g0 g1 g2", ' '),
            "c" => format!("c{}", self.random.random_range(0..2 + self.size / 40)),
            "i" => match self.random.random_range(0..4) {
                0 => format!("{}-{seq}", first + few),
                1 => format!("{}-{seq}", last.saturating_sub(few)),
                _ => {
                    format!("{}-{seq}", self.random.random_range(first.saturating_sub(1)..last + 2))
                }
            },
            "b" if few == 0 => self.pick("- +", ' '),
            "b" if few == 1 => self.word("i").split('-').next().unwrap().into(),
            "b" => self.pick("(|", '|') + &self.word("i"),
            "next" => format!("{}{}", last + few.min(1), self.pick("-* -* -1 ", ' ')),
            "n" if few == 0 => self.random.random_range(0..self.size / 4).to_string(),
            "n" => self.random.random_range(0..4).to_string(),
            "len" => (length + 1).saturating_sub(few * few).to_string(),
            _ => word.into(),
        }
    }

    /// Now and then with a word changed, added or left out.
    fn sloppy_command(&mut self) -> Vec<String> {
        let mut words = self.command(TEMPLATES);
        let (at, odd) = (self.random.random_range(1..words.len()), self.pick(ODD_WORDS, ' '));
        // Only the clock of Redis moves.
        let is_short_idle_time = odd == "1" && ["0", "500000000"].contains(&&*words[at]);
        match self.random.random_range(0..20) {
            // Another key's name would be left behind at the end.
            0 | 1 if !KEYS.contains(&&*words[at]) && !is_short_idle_time => words[at] = odd,
            2 => words.push(odd),
            3 => _ = words.pop(),
            _ => {}
        }
        words
    }

    fn submit(&mut self, command: Result<Command, Reply>) -> Reply {
        let Ok(command) = command else { return command.unwrap_err() };
        let (command, seq) = (command.under(Release::V0_7), self.shard.seq as usize);
        if !self.is_across {
            self.shard.job_step = seq.is_multiple_of(2).then_some(1 + seq % 199);
            return self.shard.submit(&command);
        }
        let near = Key::user(KEYS.choose(&mut self.random).unwrap().as_bytes());
        self.shard.submit_across(&command, |key| *key != near).0
    }

    fn compare(&mut self, words: &[&str]) {
        self.names_seen.insert(words[0].to_lowercase());
        let ours = self.submit(Command::parse(words, self.shard.moment()));
        assert_eq!(comparable(ours), comparable(self.redis.call(words)), "{words:?}");
    }

    fn compare_block(&mut self, block: &[Vec<String>]) {
        self.redis.call(&["MULTI"]);
        block.iter().for_each(|words| drop(self.redis.call(&strs(words))));
        let ops = Vec::from_iter(block.iter().map(|words| op(&strs(words))));
        let ours = self.submit(Command::block(&ops, &[], None, self.shard.moment()));
        assert_eq!(comparable(ours), comparable(self.redis.call(&["EXEC"])), "{block:?}");
    }

    /// Adds many entries, or makes a long hole.
    fn compare_many(&mut self) {
        let (key, [length, first, last]) = (self.word("x"), self.shape);
        let count = self.random.random_range(1..self.size);
        if self.redis.call(&["TYPE", &key]) != Reply::Status("stream".into()) {
            self.compare(&["DEL", &key]);
        }
        if length < 2 * self.size {
            let add = |at| {
                ["XADD", &key, &format!("{}-*", last + 1 + at / 2), "f", "v"].map(String::from)
            };
            return self.compare_block(&Vec::from_iter((0..count).map(|at| add(at).into())));
        }
        let from = self.random.random_range(first..=last);
        let ids = Vec::from_iter((0..count).map(|at| format!("{}-{}", from + at / 2, at % 2)));
        self.compare(&[&["XDEL", &key][..], &strs(&ids)].concat());
    }

    /// Every stream is the same in Redis, here, in the feed's copy and in a backup's.
    fn compare_all(&mut self) {
        let (mut stored, mut backed_up) = (StoredKeys::default(), Copies::default());
        for (cell, value) in &self.shard.cells {
            stored.read(cell, value, &mut |key, change| backed_up.apply(key, change));
        }
        for key in KEYS {
            let words = ["XINFO", "STREAM", key, "FULL", "COUNT", "0"];
            let ours = self.shard.call(&words);
            assert_eq!(comparable(ours.clone()), comparable(self.redis.call(&words)), "{key}");
            assert_eq!(self.shard.streams.describe(key), Copies::described_by(&ours), "the feed");
            assert_eq!(backed_up.describe(key), Copies::described_by(&ours), "a backup");
        }
    }
}

fn compare(size: u64, is_across: bool, rounds: usize) {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut shard = Shard { now_ms: 1_800_000_000_000, ..Shard::default() };
    shard.executor.prefer_jobs(true);
    let (redis, random, names_seen) =
        (Redis::start(), SmallRng::seed_from_u64(seed), <_>::default());
    let mut twins = Twins { redis, shard, random, is_across, size, shape: [0; 3], names_seen };
    // A rough trim is then exact in Redis too. Its default limit is then lower than ours.
    twins.redis.call(&["CONFIG", "SET", "stream-node-max-entries", "1"]);
    for _ in 0..rounds {
        match twins.random.random_range(0..200) {
            0..6 => twins.compare_many(),
            6..10 => {
                let words = twins.command(UPSETS);
                twins.compare(&strs(&words));
            }
            10..24 => {
                let words = twins.command(TEMPLATES);
                twins.compare(&[&["EVAL", CALL, "4"][..], &KEYS, &strs(&words)].concat());
            }
            24..44 => {
                let (count, upset) =
                    (twins.random.random_range(1..8), twins.random.random_range(0..24));
                let command = |at| twins.command(if at == upset { UPSETS } else { TEMPLATES });
                let block = Vec::from_iter((0..count).map(command));
                twins.compare_block(&block);
            }
            44 => _ = twins.shard.sweep(),
            45 => twins.compare_all(),
            _ => {
                let words = twins.sloppy_command();
                twins.compare(&strs(&words));
            }
        }
    }
    twins.compare_all();
    for spec in COMMANDS.iter().filter(|spec| spec.name.starts_with('x')) {
        assert!(twins.names_seen.contains(spec.name), "{} was never tried", spec.name);
    }
    // No entry, group or node leaves a cell behind.
    for key in items(&twins.redis.call(&["KEYS", "*"])) {
        if twins.shard.call(&["XTRIM", text(key), "MAXLEN", "0"]).is_error() {
            twins.shard.call(&["DEL", text(key)]);
        }
        for group in items(&comparable(twins.shard.call(&["XINFO", "GROUPS", text(key)]))) {
            twins.shard.call(&["XGROUP", "DESTROY", text(key), text(&items(group)[1])]);
        }
    }
    twins.shard.sweep();
    let left = twins.shard.cells.keys().filter(|cell| cell[0] == 0x10).count();
    assert!(left <= 5 * KEYS.len(), "{left} cells are left, beyond headers and open nodes");
}

#[test]
fn short_streams_agree() {
    compare(8, false, 40_000);
}

#[test]
fn long_streams_agree() {
    compare(1_500, false, 5_000);
}

#[test]
fn short_streams_agree_across_shards() {
    compare(8, true, 15_000);
}

#[test]
fn long_streams_agree_across_shards() {
    compare(600, true, 4_000);
}
