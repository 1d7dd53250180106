//! Random pipelines from two connections must get the same bytes here as from a real redis-server.
//!
//! `onetrip-commands` compares single commands in depth. This covers what lies around them: both
//! protocol versions, pipelines, MULTI, WATCH, the script cache and SCAN.
//! `docs/redis-differences.md` lists what is meant to differ; of that, only the order of fields and
//! keys, and scripts in blocks, are allowed for here.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use onetrip_commands::sha1_hex;
use onetrip_lab::UpOptions;
use onetrip_lab::process::{spawn_tied, wait_for};
use onetrip_lab::resp::encode;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Cluster;
use crate::wire::{Raw, Wire};

/// K is a key, F a field, V a value, N a number, T a time to live, S a script and H a script's
/// hash.
const DATA_COMMANDS: &str = "GET K|GET K|SET K V|SET K V NX|SET K V XX GET|SET K V EX T|\
    SET K V KEEPTTL|SET K V EX 0|SETNX K V|SETEX K T V|GETSET K V|GETDEL K|GETEX K PERSIST|\
    GETEX K EX T|MGET K K K|MSET K V K V|MSETNX K V K V|APPEND K V|STRLEN K|INCR K|INCRBY K N|\
    DECR K|DECRBY K N|HSET K F V F V|HSETNX K F V|HMSET K F V|HGET K F|HMGET K F F|HGETALL K|\
    HDEL K F F|HEXISTS K F|HLEN K|HKEYS K|HVALS K|HINCRBY K F N|DEL K K|UNLINK K|EXISTS K K|TYPE K|\
    EXPIRE K T|EXPIRE K T NX|EXPIRE K -1|TTL K|PERSIST K|EVAL S 2 K K V|EVALSHA H 2 K K V|\
    INCRBYFLOAT K N|HINCRBYFLOAT K F 0.25|GETRANGE K N N|SUBSTR K 1 -2|SETRANGE K 2 V|\
    SETRANGE K 1500 V|GETBIT K 6|SETBIT K 6 1|BITCOUNT K|BITPOS K 1 N|BITOP XOR K K K|\
    BITOP AND K K K|BITFIELD K INCRBY u4 #1 N|BITFIELD_RO K GET i8 3|LCS K K|LCS K K IDX|\
    RENAME K K|RENAMENX K K|COPY K K|COPY K K REPLACE|TOUCH K K|HSCAN K 0 MATCH f|HRANDFIELD K 9|\
    HRANDFIELD K 0 WITHVALUES|HSTRLEN K F|PING|PING V|ECHO V|SELECT 0|SELECT V|UNWATCH|\
    CLIENT GETNAME";
/// M is a member, X a score and B a bound. The random ones and the scans are given sets that leave
/// no choice.
const COLLECTION_COMMANDS: &str = "SADD K M M M|SADD K M M|SREM K M|SISMEMBER K M|SMISMEMBER K M M|\
    SCARD K|SMEMBERS K|SMOVE K K M|SUNION K K|SINTER K K|SDIFF K K|SUNIONSTORE K K K|\
    SINTERSTORE K K K|SDIFFSTORE K K K|SINTERCARD 2 K K|SPOP K 9|SPOP none|SRANDMEMBER K 9|\
    SRANDMEMBER none|SSCAN K 0|ZADD K X M X M X M|ZADD K X M X M|ZADD K GT CH X M|\
    ZADD K XX INCR X M|ZINCRBY K X M|ZREM K M|ZSCORE K M|ZMSCORE K M M|ZCARD K|ZRANK K M|\
    ZREVRANK K M|ZCOUNT K B B|ZLEXCOUNT K - +|ZRANGE K 0 -1 WITHSCORES|\
    ZRANGE K B B BYSCORE REV LIMIT 1 2|ZREVRANGE K 0 1 WITHSCORES|ZRANGEBYSCORE K B B WITHSCORES|\
    ZREVRANGEBYSCORE K B B|ZRANGEBYLEX K - +|ZREVRANGEBYLEX K + -|ZRANGESTORE K K 0 1|\
    ZREMRANGEBYRANK K 0 0|ZREMRANGEBYSCORE K B B|ZREMRANGEBYLEX K - +|ZPOPMIN K|ZPOPMAX K 2|\
    ZMPOP 2 K K MIN COUNT 2|ZRANDMEMBER K 9|ZRANDMEMBER none 2 WITHSCORES|ZUNION 2 K K WITHSCORES|\
    ZINTER 2 K K AGGREGATE MAX WITHSCORES|ZDIFF 2 K K WITHSCORES|ZUNIONSTORE K 2 K K WEIGHTS 2 0.5|\
    ZINTERSTORE K 2 K K|ZDIFFSTORE K 2 K K|ZINTERCARD 2 K K|ZSCAN K 0|DEL K K|DEL K|TYPE K|\
    EXPIRE K T|TTL K|RENAME K K|COPY K K REPLACE|EVAL S 2 K K V|\
    EVAL return{redis.pcall('ZRANGE',KEYS[1],0,-1,'WITHSCORES'),\
    redis.pcall('ZINCRBY',KEYS[2],2.5,'a')} 2 K K";
/// E is an end of a list. The blocking commands are left out unless a block is open.
const LIST_COMMANDS: &str = "LPUSH K V M M|RPUSH K M M M|RPUSH K N|LPUSHX K M|RPUSHX K V|LPOP K|\
    RPOP K|LPOP K N|RPOP K 2|LLEN K|LRANGE K 0 -1|LRANGE K N N|LINDEX K N|LSET K N V|\
    LINSERT K BEFORE M V|LINSERT K AFTER M M|LREM K N M|LTRIM K N -1|LTRIM K 0 N|LPOS K M|\
    LPOS K M RANK N COUNT 0|LMOVE K K E E|RPOPLPUSH K K|LMPOP 2 K K E|LMPOP 2 K K E COUNT N|SORT K|\
    SORT_RO K ALPHA DESC LIMIT N 2|SORT K ALPHA GET # GET none STORE K|BLPOP K K 0|BRPOP K N|\
    BLMOVE K K E E 0|BRPOPLPUSH K K 0.5|BLMPOP 0 2 K K E COUNT 2|BZPOPMIN K K 0|BZPOPMAX K 0|\
    BZMPOP 0 2 K K MAX|ZADD K 1 M 2 M|DEL K K|DEL K|TYPE K|EXPIRE K T|TTL K|RENAME K K|\
    COPY K K REPLACE|EVAL S 2 K K V|\
    EVAL return{redis.pcall('LPOP',KEYS[1],2),redis.pcall('LMPOP',1,KEYS[2],'LEFT')} 2 K K";
/// I is an entry's id.
const STREAM_COMMANDS: &str = "XADD K I F V|XADD K I F V F V|XADD K MAXLEN 2 I F V|XLEN K|\
    XADD K NOMKSTREAM I F V|XRANGE K - + COUNT N|XREVRANGE K + I|XDEL K I|XTRIM K MINID I|\
    XREAD STREAMS K K 0 I|XREAD COUNT 1 BLOCK 1 STREAMS K I|XREAD BLOCK 1 STREAMS K $|\
    XREAD BLOCK -1 STREAMS K 0|XGROUP CREATE K g 0 MKSTREAM|XGROUP CREATE K g 0|XGROUP DESTROY K g|\
    XREADGROUP GROUP g M COUNT 1 STREAMS K >|XREADGROUP GROUP g M BLOCK 1 STREAMS K K > >|\
    XREADGROUP GROUP g a STREAMS K 0|XACK K g I|XPENDING K g|XCLAIM K g M 0 I I|XINFO GROUPS K|\
    XAUTOCLAIM K g M 0 - JUSTID|DEL K|TYPE K|EXPIRE K T|TTL K|RENAME K K|COPY K K REPLACE|\
    EVAL return{redis.pcall('XREAD','STREAMS',KEYS[1],KEYS[2],0,0)} 2 K K";
const CONTROL_COMMANDS: &str =
    "MULTI|MULTI|MULTI|EXEC|EXEC|EXEC|EXEC|EXEC|EXEC|DISCARD|WATCH K|WATCH K K|WATCH K";
const MISTAKES: &str = "GET|SET K|NOSUCH K V|ECHO|WATCH|SET K V V";
const OUTSIDE_BLOCKS: &str = "SCRIPT LOAD S|SCRIPT EXISTS H H|HELLO 2|HELLO 3|HELLO 4|\
    CLIENT SETNAME V|DBSIZE|RESET|KEYS *|KEYS *[ab]|FLUSHDB|FLUSHALL ASYNC|FLUSHDB V";
const SCRIPTS: [&str; 4] = [
    "redis.call('SET', KEYS[1], ARGV[1]) return redis.pcall('GET', KEYS[2])",
    "return {redis.pcall('INCR', KEYS[1]), redis.call('EXISTS', KEYS[2]), false, 3.9, ARGV[1]}",
    "if redis.call('DEL', KEYS[2]) == 0 then return redis.error_reply('EMPTY no such key') end",
    "return {map = {[ARGV[1]] = redis.call('TYPE', KEYS[1])}}",
];

struct Generator {
    random: StdRng,
    keys: Vec<String>,
    data_commands: &'static str,
    /// Makes scripts that neither side has seen, now and then.
    edition: usize,
}

impl Generator {
    fn command(&mut self, in_block: bool) -> Vec<String> {
        let templates = match self.random.random_range(0..100) {
            0..2 => MISTAKES,
            2..8 if !in_block => OUTSIDE_BLOCKS,
            8..30 => CONTROL_COMMANDS,
            _ => self.data_commands,
        };
        let template = *templates.split('|').collect::<Vec<_>>().choose(&mut self.random).unwrap();
        if !in_block && ["BL", "BR", "BZ"].iter().any(|start| template.starts_with(start)) {
            return self.command(in_block);
        }
        // We look a block's scripts up as they are queued, and Redis as they run. So blocks keep to
        // the edition that is loaded before anything else.
        let edition = if in_block { 0 } else { self.edition };
        template.split(' ').map(|word| self.word(word, edition)).collect()
    }

    fn word(&mut self, word: &str, edition: usize) -> String {
        let random = &mut self.random;
        let mut pick = |choices: &[&str]| choices.choose(random).unwrap().to_string();
        match word {
            "K" => self.keys.choose(random).unwrap().clone(),
            "F" => pick(&["f", "g", "", "sword"]),
            "V" => {
                pick(&["", "x", "a b", "line\r\nbreak", "41", "-3", "9223372036854775807", "0x1"])
            }
            "N" => pick(&["1", "-5", "0", "9223372036854775807", "x"]),
            "M" => pick(&["a", "b", "c", "", "line\r\nbreak"]),
            "X" => pick(&["1", "2", "-3", "0.1", "1e30", "inf", "x"]),
            "B" => pick(&["-inf", "+inf", "1", "(2"]),
            "I" => pick(&["1", "1-1", "2-0", "3", "4-0", "5-5", "6", "7"]),
            "E" => pick(&["LEFT", "RIGHT"]),
            "T" => pick(&["1500000", "2500000"]),
            "S" => format!("{} -- {edition}", pick(&SCRIPTS)),
            "H" => sha1_hex(self.word("S", edition).as_bytes()),
            _ => word.into(),
        }
    }
}

/// Takes out what may rightly differ from the reply to `name`. `queued` names the commands of an
/// EXEC.
fn blur(name: &str, reply: &mut Raw, queued: &[String]) {
    match name {
        "HKEYS" | "HVALS" | "KEYS" | "HRANDFIELD" => reply.items.sort(),
        "SMEMBERS" | "SUNION" | "SINTER" | "SDIFF" | "SPOP" | "SRANDMEMBER" | "ZRANDMEMBER" => {
            reply.items.sort()
        }
        "SSCAN" => reply.items.iter_mut().for_each(|part| part.items.sort()),
        "HGETALL" => reply.items.as_chunks_mut::<2>().0.sort(),
        "HELLO" => reply
            .items
            .iter_mut()
            .skip(3)
            .step_by(4)
            .take(2)
            .for_each(|version_or_id| version_or_id.text.clear()),
        // Both counts of seconds have seven digits, and the first never changes during a test.
        "TTL" if reply.text.len() == 8 => reply.text.truncate(2),
        "EXEC" => reply.items.iter_mut().zip(queued).for_each(|(item, name)| blur(name, item, &[])),
        _ => {}
    }
}

struct Redis(Child, String);

impl Redis {
    fn start() -> Redis {
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut command = Command::new("redis-server");
        command.args([
            "--bind",
            "127.0.0.1",
            "--port",
            &address.port().to_string(),
            "--save",
            "",
            "--databases",
            "1",
        ]);
        command.stdout(Stdio::null());
        let redis =
            Redis(spawn_tied(command).expect("redis-server is installed"), address.to_string());
        wait_for(Duration::from_secs(30), || Ok(std::net::TcpStream::connect(address).ok()))
            .unwrap()
            .unwrap();
        redis
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// One client, connected to both.
struct Twin {
    ours: Wire,
    theirs: Wire,
    /// The names of the commands in its open block.
    block: Option<Vec<String>>,
}

impl Twin {
    /// Redis answers one at a time, which tells the generator whether a block is open. We get them
    /// all at once.
    fn run_pipeline(&mut self, generator: &mut Generator, length: usize) {
        let (mut pipeline, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..length {
            let command = generator.command(self.block.is_some());
            let mut reply =
                self.theirs.call(&command.iter().map(String::as_str).collect::<Vec<_>>());
            let mut queued = Vec::new();
            match (&*command[0], &*reply.text) {
                ("MULTI", "+OK") => self.block = Some(Vec::new()),
                ("EXEC" | "DISCARD", _) => queued = self.block.take().unwrap_or_default(),
                (name, "+QUEUED") => self.block.as_mut().unwrap().push(name.into()),
                _ => {}
            }
            blur(&command[0], &mut reply, &queued);
            encode(&mut pipeline, &command);
            expected.push((command, reply, queued));
        }
        self.ours.write(&pipeline).unwrap();
        for (position, (command, theirs, queued)) in expected.iter().enumerate() {
            let mut ours = self.ours.read().unwrap();
            blur(&command[0], &mut ours, queued);
            let commands = || expected[..=position].iter().map(|step| &step.0).collect::<Vec<_>>();
            assert!(ours == *theirs, "ours: {ours:?}\ntheirs: {theirs:?}\nafter: {:?}", commands());
        }
    }
}

fn all_keys(wire: &mut Wire) -> Vec<Raw> {
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    loop {
        let [next, page] = wire.call(&["SCAN", &cursor, "COUNT", "2"]).items.try_into().unwrap();
        keys.extend(page.items);
        cursor = next.text[1..].into();
        if cursor == "0" {
            keys.sort();
            keys.dedup();
            return keys;
        }
    }
}

fn compare(topology: &str, keys: &[&str], pipelines: usize, longest: usize) {
    compare_commands(DATA_COMMANDS, topology, keys, pipelines, longest);
}

fn compare_commands(
    data_commands: &'static str,
    topology: &str,
    keys: &[&str],
    pipelines: usize,
    longest: usize,
) {
    let cluster = Cluster::start(topology, |options| options);
    let nodes = cluster.cluster().unwrap().nodes;
    let addresses = [&nodes[0].resp[..], &nodes[nodes.len() - 1].resp];
    compare_at(addresses, data_commands, keys, pipelines, longest);
}

fn compare_at(
    [first, second]: [&str; 2],
    data_commands: &'static str,
    keys: &[&str],
    pipelines: usize,
    longest: usize,
) {
    let redis = Redis::start();
    let twin = |address: &str| Twin {
        ours: Wire::open(address),
        theirs: Wire::open(&redis.1),
        block: None,
    };
    let mut twins = [twin(first), twin(second)];
    for wire in [&mut Wire::open(first), &mut Wire::open(&redis.1)] {
        SCRIPTS
            .iter()
            .for_each(|script| _ = wire.call(&["SCRIPT", "LOAD", &format!("{script} -- 0")]));
    }
    let keys = keys.iter().map(|key| key.to_string()).collect();
    let mut generator =
        Generator { random: StdRng::seed_from_u64(7), keys, data_commands, edition: 0 };
    for round in 0..pipelines {
        generator.edition = 1 + round / 10;
        let length = generator.random.random_range(1..=longest);
        twins[round % 2].run_pipeline(&mut generator, length);
    }
    assert_eq!(all_keys(&mut Wire::open(first)), all_keys(&mut Wire::open(&redis.1)));
}

const ONE_TAG: [&str; 5] = ["{p}a", "{p}b", "{p}c", "{p}d", "x{p}"];

#[test]
fn random_pipelines_on_one_node_match_redis() {
    compare("single-node", &ONE_TAG, 1500, 24);
}

#[test]
fn random_pipelines_from_two_regions_match_redis() {
    compare("three-regions", &ONE_TAG, 8, 40);
}

#[test]
fn random_pipelines_across_shards_match_redis() {
    compare("single-node", &["a", "b", "c", "d", "{a}e"], 300, 24);
}

#[test]
fn sets_and_sorted_sets_in_one_shard_match_redis() {
    compare_commands(COLLECTION_COMMANDS, "single-node", &ONE_TAG, 800, 24);
}

#[test]
fn sets_and_sorted_sets_across_shards_match_redis() {
    compare_commands(COLLECTION_COMMANDS, "single-node", &["a", "b", "c", "d", "{a}e"], 400, 24);
}

#[test]
fn lists_in_one_shard_match_redis() {
    compare_commands(LIST_COMMANDS, "single-node", &ONE_TAG, 800, 24);
}

#[test]
fn lists_across_shards_match_redis() {
    compare_commands(LIST_COMMANDS, "single-node", &["a", "b", "c", "d", "{a}e"], 400, 24);
}

#[test]
fn random_pipelines_through_a_proxy_to_several_nodes_match_redis() {
    let mixed_keys = ["a", "{b}", "{c}", "{d}", "{b}e"];
    for (commands, keys) in
        [(DATA_COMMANDS, mixed_keys), (LIST_COMMANDS, ONE_TAG), (STREAM_COMMANDS, mixed_keys)]
    {
        let cluster =
            Cluster::start("single-node", |it| UpOptions { nodes_per_region: Some(3), ..it });
        let proxy = cluster.proxy();
        compare_at([&proxy.address; 2], commands, &keys, 150, 24);
    }
}

#[test]
fn streams_match_redis() {
    compare_commands(STREAM_COMMANDS, "single-node", &["a", "b", "{a}c"], 120, 24);
}

#[test]
fn blocking_pops_match_redis() {
    const COMMANDS: &str = "RPUSH K M M|LPUSH K M|ZADD K X M X M|DEL K|SET K V|blpop K K 0.001|\
        brpop K 0.001|brpop K -1|blpop K x|blmove K K E E 0.001|brpoplpush K K 0.001|\
        blmpop 0.001 2 K K E COUNT 2|bzpopmin K K 0.001|bzpopmax K 0.001|bzmpop 0.001 1 K MAX|\
        bzmpop 0.001 1 K E|PUBLISH K V|SPUBLISH K V";
    compare_commands(COMMANDS, "single-node", &["a", "b", "{a}c"], 60, 12);
}

#[test]
fn subscribers_and_publishers_match_redis() {
    compare_subscribers(&Cluster::start("single-node", |options| options).node(0).resp, 3000);
}

#[test]
fn subscribers_and_publishers_through_a_proxy_match_redis() {
    let cluster = Cluster::start("single-node", |options| options);
    compare_subscribers(&cluster.proxy().address, 1000);
}

fn compare_subscribers(address: &str, rounds: usize) {
    const SUBSCRIBERS: &str = "SUBSCRIBE K K|SSUBSCRIBE K|PSUBSCRIBE [ab]*|UNSUBSCRIBE K K|\
        UNSUBSCRIBE a b c|SUNSUBSCRIBE a b c|PUNSUBSCRIBE|PING|PING V|GET K|RESET|HELLO 3|SUBSCRIBE";
    const PUBLISHERS: &str = "PUBLISH K V|PUBLISH K V|SPUBLISH K V|PUBLISH K|MULTI|EXEC|EXEC|\
        EVAL redis.call('PUBLISH',ARGV[1],redis.call('INCR',KEYS[1])) 1 K K";
    let redis = Redis::start();
    let mut sides = [address, &redis.1].map(|it| [(); 3].map(|()| Wire::open(it)));
    let (random, keys) = (StdRng::seed_from_u64(7), ["a", "b", "c"].map(String::from).into());
    let mut generator = Generator { random, keys, data_commands: "", edition: 0 };
    for _ in 0..rounds {
        let [listening, publishing] = [SUBSCRIBERS, PUBLISHERS].map(|templates| {
            let template =
                *Vec::from_iter(templates.split('|')).choose(&mut generator.random).unwrap();
            Vec::from_iter(template.split(' ').map(|word| generator.word(word, 0)))
        });
        let [ours, theirs] = sides.each_mut().map(|[subscriber, publisher, observer]| {
            let mut heard =
                vec![subscriber.call(&Vec::from_iter(listening.iter().map(|it| &it[..])))];
            blur(&listening[0], &mut heard[0], &[]);
            heard.extend(read_until_pong(subscriber));
            heard.push(publisher.call(&Vec::from_iter(publishing.iter().map(|it| &it[..]))));
            heard.extend(read_until_pong(subscriber));
            for question in
                ["NUMSUB a b", "SHARDNUMSUB c", "NUMPAT", "CHANNELS a*", "SHARDCHANNELS b"]
            {
                heard.push(
                    observer
                        .call(&Vec::from_iter(["PUBSUB"].into_iter().chain(question.split(' ')))),
                );
            }
            heard
        });
        assert_eq!(ours, theirs, "after {listening:?} and {publishing:?}");
    }
}

fn read_until_pong(subscriber: &mut Wire) -> Vec<Raw> {
    subscriber.write(b"PING end\r\n").unwrap();
    let is_pong = |reply: &Raw| reply.items.last().unwrap_or(reply).text == "$end";
    std::iter::from_fn(|| subscriber.read()).take_while(|reply| !is_pong(reply)).collect()
}
