//! Runs each random pipeline as a chain, and in a like cluster command by command.

use onetrip_commands::awaited::Try;
use onetrip_commands::blocking::{self, BlockingPop};
use onetrip_commands::{Moment, Once, Op, Reply};
use onetrip_sim::dice::Dice;

use crate::{Cluster, FAR, SHARDS, for_each, in_cluster, setup};

const SEEDS: u64 = 48;
/// Each `#` is a number below this.
const KEYS: usize = 40;

/// What a pipeline may meet.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Expiries,
    LargeHash,
    Job,
    Waiter,
    ClosedTag,
    CutLeaders,
    Rivals,
}

use Trouble::*;

const TROUBLES: [Trouble; 7] = [Expiries, Job, LargeHash, Waiter, ClosedTag, CutLeaders, Rivals];

/// Commands with `; ` between them stay together.
const READS: [&str; 4] = ["GET n#", "HGETALL h#", "MGET n# n#", "ZRANGE z# 0 -1"];
const WRITES: [&str; 10] = [
    "INCR n#",
    "SET n# #",
    "MSET n# # n# #",
    "DEL n# h#",
    "HINCRBY h# f# 1",
    "ZINCRBY z# 1 m#",
    "LPUSH n# wrong",
    "SET lock 1 NX PX 1000; SET lock 2 NX PX 1000; DEL lock",
    "HSET h# f# 1; MEMORY USAGE h#",
    "EVAL return(redis.call('HINCRBY',KEYS[1],'f'..redis.call('INCR',KEYS[2]),1)) 2 h# c#",
];

impl Trouble {
    /// The commands that meet it, and whether each of those may have to go alone.
    fn commands(self) -> (&'static [&'static str], bool) {
        match self {
            Expiries => (&["EXISTS fading#", "EXPIRE fading# 600", "HSETNX fading# f 1"], false),
            LargeHash => (&["HKEYS large", "HLEN large"], true),
            Job => (&["ZINCRBY {b}board 1 ana", "ZCARD {b}board"], true),
            Waiter => (&["RPUSH queue a b; LPOP queue"], true),
            ClosedTag => (&["GET {closed}#", "INCR {closed}#", "MGET n# {closed}#"], false),
            CutLeaders | Rivals => (&[], false),
        }
    }

    fn begin(self, cluster: &mut Cluster) {
        match self {
            LargeHash => cluster.make_large_hash("large"),
            ClosedTag => cluster.close_tag("closed"),
            CutLeaders => cluster.cut_leaders_apart(),
            Waiter => add_waiter(cluster, "queue"),
            Job => {
                cluster.make_board("{b}board", 500);
                cluster.send(0, &["ZUNIONSTORE {b}board 1 {b}board"], false);
            }
            Expiries => {
                cluster.prepare(&for_each(KEYS, &["HSET fading# f 1", "PEXPIRE fading# 1#0"]));
            }
            Rivals => {}
        }
    }
}

/// A blocking pop that has accepted an offer, and so runs as soon as a command waits for it.
fn add_waiter(cluster: &Cluster, key: &str) {
    let words = ["BLPOP", key, "0"].map(|word| word.to_owned().into());
    let pop = Op::parse(words.into()).and_then(BlockingPop::new).unwrap();
    let attempt = pop.attempt(&Once::with_life("waiter".into(), 600_000), Moment::default());
    let (attempt, awaited) = (attempt.unwrap(), cluster.world.env.executor.awaited());
    let places = Vec::from_iter(pop.sources().map(|source| (source, (0, 0))));
    places.iter().for_each(|(source, id)| awaited.join(source, *id, 0));
    let accepted = Try { attempt: blocking::in_turn(&attempt), until_ms: u64::MAX, places };
    awaited.add_try(attempt.keys[0].shard(SHARDS), accepted);
}

struct Case {
    troubles: Vec<Trouble>,
    lines: Vec<String>,
    /// How many of them may have to go alone.
    loners: u64,
}

impl Case {
    fn draw(dice: &mut Dice) -> Case {
        let troubles = Vec::from_iter(TROUBLES.into_iter().filter(|_| dice.chance(0.3)));
        let write_chance = dice.pick(&[0.0, 0.5, 0.5, 1.0]);
        let usual = |dice: &mut Dice| match dice.chance(write_chance) {
            true => dice.pick(&WRITES),
            false => dice.pick(&READS),
        };
        let mut drawn = Vec::from_iter((0..dice.spread(1..=120)).map(|_| usual(dice)));
        let mut loners = 0;
        for (commands, go_alone) in troubles.iter().map(|it| it.commands()) {
            let count = if go_alone { 1 } else { dice.between(1..=40) };
            for _ in (0..count).filter(|_| !commands.is_empty()) {
                drawn.insert(dice.below(drawn.len() + 1), dice.pick(commands));
            }
            loners += u64::from(go_alone);
        }
        let mut fill = |line: &str| {
            let part = |it: char| if it == '#' { dice.below(KEYS).to_string() } else { it.into() };
            String::from_iter(line.chars().map(part))
        };
        let lines = drawn.iter().flat_map(|it| it.split("; ")).map(&mut fill).collect();
        Case { troubles, lines, loners }
    }

    /// Gives the replies, then the values that are left, and the round trips that it has taken.
    fn run(&self, is_chain: bool) -> (Vec<Reply>, u64) {
        let mut setup = setup();
        setup.prefer_jobs();
        in_cluster(setup, |cluster| {
            self.troubles.iter().rev().for_each(|it| it.begin(cluster));
            let (mut rivals, began_ms) = ([Vec::new(), Vec::new()], cluster.now_ms());
            let mut replies = Vec::new();
            for lines in self.lines.chunks(if is_chain { usize::MAX } else { 1 }) {
                let tickets = cluster.send(FAR, lines, is_chain);
                while !cluster.has_answered(&tickets) {
                    for (gateway, rival) in [1, FAR].into_iter().zip(&mut rivals) {
                        if is_chain
                            && self.troubles.contains(&Rivals)
                            && cluster.has_answered(rival)
                        {
                            // They lock the keys, and change none of their values.
                            *rival = cluster.send(gateway, &for_each(10, &["PERSIST n#"]), true);
                        }
                    }
                    cluster.wait(5);
                }
                replies.extend(cluster.replies(&tickets));
            }
            let round_trips = (cluster.now_ms() - began_ms).div_ceil(crate::ROUND_TRIP_MS);
            let values = for_each(KEYS, &["MGET n#", "HGETALL h#", "ZRANGE z# 0 -1 WITHSCORES"]);
            replies.extend(cluster.prepare(&values));
            (replies, round_trips)
        })
    }

    fn most_round_trips(&self) -> u64 {
        let more = |trouble: &Trouble| match trouble {
            CutLeaders => 16,
            Job | Rivals => 8,
            Expiries | ClosedTag => 3,
            LargeHash | Waiter => 0,
        };
        3 + 6 * self.loners + self.troubles.iter().map(more).sum::<u64>()
    }
}

/// Of a reply that depends on the time, or on how a value is stored, only the type counts.
fn agree(line: &str, chained: &Reply, alone: &Reply) -> bool {
    let may_vary = line.contains("fading") || line.starts_with("MEMORY");
    chained == alone || may_vary && matches!([chained, alone], [Reply::Int(_), Reply::Int(_)])
}

#[test]
fn a_chain_answers_as_its_commands_would_alone() {
    for seed in 0..SEEDS {
        let case = Case::draw(&mut Dice::new(seed));
        let [(chained, round_trips), (alone, _)] = [true, false].map(|it| case.run(it));
        let name = format!("seed {seed}, {} commands, {:?}", case.lines.len(), case.troubles);
        for (at, (chained, alone)) in chained.iter().zip(&alone).enumerate() {
            let line = case.lines.get(at).map_or("what is left", String::as_str);
            assert!(agree(line, chained, alone), "{name}: {line}: {chained:?}, alone {alone:?}");
        }
        assert!(round_trips <= case.most_round_trips(), "{name}: {round_trips} round trips");
    }
}
