//! Keys and strings that are made to collide in Lua's tables cost steps, wherever they come from.

mod common;

use common::{Shard, assert_error, lua_hash};
use onetrip_commands::{Command, Reply, Version};

/// Lua names that share a slot in any table of up to 8,192.
fn colliding_names(count: usize) -> Vec<String> {
    let name = |number: u64| {
        [0, 4, 8, 12, 16, 20, 24, 28].map(|shift| b'a' + (number >> shift & 15) as u8)
    };
    let names = (0..).map(name).filter(|name| lua_hash(name).is_multiple_of(8192));
    names.take(count).map(|name| String::from_utf8(name.into()).unwrap()).collect()
}

fn plain_names(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("n{number:07}")).collect()
}

fn timed(what: &str, call: impl FnOnce() -> Reply) -> Reply {
    let started = std::time::Instant::now();
    let reply = call();
    println!("{:5} ms: {what}", started.elapsed().as_millis());
    reply
}

/// The keys spread well until the table doubles, and then all meet within that one instruction.
#[test]
fn a_table_whose_keys_collide_as_it_grows_is_stopped() {
    let fill = "local t = {} for i = 1, 32769 do t[2^52 + i * ARGV[1]] = true end return 1";
    let mut shard = Shard::default();
    assert_eq!(shard.call(&["EVAL", fill, "0", "65533"]), Reply::Int(1));
    let caught = format!("redis.call('SET', KEYS[1], 1) pcall(function() {fill} end) return 1");
    for script in [fill, &caught] {
        assert_error(
            timed("growing", || shard.call(&["EVAL", script, "1", "k", "65535"])),
            "over the limit",
        );
    }
    assert!(shard.cells.is_empty());
    assert_eq!(shard.eval("return 1"), Reply::Int(1));
}

/// A replay has no clock, so only steps can keep a new leader from running this to its end.
#[test]
fn a_replay_gives_up_on_few_instructions_with_many_collisions() {
    let mut shard = Shard::default();
    let mut replays = |stride: &str| {
        let words = [
            "EVAL",
            "local t = {} for i = 1, 513 do t[2^52 + i * ARGV[1]] = true end",
            "0",
            stride,
        ];
        let command = Command::parse(&words, shard.moment()).unwrap();
        shard.executor.replay(&command, Version::default(), 0, &shard.cells).is_some()
    };
    assert!(replays("1"));
    assert!(!replays("1023"));
}

#[test]
fn strings_that_collide_are_stopped_on_every_way_in() {
    type Way = fn(&mut Shard, &[String]) -> Reply;
    let ways_in: [(&str, Way); 4] = [
        ("arguments", |shard, names| {
            let names = names.iter().cycle().take(100_000).map(String::as_str);
            shard.call(&["EVAL", "return 1", "0"].into_iter().chain(names).collect::<Vec<_>>())
        }),
        ("JSON", |shard, names| {
            let json = format!("{:?}", names.iter().cycle().take(100_000).collect::<Vec<_>>());
            shard.call(&["EVAL", "cjson.decode(ARGV[1]) return 1", "0", &json])
        }),
        ("a reply", |shard, names| {
            let pairs = names.iter().flat_map(|name| [name.as_str(); 2]);
            shard.call(&["HSET", "h"].into_iter().chain(pairs).collect::<Vec<_>>());
            shard.call(&["EVAL", "redis.call('HGETALL', KEYS[1]) return 1", "1", "h"])
        }),
        ("source", |shard, names| {
            shard.eval(&format!(
                "local function f() return {{{0}, {0}}} end return 1",
                names.join(",")
            ))
        }),
    ];
    let colliding = colliding_names(8000);
    for (way, send) in ways_in {
        assert_eq!(send(&mut Shard::default(), &plain_names(8000)), Reply::Int(1), "{way}");
        assert_error(timed(way, || send(&mut Shard::default(), &colliding)), "over the limit");
    }
}
