//! The commands that players send.

use bytes::Bytes;
use onetrip_commands::{Command, Moment, Once, Op};
use onetrip_protocol::calendar::ClusterTime;
use onetrip_protocol::dispatcher::{Submission, shard_of};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::node::{ONCE_TTL_MS, REGIONS};

const CREATE: &str = "redis.call('SET', KEYS[1], 1000000)
    redis.call('SET', KEYS[2], ARGV[1], 'EX', 604800)
    return redis.call('HSET', KEYS[3], 'gear', ARGV[2])";
const PURCHASE: &str =
    "if tonumber(redis.call('GET', KEYS[1]) or 0) < tonumber(ARGV[1]) then return -1 end
    redis.call('HSET', KEYS[2], ARGV[2], ARGV[3])
    return redis.call('DECRBY', KEYS[1], ARGV[1])";
const TRADE: &str = "if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return -1 end
    if redis.call('HEXISTS', KEYS[4], 'gear') == 0 then return -2 end
    redis.call('HSET', KEYS[2], ARGV[2], ARGV[3])
    return {redis.call('DECRBY', KEYS[1], ARGV[1]), redis.call('INCRBY', KEYS[3], ARGV[1])}";
/// Of a hundred players, so many are in this region or an earlier one.
const REGION_ENDS: [usize; REGIONS] = [30, 45, 70, 92, 100];
/// The busiest player is about seven times as active as the mean.
const SKEW: f64 = 20.0;

/// Makes the commands, and keeps them until their region's next round.
pub struct Load {
    mix: String,
    players: usize,
    created: usize,
    shards: u16,
    random: SmallRng,
    due: [Vec<Submission<()>>; REGIONS],
}

fn key(player: usize, name: &str) -> String {
    format!("{{p:0badcafe:{player}}}:{name}")
}

impl Load {
    pub fn new(mix: &str, rate: usize, shards: u16) -> Load {
        let (random, due) = (SmallRng::seed_from_u64(1), Default::default());
        // Traders must seldom meet, since they wait for each other's locks.
        let players = if mix == "trades" { 7 * rate } else { rate };
        Load { mix: mix.into(), players, created: 0, shards, random, due }
    }

    pub fn take(&mut self, region: usize) -> Vec<Submission<()>> {
        std::mem::take(&mut self.due[region])
    }

    /// False once all have been created.
    pub fn create_players(&mut self, count: usize, time: ClusterTime) -> bool {
        let players = self.created..self.players.min(self.created + count);
        for player in players.clone() {
            let [wallet, session, items] = ["wallet", "session", "items"].map(|it| key(player, it));
            let (first, second) = (self.value(750), self.value(750));
            let create = ["EVAL", CREATE, "3", &wallet, &session, &items, &first, &second];
            self.send(player, &[&create], time);
        }
        self.created = players.end;
        !players.is_empty()
    }

    /// Adds one write, and with most mixes one read.
    pub fn offer(&mut self, time: ClusterTime) {
        let (player, other) = (self.draw_player(), self.draw_player());
        let [wallet, session, items, scores] =
            ["wallet", "session", "items", "scores"].map(|it| key(player, it));
        let (field, item, record) = (self.value(12), self.value(200), self.value(750));
        let (kind, number) = (self.random.random_range(0..100), self.random.random::<u16>());
        let (bank, score) = (format!("{{g:{}}}:bank", number % 100), number.to_string());
        let [payee, stock] = ["wallet", "items"].map(|it| key(other, it));
        let write: &[&[&str]] = match (&self.mix[..], kind) {
            ("reference", 0..35) => {
                &[&["EVAL", PURCHASE, "2", &wallet, &items, "5", &field, &item]]
            }
            ("reference", 35..60) => &[&["INCRBY", &wallet, "7"]],
            ("reference", 60..80) => &[&["SET", &session, &record, "EX", "604800"]],
            ("reference", 80..99) => &[&["HSET", &items, "gear", &record]],
            ("reference", _) => &[&["INCRBY", &bank, "1"]],
            ("strings", _) => &[&["SET", &session, &item]],
            ("hashes", _) => &[&["HSET", &items, &field[..2], &item]],
            ("sorted-sets", _) => &[&["ZADD", &scores, &score, &field[..2]]],
            ("blocks", _) => &[
                &["INCRBY", &wallet, "7"],
                &["HSET", &items, &field[..2], &item],
                &["SET", &session, &item],
            ],
            ("trades", _) => {
                &[&["EVAL", TRADE, "4", &wallet, &items, &payee, &stock, "5", &field, &item]]
            }
            _ => panic!("the mixes are reference, strings, hashes, sorted-sets, blocks and trades"),
        };
        self.send(player, write, time);
        let read: &[&str] = match (&self.mix[..], number % 3) {
            ("trades", _) => return,
            ("sorted-sets", _) => &["ZRANGE", &key(other, "scores"), "0", "9", "WITHSCORES"],
            ("hashes", _) => &["HGETALL", &stock],
            ("strings", _) | (_, 0) => &["GET", &key(other, "session")],
            (_, 1) => &["GET", &payee],
            _ => &["HGET", &stock, "gear"],
        };
        self.send(other, &[read], time);
    }

    fn draw_player(&mut self) -> usize {
        let position = ((SKEW + 1.0).powf(self.random.random()) - 1.0) / SKEW;
        (position * self.players as f64) as usize % self.players
    }

    fn value(&mut self, length: usize) -> String {
        let mut bytes = vec![0; length];
        self.random.fill(&mut bytes[..]);
        bytes.iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
        String::from_utf8(bytes).expect("they are ASCII")
    }

    fn send(&mut self, player: usize, calls: &[&[&str]], time: ClusterTime) {
        let word = |word: &&str| Bytes::copy_from_slice(word.as_bytes());
        let parse = |call: &&[&str]| Op::parse(call.iter().map(word).collect()).expect("valid");
        let ops = Vec::from_iter(calls.iter().map(parse));
        let once = ops[0].writes().then(|| Once::with_life(self.value(16).into(), ONCE_TTL_MS));
        let moment = Moment { now_ms: time.now.wall_ms, seed: self.random.random() };
        let command = match &ops[..] {
            [op] => Command::single(op, once.as_ref(), moment),
            _ => Command::block(&ops, &[], once.as_ref(), moment),
        };
        let (command, stream) = (command.expect("valid"), self.random.random_range(0..1000));
        let (shard, sent_us) = (shard_of(&command, stream, self.shards), time.now.mono_us as i64);
        let region = REGION_ENDS.partition_point(|&end| end <= player % 100);
        self.due[region].push(Submission {
            link: None,
            shard,
            stream,
            command,
            sent_us,
            latest_deadline_us: u64::MAX,
            token: (),
        });
    }
}
