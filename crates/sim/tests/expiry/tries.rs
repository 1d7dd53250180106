//! Scripts across shards that need so many tries that another shard comes to decide them.

use onetrip_commands::Reply;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::World;

use crate::{call, in_cluster};

/// Follows eight links in the hash that is its last key. If that travels, each link needs a try.
const WALK: &str = "local\tat=1\tfor\t_=1,8\tdo\tat=redis.call('HGET',KEYS[#KEYS],at)or(0)\tend";

/// Writes more than can travel, with five commands that begin so.
fn fill(world: &mut World, beginning: &str) {
    let pad = "x".repeat(900_000);
    (0..5).for_each(|it| _ = call(world, 0, &format!("{beginning}{it} {pad}")));
}

/// The script walks, and `then` goes on. Its first `keys` have been [filled](fill) with `filling`.
fn assert_gets_through(filling: &str, keys: &[String], then: &str) {
    in_cluster(Setup { shards: 2, ..Setup::calm(5) }, |world| {
        fill(world, filling);
        fill(world, "HSET {b}links pad");
        (1..9).for_each(|at| _ = call(world, 0, &format!("HSET {{b}}links {at} {}", at + 1)));
        let (count, keys) = (keys.len() + 1, keys.join(" "));
        let script = format!("EVAL {WALK}\t{then}\treturn(at+0) {count} {keys} {{b}}links");
        assert_eq!(call(world, 3, &script), Reply::Int(9));
    });
}

#[test]
fn a_script_goes_back_to_its_first_shard_if_the_strings_there_cannot_travel() {
    let keys = Vec::from_iter((0..5).map(|it| format!("{{a}}long{it}")));
    assert_gets_through("SET {a}long", &keys, "");
}

#[test]
fn a_script_goes_back_to_its_first_shard_if_it_lists_a_large_hash_there() {
    assert_gets_through("HSET {a}hash pad", &["{a}hash".into()], "redis.call('HVALS',KEYS[1])");
}
