use onetrip_commands::{Command, Key, Moment, Once, Op, Reply, limits};

use super::{SHARDS, World};
use crate::client::{Completion, Outbox, Path};
use crate::deadline::NEVER_US;
use crate::ids::{Now, ReplicaId};
use crate::message::{ClientBody, Request, ToClient, ToReplica, View, ViewVersion};
use crate::settings::ClientSettings;
use crate::transaction::{Link, Purpose, Sessions, Ticket, Token};
use onetrip_commands::transaction::{AttemptId, Step, StepReply};

/// Takes one coin from each key but the last, and gives them to that.
const PAY: &str = "for i = 1, #KEYS - 1 do redis.call('DECR', KEYS[i]) end
    return redis.call('INCRBY', KEYS[#KEYS], #KEYS - 1)";

impl World {
    fn pay(&mut self, gateway: u64, stream: u64, from: &str, to: &str) -> usize {
        self.send(gateway, stream, &["EVAL", PAY, "2", from, to])
    }

    fn slowest(&mut self, calls: Vec<usize>) -> u64 {
        let rounds = calls.into_iter().map(|call| match self.wait(call) {
            (Reply::Error(error), _) => panic!("call {call}: {error}"),
            (_, rounds) => rounds,
        });
        rounds.max().unwrap()
    }

    fn fill(&mut self, hash: &str, fields: usize, bytes: usize) {
        let value = "v".repeat(bytes);
        (0..fields).for_each(|field| {
            _ = self.send(0, 0, &["HSET", hash, &format!("item{field}"), &value])
        });
        self.step();
    }
}

#[test]
fn a_trade_takes_two_rounds_however_large_the_inventories() {
    let mut world = World::default();
    ["a", "b"].into_iter().for_each(|hash| world.fill(hash, 100, 50_000));
    let give = "redis.call('HSET', KEYS[2], ARGV[2], redis.call('HGET', KEYS[1], ARGV[1]))
        redis.call('HDEL', KEYS[1], ARGV[1])
        return {redis.call('HLEN', KEYS[1]), redis.call('HLEN', KEYS[2])}";
    let lengths = |a, b| (Reply::Array(vec![Reply::Int(a), Reply::Int(b)]), 2);
    assert_eq!(world.call(&["EVAL", give, "2", "a", "b", "item7", "gift"]), lengths(99, 101));
    assert_eq!(world.call(&["EVAL", give, "2", "b", "a", "gift", "back"]), lengths(100, 100));
    assert_eq!(
        [world.run("HSTRLEN a back"), world.run("HLEN b")],
        [Reply::Int(50_000), Reply::Int(100)]
    );
    world.assert_tidy();
}

#[test]
fn a_contended_chain_does_not_wait_for_a_busy_key_to_calm_down() {
    let mut world = World::default();
    let mut names = ["a", "b"];
    names.sort_by_key(|name| Key::user(name.as_bytes()).shard(SHARDS));
    let [lowest, bank] = names;
    let deposits = (1..=30).map(|gateway| world.pay(gateway, 0, &format!("p{gateway}"), bank));
    let deposits = deposits.collect();
    world.slowest(deposits);
    assert_eq!(world.call(&["EVAL", PAY, "2", lowest, bank]).0, Reply::Int(31));

    let (now, moment, first) = (world.now(), world.moment(), world.calls.len());
    let (coordinator, wire) = world.gateways.get_mut(&0).unwrap();
    for (name, link) in [(lowest, Link::First), (bank, Link::After)] {
        coordinator.hot_keys.note_contention(&Key::user(name.as_bytes()));
        let command = Command::parse(&["INCR", name], moment).unwrap();
        let (times, call) = ((now.mono_us as i64, now.mono_us, NEVER_US), world.calls.len());
        coordinator.submit_sent_at(now, times, (0, Some(link)), command, call, wire);
        world.calls.push((world.round, None));
    }
    coordinator.start_chains(now, wire);
    assert_eq!(
        [world.wait(first), world.wait(first + 1)],
        [(Reply::Int(0), 2), (Reply::Int(32), 2)]
    );
    world.assert_tidy();
}

/// Returns 1 if each key has the fields from `item1` to the number in its argument.
const CHECK_ITEMS: &str = "for i = 1, ARGV[1] do for _, key in ipairs(KEYS) do
      if not redis.call('HGET', key, 'item' .. i) then return 0 end
    end end return 1";

#[test]
fn a_script_checks_many_fields_one_by_one_of_hashes_too_large_to_travel() {
    let mut world = World::default();
    ["a", "b", "c"].into_iter().for_each(|hash| world.fill(hash, 5_000, 1_000));
    for (count, most_rounds) in [("9", 8), ("30", 8), ("500", 14)] {
        for verb in ["EVAL", "EVAL_RO"] {
            let (reply, rounds) = world.call(&[verb, CHECK_ITEMS, "3", "a", "b", "c", count]);
            assert!(reply == Reply::Int(1) && rounds <= most_rounds, "{reply:?} after {rounds}");
        }
    }
    world.assert_tidy();
}

#[test]
fn a_script_follows_a_chain_of_fields_through_hashes_too_large_to_travel() {
    let mut world = World::default();
    for hash in ["a", "b"] {
        world.fill(hash, 100, 50_000);
        (0..20).for_each(|link| _ = world.run(&format!("HSET {hash} link{link} {}", link + 1)));
    }
    let follow = "local at = 0 for _, key in ipairs(KEYS) do at = 0
          for _ = 1, 20 do at = redis.call('HGET', key, 'link' .. at) or error('broken') end
        end return at";
    assert_eq!(world.call(&["EVAL", follow, "2", "a", "b"]).0, Reply::bulk("20"));
    world.assert_tidy();
}

#[test]
fn fields_that_are_foreseen_in_vain_do_not_make_a_script_too_large() {
    let mut world = World::default();
    for hash in ["a", "b"] {
        world.fill(hash, 40, 200_000);
        (1..12).for_each(|field| _ = world.run(&format!("HSET {hash} item{field} small")));
    }
    let until_large = "local i for _, key in ipairs(KEYS) do i = 1
          while redis.call('HGET', key, 'item' .. i) == 'small' do i = i + 1 end
        end return i";
    assert_eq!(world.call(&["EVAL", until_large, "2", "a", "b"]).0, Reply::Int(12));
    world.assert_tidy();
}

#[test]
fn a_script_that_keeps_wanting_another_field_is_given_up_and_leaves_no_lock() {
    let mut world = World::default();
    for hash in ["a", "b"] {
        world.fill(hash, 100, 50_000);
        // Short links would be guessed.
        for link in 0..100 {
            world.run(&format!("HSET {hash} link{link} {:0200}", link + 1));
        }
    }
    let follow = "for _, key in ipairs(KEYS) do local at = 0
          while at do at = redis.call('HGET', key, 'link' .. tonumber(at)) end
        end";
    let (reply, _) = world.call(&["EVAL", follow, "2", "a", "b"]);
    assert!(matches!(&reply, Reply::Error(error) if error.contains("in time")), "{reply:?}");
    world.assert_tidy();
}

#[test]
fn a_script_may_name_fields_and_members_of_large_keys_after_the_time() {
    let mut world = World::default();
    for key in ["a", "b"] {
        world.fill(key, 100, 50_000);
        for member in 0..3_000 {
            world.send(0, 0, &["ZADD", &format!("{{{key}}}log"), "0", &member.to_string()]);
        }
        world.step();
    }
    let note = "local time = redis.call('TIME') time = time[1] * 1000 + time[2] / 1000
        return redis.call(ARGV[1], KEYS[1], time, 'at' .. time)
            + redis.call(ARGV[1], KEYS[2], time, 'at' .. time)";
    for words in [["a", "b", "HSET"], ["{a}log", "{b}log", "ZADD"]] {
        let (reply, rounds) = world.call(&[&["EVAL", note, "2"], &words[..]].concat());
        assert!(reply == Reply::Int(2) && rounds <= 6, "{reply:?} after {rounds}");
    }
    world.assert_tidy();
}

#[test]
fn a_script_that_needs_more_than_was_carried_runs_again_and_takes_effect_once() {
    let mut world = World::default();
    ["a", "b"].into_iter().for_each(|hash| world.fill(hash, 100, 1000));
    let script = "for _, key in ipairs(KEYS) do redis.call('HINCRBY', key, 'cou' .. 'nt', \
        #redis.call('HKEYS', key)) end";
    assert_eq!(world.call(&["EVAL", script, "2", "a", "b"]), (Reply::Nil, 4));
    assert_eq!(
        [world.run("HGET a count"), world.run("HGET b count")],
        [Reply::bulk("100"), Reply::bulk("100")]
    );
    assert_eq!(world.run("DEL a b"), Reply::Int(2));
    world.assert_tidy();
    assert!(world.cells.is_empty());
}

#[test]
fn a_transaction_over_the_limit_is_refused_and_changes_nothing() {
    let mut world = World::default();
    let value = "v".repeat(limits::VALUE_BYTES);
    ["a", "b"].into_iter().for_each(|hash| world.fill(hash, 5, limits::VALUE_BYTES));
    ["c", "d", "e", "f", "g", "h"]
        .into_iter()
        .for_each(|key| drop(world.call(&["SET", key, &value])));
    let before = world.cells.clone();
    let take = "for _, key in ipairs(KEYS) do redis.pcall('HVALS', key) redis.pcall('GET', key) \
        redis.call('DEL', key) end";
    for keys in [&["2", "a", "b"][..], &["6", "c", "d", "e", "f", "g", "h"]] {
        let (reply, _) = world.call(&[&["EVAL", take], keys].concat());
        assert!(
            matches!(reply, Reply::Error(text) if text.contains("from other shards")),
            "{keys:?}"
        );
    }
    world.assert_tidy();
    assert!(world.cells == before);
}

#[test]
fn ten_thousand_keys_are_counted_and_deleted_whatever_their_size_and_their_shards() {
    let names: [fn(usize) -> String; 3] = [
        |n| format!("key{n}"),
        |n| format!("{{{}}}{n}", n % 2),
        |n| format!("{{{}}}{n}", n.min(1)),
    ];
    for name in names {
        let (mut world, keys) = (World::default(), (0..10_000).map(name).collect::<Vec<_>>());
        for (number, key) in keys.iter().enumerate() {
            match number % 1000 {
                0..10 => _ = world.send(0, 0, &["SET", key, &"v".repeat(limits::VALUE_BYTES)]),
                10..12 => world.fill(key, 200, 5_000),
                12..100 => world.fill(key, 3, 1_000),
                _ => _ = world.send(0, 0, &["SET", key, &"v".repeat(1_024)]),
            }
        }
        world.step();
        for verb in ["EXISTS", "DEL"] {
            let words: Vec<_> = [verb].into_iter().chain(keys.iter().map(|key| &**key)).collect();
            assert_eq!(world.call(&words), (Reply::Int(10_000), 2), "{verb}");
        }
        world.assert_tidy();
        assert!(world.cells.is_empty());
    }
}

#[test]
fn a_string_that_stayed_behind_keeps_its_value_when_its_time_to_live_changes() {
    let mut world = World::default();
    for bytes in [5, 5_000] {
        let value = "v".repeat(bytes);
        world.call(&["MSET", "a", &value, "b", &value]);
        let block = ["EXPIRE a 1000", "EXPIRE b 1000"]
            .map(|line| Op::parse(line.split(' ').map(Into::into).collect()));
        let call = world.submit(
            0,
            0,
            Command::block(&block.map(Result::unwrap), &[], None, world.moment()).unwrap(),
        );
        assert_eq!(world.wait(call).0, Reply::Array(vec![Reply::Int(1); 2]));
        assert_eq!(world.run("MGET a b"), Reply::Array(vec![Reply::bulk(&value); 2]));
    }
}

#[test]
fn deposits_do_not_queue_for_the_bank_even_at_first_or_in_one_pipeline() {
    // With no heat yet, the first key is the home: the wallet for one bank, and the bank for the
    // other.
    for bank in ["bank", "zurich"] {
        let (mut world, mut calls) = (World::default(), Vec::new());
        for round in 0..10 {
            calls
                .extend((0..100).map(|n| world.pay(n % 5, 1, &format!("wallet{round}:{n}"), bank)));
            world.step();
        }
        for (before, after) in calls.iter().zip(&calls[5..]) {
            assert!(matches!(
            (world.wait(*before).0, world.wait(*after).0),
                            (Reply::Int(a), Reply::Int(b)) if a < b
                        ));
        }
        assert!(world.slowest(calls) <= 3);
        world.assert_tidy();
    }
}

#[test]
fn a_gateway_that_has_seen_no_deposits_does_not_lock_the_bank() {
    let (mut world, mut calls) = (World::default(), Vec::new());
    for round in 0..10 {
        calls.extend((0..20).map(|n| world.pay(1, n, &format!("wallet{round}:{n}"), "zurich")));
        if round == 4 {
            calls.clear();
            world.send(2, 0, &["MGET", "ann", "zurich"]);
        }
        world.step();
    }
    assert_eq!(world.slowest(calls), 2);
}

#[test]
fn those_who_want_one_lock_share_a_turn() {
    let mut world = World::default();
    let calls = (0..500).map(|n| {
        world.send(n % 5, n, &["EVAL", PAY, "3", &format!("buyer{n}"), "stock", "seller"])
    });
    let calls = calls.collect();
    assert!(world.slowest(calls) <= 40);
    assert_eq!(
        world.run("MGET stock seller"),
        Reply::Array(vec![Reply::bulk("-500"), Reply::bulk("1000")])
    );
    world.assert_tidy();
}

#[test]
fn a_pipeline_of_trades_between_two_players_is_one_batch() {
    let mut world = World::default();
    let calls: Vec<_> = (0..200).map(|_| world.pay(0, 0, "ann", "bob")).collect();
    assert!(calls.iter().zip(1..).all(|(&call, paid)| world.wait(call).0 == Reply::Int(paid)));
    assert!(world.slowest(calls) <= 4);
}

#[test]
fn a_trade_behind_a_plain_write_on_either_wallet_still_takes_two_rounds() {
    for (wallet, bob_has) in [("ann", 1), ("bob", 6)] {
        let mut world = World::default();
        world.send(0, 0, &["SET", wallet, "5"]);
        let trade = world.pay(0, 0, "ann", "bob");
        assert_eq!(world.wait(trade), (Reply::Int(bob_has), 2));
        world.assert_tidy();
    }
}

#[test]
fn a_trade_that_has_its_locks_still_waits_for_the_plain_write_before_it() {
    let mut world = World::default();
    // A dead gateway's lock on {bob}z holds up the plain write, and nothing else.
    world.send(1, 0, &["MSET", "a", "1", "{bob}z", "1"]);
    world.step();
    world.gateways.remove(&1);
    world.send(0, 0, &["MSET", "{bob}", "5", "{bob}z", "2"]);
    let trade = world.pay(0, 0, "ann", "{bob}");
    assert_eq!(world.wait(trade).0, Reply::Int(6));
    world.assert_tidy();
}

#[test]
fn opposing_trades_neither_deadlock_nor_starve() {
    let (mut world, mut calls) = (World::default(), Vec::new());
    let names = ["ann", "bob", "eve"];
    for round in 0..100 {
        for gateway in 0..3 {
            // Each gateway finds another wallet hottest, so they lock in different orders.
            let (own, other) = (names[gateway], names[(gateway + 1 + round % 2) % 3]);
            calls.push(world.pay(gateway as u64, round as u64, own, other));
        }
        world.step();
    }
    assert!(world.slowest(calls) <= 50);
    let Reply::Array(wallets) = world.run("MGET ann bob eve") else { panic!() };
    assert_eq!(wallets, vec![Reply::bulk("0"); 3]);
    world.assert_tidy();
}

#[test]
fn a_pipelined_trade_gives_up_its_locks_when_the_one_before_it_stays_blocked() {
    let mut world = World::default();
    // The oldest locks bob and decides at ann. The pipeline decides at bob, and its second trade
    // locks ann. Nobody resolves locks, so they must get out of that circle by themselves.
    let calls = vec![
        world.pay(1, 0, "ann", "bob"),
        world.pay(2, 0, "bob", "eve"),
        world.pay(2, 0, "bob", "ann"),
    ];
    assert!(world.slowest(calls) <= 10);
    assert_eq!(
        world.run("MGET ann bob eve"),
        Reply::Array(["0", "-1", "1"].map(Reply::bulk).into())
    );
    world.assert_tidy();
}

#[test]
fn a_gateway_that_dies_at_any_step_leaves_all_or_nothing() {
    for (rounds_lived, paid) in [(1, None), (2, Some("1")), (3, Some("1"))] {
        let mut world = World::default();
        world.run("GET patrol");
        world.pay(1, 0, "ann", "bob");
        (0..rounds_lived).for_each(|_| world.step());
        world.gateways.remove(&1);
        world.assert_tidy();
        let gold = |sign| paid.map_or(Reply::Nil, |paid| Reply::bulk(format!("{sign}{paid}")));
        assert_eq!(
            [world.call(&["GET", "ann"]), world.call(&["GET", "bob"])],
            [(gold("-"), 1), (gold(""), 1)]
        );
    }
}

#[test]
fn nothing_overtakes_a_command_that_left_the_queue_as_a_plain_one() {
    let mut world = World::default();
    // A dead gateway's lock on {ann}z holds up whatever names that key.
    world.send(1, 0, &["MSET", "a", "1", "{ann}z", "1"]);
    world.step();
    world.gateways.remove(&1);
    world.send(0, 0, &["MGET", "{ann}", "{bob}"]);
    world.send(0, 0, &["MSET", "{ann}", "first", "{ann}z", "2"]);
    let last = world.send(0, 0, &["GETSET", "{ann}", "second"]);
    assert_eq!(world.wait(last).0, Reply::bulk("first"));
}

#[test]
fn a_batch_does_not_show_a_value_that_is_past_its_time() {
    let mut world = World::default();
    world.pay(0, 0, "ann", "bob");
    world.send(0, 1, &["EVAL", "redis.call('SET', KEYS[2], 'brief', 'PX', 1)", "2", "ann", "bob"]);
    world.step();
    let read = world.send(0, 2, &["MGET", "ann", "bob"]);
    assert_eq!(world.wait(read).0, Reply::Array(vec![Reply::bulk("-1"), Reply::Nil]));
}

#[test]
fn a_dead_gateways_lock_does_not_outlast_a_series_of_leaders() {
    let mut world = World::default();
    world.pay(9, 0, "ann", "bob");
    world.step();
    world.gateways.remove(&9);
    let reads = ["ann", "bob"].map(|wallet| world.send(8, 0, &["GET", wallet]));
    // Each leads for 1.6 s, which is less than a lock resolver gives an attempt that it saw arrive.
    for leader in 1..=3 {
        world.resolving_gateway = leader;
        world.send(leader, 0, &["GET", "patrol"]);
        (0..16).for_each(|_| world.step());
    }
    assert!(world.slowest(reads.into()) <= 48);
}

#[test]
fn a_full_leader_does_not_stop_the_lock_resolver() {
    let settings = ClientSettings { max_pending: 0, ..ClientSettings::default() };
    let (mut sessions, mut out) =
        (Sessions::<()>::new(1, 0, 0, vec![0], settings), Outbox::default());
    for (purpose, refusals) in
        [(Purpose::ScanLedger, 0), (Purpose::Resolve(1), 0), (Purpose::Attempt(1), 1)]
    {
        let token = Token::Step(Ticket { purpose, shard: 0 });
        sessions.submit(Now::default(), 0, (Step::scan_ledger(0, 2), NEVER_US), token, &mut out);
        assert_eq!(out.done.len(), refusals);
    }
}

#[test]
fn a_release_does_not_follow_a_refusal_that_may_wait_for_it() {
    let (now, mut out) = (Now { mono_us: 0, wall_ms: 1, slept_us: 0 }, Outbox::default());
    let mut sessions = Sessions::<()>::new(1, 0, 0, vec![0], ClientSettings::default());
    let leader = ReplicaId(0);
    let view = View {
        version: ViewVersion { term: 1, index: Some(1) },
        leader,
        voters: vec![leader],
        incoming: None,
        witnesses: Vec::new(),
        clock_ms: 0,
        date_ms: 0,
    };
    sessions.handle(now, ToClient { from: leader, body: ClientBody::View(view.into()) }, &mut out);

    let op = Op::parse(vec!["INCR".into(), "n".into()]).unwrap();
    let once = Once::with_life("t".into(), 1_000);
    let request = Command::single(&op, Some(&once), Moment::default()).unwrap();
    let refusal = request.refused_with(&Reply::error("ERR too large")).unwrap();
    let id = AttemptId::new(b"home", 1, 1, 1);
    let release = Step::Release { id, changes: Vec::new() }.on(refusal.keys.clone(), 1);
    for (purpose, command) in [(Purpose::Refusal(0), refusal), (Purpose::Release(0), release)] {
        sessions.submit(
            now,
            0,
            (command, NEVER_US),
            Token::Step(Ticket { purpose, shard: 0 }),
            &mut out,
        );
    }
    let Some((_, ToReplica::Write { request, .. })) = out.to_nodes.last() else { panic!() };
    let release: Request = crate::codec::decode(request).unwrap();
    assert!(Step::is_release(&release.command) && release.follows.is_empty());
}

#[test]
fn a_held_command_without_keys_gets_no_second_timeout() {
    let (settings, mut wire) = (ClientSettings::default(), super::Wire::default());
    let at = |mono_us| Now { mono_us, wall_ms: 1, slept_us: 0 };
    let timeout_us = settings.give_up_after_us;
    let mut coordinator = super::Coordinator::new(1, super::SHARDS, settings);
    let command = onetrip_commands::flush::Flush::progress_command();
    wire.takes_keyless_for = Some(1);
    coordinator.submit_to_shard(at(timeout_us / 2), 0, (1, 0), command, 7, &mut wire);
    assert_eq!((wire.sent.len(), coordinator.queue.len()), (1, 0));
    coordinator.tick(at(timeout_us - 1), &|_| false, &mut wire);
    assert!(wire.finished.is_empty());
    coordinator.tick(at(timeout_us), &|_| false, &mut wire);
    assert!(matches!(wire.finished[..], [(7, Err(super::Failure::TryAgain(_)))]));
}

#[test]
fn an_attempt_that_keeps_giving_way_starts_again_only_at_the_next_tick() {
    // The first is that of a flush that waits, and the second that of a value that has lapsed.
    for locks_give_way in [true, false] {
        let settings = ClientSettings { leaders_assist: false, ..ClientSettings::default() };
        let (now, mut wire) = (Now { mono_us: 0, wall_ms: 1, slept_us: 0 }, super::Wire::default());
        let mut coordinator = super::Coordinator::new(1, super::SHARDS, settings);
        let command = Command::parse(&["MSET", "ann", "1", "bob", "1"], Moment::default()).unwrap();
        coordinator.submit(now, 0, command, 7, &mut wire);
        wire.answer_checks(now, &mut coordinator);
        for _ in 0..3 {
            let mut steps = 0;
            while let Some((.., Token::Step(ticket))) = wire.sent.pop() {
                let reply = match ticket.purpose {
                    // A lock and a decision take turns.
                    Purpose::Attempt(_) if !locks_give_way && steps % 2 == 0 => {
                        StepReply::Granted(Vec::new())
                    }
                    Purpose::Attempt(_) => StepReply::GaveWay,
                    _ => continue,
                };
                let done = Completion { reply: reply.encode(), path: Path::Ordered };
                coordinator.handle(now, ticket, Ok(done), &mut wire);
                steps += 1;
                assert!(steps <= 4, "it does not pause");
            }
            assert!(steps > 0 && wire.finished.is_empty());
            coordinator.tick(now, &|_| false, &mut wire);
        }
    }
}

#[test]
fn only_the_steps_of_readers_reads_go_in_a_readers_stream() {
    let readers = crate::client::FIRST_READERS_STREAM;
    for leaders_assist in [false, true] {
        for (stream, name, expected) in
            [(readers + 7, "MGET", readers), (7, "MGET", 0), (readers + 7, "DEL", 0)]
        {
            let settings = ClientSettings { leaders_assist, ..ClientSettings::default() };
            let mut coordinator = super::Coordinator::new(1, super::SHARDS, settings);
            let command = super::Command::parse(&[name, "a", "b"], Default::default()).unwrap();
            let mut wire = super::Wire::default();
            let now = Now { mono_us: 0, wall_ms: 1, slept_us: 0 };
            coordinator.submit(now, stream, command, 0, &mut wire);
            wire.answer_checks(now, &mut coordinator);
            assert!(!wire.sent.is_empty() && wire.sent.iter().all(|sent| sent.0 == expected));
        }
    }
}

#[test]
fn a_job_that_gives_way_step_by_step_goes_back_to_the_leaders() {
    let (mut wire, now) = (super::Wire::default(), Now { mono_us: 0, wall_ms: 9, slept_us: 0 });
    let mut coordinator = super::Coordinator::new(1, super::SHARDS, ClientSettings::default());
    let command = super::Command::parse(&["DEL", "a", "b"], Default::default()).unwrap();
    coordinator.submit(now, 7, command, 0, &mut wire);
    wire.answer_checks(now, &mut coordinator);
    let blocked = || StepReply::Blocked(AttemptId::new(b"older", 1, 2, 3));
    let mut were_early = Vec::new();
    let replies =
        std::iter::repeat_n(StepReply::Unassisted, 3).chain([blocked(), blocked(), blocked()]);
    for (second, reply) in (1..).zip(replies) {
        let (_, step, token) = wire.sent.pop().expect("the attempt goes on");
        were_early.push(Step::heading(&step).expect("it locks or decides").is_early);
        let super::Token::Step(ticket) = token else { panic!("no step") };
        let answer = super::Completion { reply: reply.encode(), path: super::Path::Ordered };
        coordinator.handle(Now { mono_us: second * 100_000, ..now }, ticket, Ok(answer), &mut wire);
    }
    assert_eq!(were_early, [true, true, true, false, false, true]);
}

/// How many times its own length a block's locks take. It has these calls, and reads most shards.
fn growth_of_locks(calls: Vec<Vec<String>>) -> f64 {
    let everywhere = (0..100).map(|number| vec!["GET".into(), format!("k{number}")]);
    let parse = |words: Vec<String>| Op::parse(words.into_iter().map(Into::into).collect());
    let ops: Vec<_> = calls.into_iter().chain(everywhere).map(|it| parse(it).unwrap()).collect();
    let command = Command::block(&ops, &[], None, Moment::default()).unwrap();
    let (bytes, mut wire) = (command.program.len(), super::Wire::default());
    let settings = ClientSettings { leaders_assist: false, ..ClientSettings::default() };
    let mut coordinator = super::Coordinator::new(1, super::SHARDS, settings);
    let now = Now { mono_us: 0, wall_ms: 9, slept_us: 0 };
    coordinator.submit(now, 7, command, 0, &mut wire);
    wire.answer_checks(now, &mut coordinator);
    assert!(wire.sent.len() > 32);
    wire.sent.iter().map(|(_, lock, _)| lock.program.len()).sum::<usize>() as f64 / bytes as f64
}

#[test]
fn locks_have_no_copies_of_the_calls_on_other_shards_sets() {
    let ask = |number| vec!["SISMEMBER".into(), format!("s{number}"), "m".repeat(4_000)];
    assert!(growth_of_locks((0..100).map(ask).collect()) < 1.1);
}

#[test]
fn locks_do_not_grow_with_the_repeats_of_a_set_in_unions() {
    let inputs = (0..1_000).map(|number| format!("s{}", number % 100));
    let union = Vec::from_iter(["SUNION".into()].into_iter().chain(inputs));
    assert!(growth_of_locks(vec![union; 50]) < 1.1);
}

/// It is so costly that a decision runs no other request after it.
const COSTLY_READ: [&str; 5] =
    ["EVAL_RO", "redis.call('TIME') for i = 1, 300000 do end return 1", "2", "a", "b"];

#[test]
fn readers_costly_scripts_that_ask_the_time_do_not_keep_a_trade_from_its_keys() {
    let (mut world, readers) = (World::default(), crate::client::FIRST_READERS_STREAM);
    for number in 0..100 {
        world.send(0, readers + number, &COSTLY_READ);
    }
    let (reply, rounds) = world.call(&["MSET", "a", "1", "b", "1"]);
    assert!(reply == Reply::OK && rounds < 50, "{reply:?} after {rounds}");
    world.assert_tidy();
}

#[test]
fn a_readers_script_that_asks_the_time_may_take_long_if_it_is_in_nobodys_way() {
    let (mut wire, mut now) = (super::Wire::default(), Now { mono_us: 0, wall_ms: 9, slept_us: 0 });
    let mut coordinator = super::Coordinator::new(1, super::SHARDS, ClientSettings::default());
    let command = Command::parse(&COSTLY_READ, Default::default()).unwrap();
    coordinator.submit(now, crate::client::FIRST_READERS_STREAM, command, 0, &mut wire);
    wire.answer_checks(now, &mut coordinator);
    let Some((_, _, super::Token::Step(decision))) = wire.sent.pop() else { panic!("no step") };
    now.mono_us = 5_000_000;
    let answer = Completion { reply: StepReply::Unassisted.encode(), path: Path::Ordered };
    coordinator.handle(now, decision, Ok(answer), &mut wire);
    assert!(wire.finished.is_empty() && Step::heading(&wire.sent.pop().unwrap().1).is_some());
}
