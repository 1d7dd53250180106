//! TIME does not go back from one script on a key to the next, whatever the first one did.

use onetrip_commands::{Command, Moment, Reply};
use onetrip_protocol::client::Path;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, Notice, World};

use crate::{answer, call, in_cluster, outcome, send, wait};

/// The verb, and what the script does before it asks the time.
type Script = (&'static str, &'static str);

const WRITES: Script = ("EVAL", "redis.call('INCR', KEYS[1])");
const LEAVE_NO_TRACE: [Script; 3] =
    [("EVAL", ""), ("EVAL_RO", ""), ("EVAL", "redis.call('DEL', KEYS[1])")];

fn ask(world: &mut World, gateway: usize, (verb, first): Script, keys: &[&str]) {
    let script =
        format!("{first} local time = redis.call('TIME') return time[1] * 1000 + time[2] / 1000");
    let (count, moment) = (keys.len().to_string(), Moment { now_ms: 0, seed: 0 });
    let command = Command::parse(&[&[verb, &script, &count], keys].concat(), moment).unwrap();
    world.submit(gateway, 0, command, gateway);
}

fn told_ms(world: &mut World, gateway: usize) -> i64 {
    let (Reply::Int(time_ms), _) = answer(world, gateway) else { panic!("it told no time") };
    time_ms
}

fn two_shards() -> Setup {
    Setup { shards: 2, ..Setup::calm(5) }
}

#[test]
fn time_does_not_go_back_for_a_script_that_was_overtaken() {
    let keys: [&[&str]; 3] = [&["{a}k"], &["{a}k", "{b}k"], &["{b}k", "{a}k"]];
    for (first, first_keys) in LEAVE_NO_TRACE.into_iter().flat_map(|it| keys.map(|keys| (it, keys)))
    {
        for second_keys in keys {
            in_cluster(two_shards(), |world| {
                call(world, 0, "MSET {a}k 1 {b}k 1");
                let far = Hosts::from_iter([Host::Gateway(3)]);
                let held = Filter::losing(&[Kind::Execute], far, Hosts::ALL);
                world.env.network.add_filter(Filter { holds: true, ..held });
                ask(world, 3, WRITES, second_keys);
                wait(world, 100);
                ask(world, 0, first, first_keys);
                let first_ms = told_ms(world, 0);
                world.heal();
                assert!(told_ms(world, 3) >= first_ms, "{first:?} {first_keys:?} {second_keys:?}");
            });
        }
    }
}

#[test]
fn time_does_not_go_back_under_a_next_leader_whose_date_is_behind() {
    for (first, second) in LEAVE_NO_TRACE.into_iter().zip([WRITES, WRITES, ("EVAL_RO", "")]) {
        in_cluster(Setup::calm(5), |world| {
            call(world, 2, "SET k 1");
            let (leader, _) = world.leader(0).unwrap();
            world.set_date_error(Host::Node(leader), 3_000);
            world.set_date_error(Host::Gateway(2), 3_000);
            ask(world, 2, first, &["k"]);
            let first_ms = told_ms(world, 2);
            world.cut_power(leader);
            ask(world, 3, second, &["k"]);
            assert!(told_ms(world, 3) >= first_ms, "{first:?}");
        });
    }
}

#[test]
fn a_time_is_told_only_once_it_is_committed() {
    for script in [WRITES, ("EVAL_RO", "")] {
        in_cluster(Setup::calm(5), |world| {
            call(world, 3, "SET k 1");
            wait(world, 1_000);
            let stall = Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL);
            world.env.network.add_filter(Filter { holds: true, ..stall });
            ask(world, 3, script, &["k"]);
            assert_eq!(outcome(world, 3, 400), None);
            world.heal();
            assert_eq!(answer(world, 3).1, Path::Ordered);
        });
    }
}

/// One node leads both shards here, so its date changes in between.
#[test]
fn time_does_not_go_back_in_a_shard_whose_leader_is_behind_the_one_that_told_it() {
    let both: &[&str] = &["{a}k", "{b}k"];
    for first in LEAVE_NO_TRACE {
        for one in both.chunks(1) {
            for (first_keys, second_keys) in [(both, one), (one, both)] {
                in_cluster(two_shards(), |world| {
                    let leader = Host::Node(world.leader(0).unwrap().0);
                    world.set_date_error(leader, 1_500);
                    ask(world, 2, first, first_keys);
                    let first_ms = told_ms(world, 2);
                    world.set_date_error(leader, 0);
                    ask(world, 3, first, second_keys);
                    assert!(told_ms(world, 3) >= first_ms, "{first:?} {first_keys:?} {one:?}");
                });
            }
        }
    }
}

/// The second key's shard logs nothing while the date is ahead, so only the release tells it.
#[test]
fn time_does_not_go_back_in_a_shard_that_slept_through_a_date_five_minutes_ahead() {
    let keys = ["{a}k", "{b}k"];
    for first in 0..2 {
        in_cluster(two_shards(), |world| {
            let leader = Host::Node(world.leader(0).unwrap().0);
            world.set_date_error(leader, 300_000);
            ask(world, 2, WRITES, &[keys[first]]);
            let first_ms = told_ms(world, 2);
            world.set_date_error(leader, 0);
            for later in [&keys[..], &[keys[1 - first]]] {
                ask(world, 3, WRITES, later);
                assert!(told_ms(world, 3) >= first_ms, "{later:?}");
            }
        });
    }
}

/// With so many keys the leaders do not assist, so the client itself carries the time both ways.
#[test]
fn a_trade_of_many_keys_goes_on_after_a_date_five_minutes_ahead() {
    let names = Vec::from_iter((0..40).flat_map(|n| ["a", "b"].map(|tag| format!("{{{tag}}}{n}"))));
    let keys = Vec::from_iter(names.iter().map(String::as_str));
    for first in 0..2 {
        in_cluster(two_shards(), |world| {
            let leader = Host::Node(world.leader(0).unwrap().0);
            world.set_date_error(leader, 300_000);
            ask(world, 2, WRITES, &[keys[first]]);
            let first_ms = told_ms(world, 2);
            world.set_date_error(leader, 0);
            for later in [&keys[..], &[keys[1 - first]]] {
                ask(world, 3, WRITES, later);
                assert!(told_ms(world, 3) >= first_ms);
            }
        });
    }
}

#[test]
fn time_does_not_go_back_after_a_read_that_ran_beneath_a_lock() {
    for key in ["{a}k", "{b}k"] {
        let mut setup = two_shards();
        setup.client.leaders_stage = false;
        in_cluster(setup, |world| {
            call(world, 0, "MSET {a}k 1 {b}k 1");
            call(world, 1, "MGET {a}k {b}k");
            wait(world, 1_000);
            let leader = Host::Node(world.leader(0).unwrap().0);
            let stall = Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL);
            world.env.network.add_filter(Filter { holds: true, ..stall });
            ask(world, 0, WRITES, &["{a}k", "{b}k"]);
            wait(world, 120);
            world.set_date_error(leader, 1_500);
            ask(world, 1, ("EVAL_RO", ""), &[key]);
            wait(world, 120);
            world.set_date_error(leader, 0);
            world.heal();
            let read_ms = told_ms(world, 1);
            assert!(told_ms(world, 0) >= read_ms, "{key}");
        });
    }
}

#[test]
fn a_crowd_of_scripts_that_ask_the_time_unforeseen_does_not_time_out() {
    const SCRIPTS: usize = 100;
    for (verb, streams) in ["EVAL", "EVAL_RO"].into_iter().flat_map(|it| [(it, 1), (it, SCRIPTS)]) {
        in_cluster(two_shards(), |world| {
            let words = [verb, "return redis.call('TI' .. 'ME')", "2", "{a}k", "{b}k"];
            for ticket in 0..SCRIPTS {
                let command = Command::parse(&words, Moment { now_ms: 0, seed: 0 }).unwrap();
                world.submit(3, (ticket % streams) as u64, command, ticket);
            }
            let mut answered = 0;
            while answered < SCRIPTS {
                world.run_until(world.env.now_us + 1_000);
                for notice in std::mem::take(&mut world.env.notices) {
                    let Notice::Answered(_, result) = notice else { continue };
                    let reply = result.map(|done| Reply::decode(&done.reply));
                    assert!(matches!(reply, Ok(Reply::Array(_))), "{verb} {streams}: {reply:?}");
                    answered += 1;
                }
            }
        });
    }
}

#[test]
fn a_script_that_names_a_member_of_a_large_set_after_a_busy_counter_does_not_time_out() {
    in_cluster(two_shards(), |world| {
        for first in (0..8_000).step_by(1_000) {
            let members = String::from_iter((first..first + 1_000).map(|it| format!(" old{it}")));
            call(world, 0, &format!("SADD {{b}}orders{members}"));
        }
        let script = "EVAL return(redis.call('SADD',KEYS[2],redis.call('INCR',KEYS[1]))) 2 {a}id";
        let mut reply = None;
        for round in 1..500 {
            send(world, round % 2 * 3, round, &format!("{script} {{c}}small{round}"));
            if round == 50 {
                send(world, 3, 0, &format!("{script} {{b}}orders"));
            }
            reply = reply.or(outcome(world, 0, 25));
        }
        assert!(matches!(reply, Some(Ok((Reply::Int(1), _)))), "{reply:?}");
    });
}
