//! One connection pipelines commands on many keys of a tag, some of them across shards. They must
//! keep their order, and yet go in batches: at a round trip each, most would time out.

use onetrip_commands::{Command, Executor, Moment, Reply};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const BEGIN_US: u64 = 7_000_000;
const MEMBERS: usize = 150;

/// Sends the lines for each member in turn, with its number for `#` and the next one's for `+`.
/// Returns the replies.
fn pipeline(lines: &[&str], gap_us: u64) -> Vec<Reply> {
    let (setup, mut executor) = (Setup { shards: 16, ..Setup::calm(5) }, Executor::default());
    let mut world = World::new(&setup, Dice::new(1), &mut executor, false);
    let (count, mut replies) = (MEMBERS * lines.len(), Vec::new());
    let mut run_until = |world: &mut World, until_us| {
        while world.env.now_us < until_us {
            world.run_until(until_us);
            // The world caps its count of events, at what a fault schedule needs.
            world.env.coverage = Default::default();
            for notice in std::mem::take(&mut world.env.notices) {
                let Notice::Answered(ticket, result) = notice else { continue };
                let done = result.unwrap_or_else(|why| panic!("{lines:?}, {ticket}: {why:?}"));
                replies.push((ticket, Reply::decode(&done.reply)));
            }
        }
    };
    for ticket in 0..count {
        run_until(&mut world, BEGIN_US + ticket as u64 * gap_us);
        let (member, line) = (ticket / lines.len(), lines[ticket % lines.len()]);
        let line = line.replace('#', &member.to_string()).replace('+', &(member + 1).to_string());
        let moment = Moment { now_ms: world.gateway_clock_ms(2), seed: 0 };
        let command = Command::parse(&Vec::from_iter(line.split(' ')), moment).unwrap();
        world.submit(2, 0, command, ticket);
    }
    let end_us = world.env.now_us + 20_000_000;
    run_until(&mut world, end_us);
    assert_eq!(replies.len(), count);
    replies.sort_by_key(|(ticket, _)| *ticket);
    replies.into_iter().map(|(_, reply)| reply).collect()
}

/// All at once, and as a steady stream.
fn assert_each_member_gets(lines: &[&str], expected: &[Reply]) {
    for gap_us in [0, 20_000] {
        let replies = pipeline(lines, gap_us);
        replies.chunks(lines.len()).for_each(|replies| assert_eq!(replies, expected, "{lines:?}"));
    }
}

#[test]
fn writes_between_reads_across_shards() {
    let lines = ["INCR {g}#", "EXISTS {g}+ {p#} {q#}"];
    assert_each_member_gets(&lines, &[1, 0].map(Reply::Int));
}

#[test]
fn writes_between_reads_of_their_keys_across_shards() {
    let lines = ["INCR {g}#", "EXISTS {g}# {p#}", "EXISTS {g}+", "EXISTS {g}# {g}+ {q#}"];
    assert_each_member_gets(&lines, &[1, 1, 0, 1].map(Reply::Int));
}

#[test]
fn writes_between_trades_of_their_keys() {
    let lines = ["INCR {g}#", "RENAME {g}# {p#}"];
    assert_each_member_gets(&lines, &[Reply::Int(1), Reply::OK]);
}

#[test]
fn trades_between_writes_of_the_other_sides_keys() {
    let lines = ["INCR {p#}", "RENAME {p#} {g}#", "INCR {g}#"];
    assert_each_member_gets(&lines, &[Reply::Int(1), Reply::OK, Reply::Int(2)]);
}

#[test]
fn trades_in_pairs() {
    let lines = ["MSET {g}# 1 {p#} 1", "RENAME {g}# {q#}"];
    assert_each_member_gets(&lines, &[Reply::OK, Reply::OK]);
}

#[test]
fn trades_between_reads_across_shards() {
    let lines = ["MSET {g}# 1 {p#} 1", "EXISTS {g}# {q#} {r#}", "EXISTS {g}# {g}+ {p#}"];
    assert_each_member_gets(&lines, &[Reply::OK, Reply::Int(1), Reply::Int(2)]);
}

/// A known issue: such a script joins no batch.
#[test]
#[should_panic(expected = "in time")]
fn scripts_that_build_keys_between_trades() {
    let lines = ["MSET {g}# 1 {p#} 1", "EVAL return(redis.call('INCR','{g}#')) 1 {g}"];
    assert_each_member_gets(&lines, &[Reply::OK, Reply::Int(2)]);
}
