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
        let command = match line.strip_prefix("WATCH ") {
            Some(key) => Command::watch(key.as_bytes(), moment),
            None => Command::parse(&Vec::from_iter(line.split(' ')), moment),
        };
        world.submit(2, 0, command.unwrap(), ticket);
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

#[test]
fn scripts_that_build_keys_between_trades() {
    let lines = ["MSET {g}# 1 {p#} 1", "EVAL return(redis.call('INCR','{g}#')) 1 {g}"];
    assert_each_member_gets(&lines, &[Reply::OK, Reply::Int(2)]);
}

#[test]
fn scripts_that_number_their_keys_between_trades_of_a_busy_key() {
    let script = "EVAL return(redis.call('INCR','{g}n'..redis.call('INCR',KEYS[1]))) 1";
    for trade in ["MSET {g}gold 1 {p#} 1", "MSET {g} # {p#} 1", "MSET {g}# 1 {bank} 1"] {
        assert_each_member_gets(&[trade, &format!("{script} {{g}}")], &[Reply::OK, Reply::Int(1)]);
    }
}

#[test]
fn writes_between_trades_of_the_same_two_keys() {
    for write in ["SET {g} 1", "SET {bank} 1"] {
        for trade in ["MSET {g} 2 {bank} 2", "MSET {g} 2 {p#} 2"] {
            assert_each_member_gets(&[write, trade], &[Reply::OK, Reply::OK]);
        }
    }
}

#[test]
fn watches_between_trades_get_a_new_mark_after_each_change_and_only_then() {
    for key in ["{g}", "{g}#", "{p#}"] {
        let (watch, trade) = (format!("WATCH {key}"), "MSET {g} 1 {g}# 1 {p#} 1");
        let lines = [&watch, "MSET {g}other 1 {p#}other 1", &watch, trade, &watch];
        for gap_us in [0, 20_000] {
            for replies in pipeline(&lines, gap_us).chunks(lines.len()) {
                assert!(replies[0] == replies[2] && replies[2] != replies[4], "{key}: {replies:?}");
            }
        }
    }
}

/// A known issue: no attempt can foresee such a key.
#[test]
#[should_panic(expected = "in time")]
fn scripts_that_name_keys_after_the_time_between_trades() {
    let script = "EVAL return(redis.call('SET','{g}'..redis.call('TIME')[2],1)) 1 {g}";
    assert_each_member_gets(&["MSET {g}# 1 {p#} 1", script], &[Reply::OK, Reply::OK]);
}

#[test]
fn watches_and_guessed_keys_change_no_reply() {
    // The script's key depends on a built key's value, so some guesses are wrong.
    let script = "EVAL return(redis.call('RPUSH','{g}l'..redis.call('INCR','{g}n')%3,#)) 1 {g}";
    let lines = [
        "HINCRBY {g}bag f# 2",
        "MSET {g}name a# {bank} #",
        script,
        "WATCH {g}bag",
        "WATCH {g}name",
        "WATCH {g}l1",
        "LMOVE {g}l1 {bank}log LEFT RIGHT",
        "HLEN {g}bag",
        "MGET {g}name {g}n {bank}",
    ];
    let [together, one_by_one] = [0, 500_000].map(|gap_us| {
        let replies = pipeline(&lines, gap_us).into_iter().zip(lines.iter().cycle());
        Vec::from_iter(replies.filter(|(_, line)| !line.starts_with("WATCH")))
    });
    assert_eq!(together, one_by_one);
}
