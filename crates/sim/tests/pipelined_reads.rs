//! Each gateway pipelines reads of a hot guild bank and two wallets on one connection. The bank is
//! too large to travel whole, and the script reads a field that no argument names. The load lasts
//! longer than a request may wait, so reads that fall behind end up refused.

use onetrip_commands::{Command, Executor, Moment, Reply, limits};
use onetrip_protocol::ids::Regions;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const SQUADS: usize = 3_500;
const BEGIN_US: u64 = 7_000_000;
const REQUESTS: usize = 30_000;
const GAP_US: u64 = 800;
/// KEYS: the bank, a wallet. ARGV: the squad.
const DEPOSIT: &str = "redis.call('DECR', KEYS[2]) redis.call('HINCRBY', KEYS[1], ARGV[1], 1)
    return redis.call('HINCRBY', KEYS[1], 'gold', 1)";
/// KEYS: the bank, a squad's wallets, whose sum with the squad's share is zero. ARGV: the squad.
const READ: &str = "local sum = redis.call('HGET', KEYS[1], ARGV[1]) or 0
    for i = 2, 3 do sum = sum + (redis.call('GET', KEYS[i]) or 0) end
    return {sum, tonumber(redis.call('HGET', KEYS[1], GOLD) or 0)}";

/// `gold` is how the script names that field.
fn assert_all_are_answered_in_order(gold: &str, leader_regions: u8) {
    let mut setup = Setup { shards: 16, ..Setup::calm(5) };
    setup.replica.leader_regions = Regions::all(leader_regions.into());
    let (mut executor, mut dice) = (Executor::default(), Dice::new(2));
    let mut world = World::new(&setup, Dice::new(1), &mut executor, false);
    let (read, mut readers, mut replies) = (READ.replace("GOLD", gold), Vec::new(), Vec::new());
    while replies.len() < REQUESTS {
        let ticket = readers.len();
        let due_us = if ticket < REQUESTS { BEGIN_US + ticket as u64 * GAP_US } else { u64::MAX };
        world.run_until(due_us);
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(ticket, result) = notice else { continue };
            replies.push((ticket, result.map(|done| Reply::decode(&done.reply))));
        }
        if world.env.now_us >= due_us {
            let (gateway, squad, is_read) = (dice.below(5), dice.below(SQUADS), dice.chance(0.2));
            let (wallets, squad) = (["a", "b"].map(|it| format!("{it}{squad}")), squad.to_string());
            let (stream, words) = if is_read {
                (0, vec!["EVAL_RO", &read, "3", "bank", &wallets[0], &wallets[1], &squad])
            } else {
                (1 + ticket, vec!["EVAL", DEPOSIT, "2", "bank", &wallets[dice.below(2)], &squad])
            };
            let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
            world.submit(gateway, stream as u64, Command::parse(&words, moment).unwrap(), ticket);
            readers.push(is_read.then_some(gateway));
        }
    }

    replies.sort_by_key(|(ticket, _)| *ticket);
    let mut last_gold = [0; 5];
    for (ticket, reply) in replies {
        match (readers[ticket], reply) {
            (None, Ok(Reply::Int(_))) => {}
            (Some(gateway), Ok(Reply::Array(seen))) => {
                let [Reply::Int(0), Reply::Int(gold)] = seen[..] else { panic!("saw {seen:?}") };
                assert!(gold >= last_gold[gateway], "read {ticket} went back in time");
                last_gold[gateway] = gold;
            }
            (_, reply) => panic!("request {ticket} was answered {reply:?}"),
        }
    }
}

#[test]
fn no_pipelined_read_of_a_hot_bank_starves() {
    assert_all_are_answered_in_order("'gold'", 1);
}

#[test]
fn no_pipelined_read_starves_for_a_field_whose_name_cannot_be_guessed() {
    assert_all_are_answered_in_order("'go' .. 'ld'", 1);
}

#[test]
fn no_pipelined_read_starves_while_leaders_are_in_two_regions() {
    assert_all_are_answered_in_order("'gold'", 2);
}

/// The shard has the room of one of four in a node of 2 GiB, and its log stalls for a second.
#[test]
fn sixty_pipelined_reads_of_the_longest_value_are_all_answered() {
    let (mut setup, mut executor) = (Setup::calm(1), Executor::default());
    setup.replica.tail_bytes = (2048 << 20) / 10 / 4;
    let mut world = World::new(&setup, Dice::new(1), &mut executor, false);
    let value = "x".repeat(limits::VALUE_BYTES);
    let mut pipeline = |words: &[&str], count, expected: Reply| {
        world.run_until(world.env.now_us + BEGIN_US);
        world.machines[0].log_stalled_until_us = world.env.now_us + 1_000_000;
        for ticket in 0..count {
            world.submit(0, 0, Command::parse(words, Moment::default()).unwrap(), ticket);
        }
        let mut answered = 0;
        while answered < count {
            world.run_until(world.env.now_us + 1_000);
            for notice in std::mem::take(&mut world.env.notices) {
                let Notice::Answered(_, result) = notice else { continue };
                let reply = Reply::decode(&result.unwrap().reply);
                assert!(reply == expected, "{:.100}", format!("{reply:?}"));
                answered += 1;
            }
        }
    };
    pipeline(&["SET", "big", &value], 1, Reply::OK);
    pipeline(&["GET", "big"], 60, Reply::bulk(&value));
}

/// The short read is logged for the write's sake, and must not wait for the long ones.
#[test]
fn a_pipeline_of_long_reads_holds_up_no_other_connections_commands_on_its_tag() {
    let (mut setup, mut executor) = (Setup::calm(1), Executor::default());
    // The log has room for only a few long replies at a time.
    setup.replica.tail_bytes = 1 << 20;
    let mut world = World::new(&setup, Dice::new(1), &mut executor, false);
    let submit = |world: &mut World, stream, words: &[&str], ticket| {
        world.submit(0, stream, Command::parse(words, Moment::default()).unwrap(), ticket);
    };
    let mut answers = Vec::new();
    let mut run_until = |world: &mut World, end_us| {
        while world.env.now_us < end_us {
            world.run_until(end_us);
            for notice in std::mem::take(&mut world.env.notices) {
                if let Notice::Answered(ticket, Ok(done)) = notice {
                    answers.push((ticket, Reply::decode(&done.reply)));
                }
            }
        }
    };
    run_until(&mut world, BEGIN_US);
    submit(&mut world, 0, &["SET", "big", &"x".repeat(100_000)], 0);
    run_until(&mut world, BEGIN_US + 1_000_000);
    (0..150).for_each(|_| submit(&mut world, 0, &["GET", "big"], 0));
    submit(&mut world, 1, &["STRLEN", "big"], 1);
    submit(&mut world, 1, &["INCR", "{big}n"], 2);
    run_until(&mut world, BEGIN_US + 10_000_000);
    answers.truncate(75);
    assert!(answers.contains(&(1, Reply::Int(100_000))));
    assert!(answers.contains(&(2, Reply::Int(1))), "the write has waited for the long reads");
}
