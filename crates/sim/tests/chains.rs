//! Scripts that follow a chain of fields through two shards' hashes, which are too large to travel.

use bytes::Bytes;
use onetrip_commands::{Command, Executor, Moment, Once, Op, Reply, transaction};
use onetrip_protocol::settings::LocalReads;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, Slowness, World};

const FOLLOW: &str = "local at = '0' for step = 1, ARGV[1] do \
                      at = redis.call('HGET', KEYS[step % 2 + 1], at):match('%d+') end return at";
/// Links that are this much longer than a name are not guessed, so each takes a try.
const LONG_LINKS: usize = 128;
const GATEWAY: usize = 2;

fn setup() -> Setup {
    Setup { shards: 4, ..Setup::calm(3) }
}

/// `None` if the caller is told to repeat it.
fn call(world: &mut World, words: &[&str], token: Option<&str>) -> Option<Reply> {
    let op = Op::parse(words.iter().map(|it| Bytes::from(it.to_string())).collect()).unwrap();
    let once = token.map(|it| Once { token: it.to_owned().into(), ttl_ms: 3_600_000 });
    let moment = Moment { now_ms: world.gateway_clock_ms(GATEWAY), seed: world.env.now_us };
    world.submit(GATEWAY, 0, Command::single(&op, once.as_ref(), moment).unwrap(), 0);
    loop {
        world.run_until(world.env.now_us + 100_000);
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            if let Notice::Answered(_, result) = notice {
                return result.ok().map(|done| Reply::decode(&done.reply));
            }
        }
    }
}

fn with_chain(setup: Setup, test: impl FnOnce(&mut World)) {
    with_links(setup, LONG_LINKS, test);
}

fn with_links(setup: Setup, padding_bytes: usize, test: impl FnOnce(&mut World)) {
    let mut executor = Executor::default();
    let world = &mut World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    let padding = "x".repeat(padding_bytes);
    let links = String::from_iter((0..2_200).map(|at| format!(" {at} {}{padding}", at + 1)));
    for key in ["a", "b"] {
        let ballast = (0..5).map(|number| format!(" ballast{number} {}", "x".repeat(900_000)));
        for fields in ballast.chain([links.clone()]) {
            call(world, &Vec::from_iter(format!("HSET {key}{fields}").split(' ')), None).unwrap();
        }
    }
    test(world);
}

/// The first final reply to so many sends. A write has a ONCE token.
fn follow(world: &mut World, verb: &str, links: &str, sends: usize) -> Option<Reply> {
    let token = (verb == "EVAL").then_some(links);
    (0..sends).find_map(|_| call(world, &[verb, FOLLOW, "2", "a", "b", links], token))
}

#[test]
fn a_long_chain_ends_at_its_first_send() {
    with_links(setup(), 0, |world| {
        for verb in ["EVAL", "EVAL_RO"] {
            for links in ["12", "400", "2200"] {
                assert_eq!(follow(world, verb, links, 1), Some(Reply::bulk(links)));
            }
        }
    });
}

#[test]
fn a_chain_of_short_links_may_have_a_long_one() {
    with_links(setup(), 0, |world| {
        for key in ["a", "b"] {
            call(world, &["HSET", key, "300", &format!("301{}", "x".repeat(9_000))], None).unwrap();
        }
        assert_eq!(follow(world, "EVAL", "400", 1), Some(Reply::bulk("400")));
    });
}

/// The chain needs nearly all that may travel, so the short fields have no room beside it.
#[test]
fn a_guess_that_does_not_fit_gets_no_request_refused() {
    with_links(setup(), 0, |world| {
        for (key, field) in ["a", "b"].into_iter().flat_map(|key| (0..8).map(move |it| (key, it))) {
            let link = format!("{}{}", field + 1, "x".repeat(1_040_000));
            call(world, &["HSET", key, &field.to_string(), &link], None).unwrap();
        }
        for verb in ["EVAL", "EVAL_RO"] {
            assert_eq!(follow(world, verb, "30", 10), Some(Reply::bulk("30")));
        }
    });
}

#[test]
fn repeats_follow_a_chain_of_long_links_to_its_end() {
    with_chain(setup(), |world| {
        for verb in ["EVAL", "EVAL_RO"] {
            assert_eq!(follow(world, verb, "12", 1), Some(Reply::bulk("12")));
            assert_eq!(follow(world, verb, "400", 30), Some(Reply::bulk("400")));
        }
    });
}

/// Known issue H1901.
#[test]
#[should_panic(expected = "timed out")]
fn a_chain_of_long_links_ends_at_its_first_send() {
    with_chain(setup(), |world| _ = follow(world, "EVAL", "400", 1).expect("it timed out"));
}

#[test]
fn repeats_of_a_chain_beyond_the_limit_get_a_final_error() {
    with_chain(setup(), |world| {
        assert_eq!(follow(world, "EVAL", "2200", 80), Some(transaction::too_large()));
    });
}

#[test]
fn a_chain_that_slow_machines_have_held_up_runs_when_it_is_repeated() {
    with_chain(setup(), |world| {
        for node in 0..3 {
            world.slow_down(node, Slowness { sync_us: 150_000, ..Default::default() });
        }
        assert_eq!(follow(world, "EVAL", "25", 1), None);
        world.heal();
        assert_eq!(follow(world, "EVAL", "25", 1), Some(Reply::bulk("25")));
    });
}

#[test]
fn repeats_finish_a_short_chain_in_the_time_that_leases_leave() {
    let mut setup = Setup { shards: 4, ..Setup::calm(5) };
    setup.set_local_reads(LocalReads::TwoClocks);
    setup.client.give_up_after_us = 3_000_000;
    with_chain(setup, |world| assert_eq!(follow(world, "EVAL", "12", 5), Some(Reply::bulk("12"))));
}

#[test]
fn a_repeat_is_not_refused_for_fields_that_have_grown_and_that_it_no_longer_reads() {
    with_chain(setup(), |world| {
        assert_eq!(follow(world, "EVAL", "400", 1), None);
        for key in ["a", "b"] {
            call(world, &["HSET", key, "0", "0"], None).unwrap();
            for field in 1..=12 {
                call(world, &["HSET", key, &field.to_string(), &"x".repeat(900_000)], None)
                    .unwrap();
            }
        }
        assert_eq!(follow(world, "EVAL", "400", 3), Some(Reply::bulk("0")));
    });
}
