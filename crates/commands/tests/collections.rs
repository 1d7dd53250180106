//! What a large set or sorted set costs, on its own shard and across shards, and what Redis cannot
//! show.

mod common;

use std::cell::Cell;
use std::collections::BTreeSet;

use bytes::Bytes;
use common::{Counted, Shard, assert_error, ops};
use onetrip_commands::{Command, Key, Moment, Outcome, Postponed, Reply, Version, limits};

const MEMBERS: usize = 100_000;

fn command(line: &str) -> Command {
    Command::single(&ops(&[line])[0], None, Moment::default()).unwrap()
}

/// Member `pN` has a score that is far from those of its neighbours by name.
fn fill(shard: &mut Shard, key: &str, members: std::ops::Range<usize>) {
    for first in members.clone().step_by(500) {
        let pairs =
            (first..members.end.min(first + 500)).map(|n| format!(" {} p{n}", n * 7919 % MEMBERS));
        assert!(!shard.run(&format!("ZADD {key}{}", String::from_iter(pairs))).is_error());
    }
}

fn board() -> Shard {
    let mut shard = Shard::default();
    fill(&mut shard, "board", 0..MEMBERS);
    shard
}

fn array(reply: Reply) -> Vec<Reply> {
    let Reply::Array(items) = reply else { panic!("{reply:?}") };
    items
}

#[test]
fn one_member_of_a_large_sorted_set_costs_little_and_may_take_the_fast_path() {
    let mut shard = board();
    for line in [
        "ZADD board 5 newcomer",
        "ZINCRBY board 50000 p77",
        "ZREM board p500",
        "ZRANK board p4242",
        "ZCOUNT board 10 90000",
        "ZRANGE board 50000 50099 WITHSCORES",
        "ZRANGEBYSCORE board -inf +inf LIMIT 70000 10",
        "ZPOPMAX board",
        "ZRANDMEMBER board",
        "DEL board",
        "ZREMRANGEBYSCORE board -inf +inf",
    ] {
        let cells = Counted(&shard.cells, Cell::new(0));
        let outcome = shard.executor.execute_briefly(&command(line), Version::default(), 0, &cells);
        let Ok(Outcome::Done { reply, effects }) = outcome else { panic!("{line}: {outcome:?}") };
        let logged: usize = effects
            .iter()
            .map(|(cell, value)| cell.len() + value.as_ref().map_or(0, Bytes::len))
            .sum();
        assert!(!Reply::decode(&reply).is_error(), "{line}");
        assert!(
            cells.1.get() <= 25 && logged <= 2_000,
            "{line}: read {}, logged {logged}",
            cells.1.get()
        );
    }
}

#[test]
fn costly_commands_wait_their_turn_or_are_refused_with_nothing_changed() {
    let mut shard = board();
    for line in ["ZRANGE board 0 50000", "ZRANDMEMBER board -40000", "ZRANGESTORE top board 0 4999"]
    {
        let outcome =
            shard.executor.execute_briefly(&command(line), Version::default(), 0, &shard.cells);
        assert_eq!(outcome.err(), Some(Postponed::Long), "{line}");
        assert!(!shard.run(line).is_error(), "{line}");
    }
    let before = shard.cells.clone();
    let long_member = format!("SADD set a {}", "x".repeat(limits::MEMBER_BYTES + 1));
    for line in [
        "ZUNIONSTORE top 1 board",
        "ZREMRANGEBYRANK board 0 50000",
        "ZRANDMEMBER board -9223372036854775807",
        "RENAME board other",
        &long_member,
    ] {
        assert_error(shard.run(line), "over the limit");
    }
    assert!(shard.cells == before);
}

#[test]
fn a_large_sorted_set_is_cut_down_to_its_top_at_once_and_leaves_nothing_behind() {
    let mut shard = board();
    let top = shard.run("ZRANGE board -1000 -1 WITHSCORES");
    shard.run("PEXPIRE board 5000");
    assert_eq!(shard.run("ZREMRANGEBYRANK board 0 -1001"), Reply::Int(MEMBERS as i64 - 1000));
    shard.sweep();
    assert_eq!(shard.run("ZRANGE board 0 -1 WITHSCORES"), top);
    assert_eq!(shard.run("PTTL board"), Reply::Int(5000));
    assert!(shard.cells.len() < 1200, "{} cells are left", shard.cells.len());
    shard.now_ms += 6000;
    // The first sweep expires the key, and the second collects its cells.
    (0..2).for_each(|_| _ = shard.sweep());
    assert!(shard.cells.is_empty());
}

#[test]
fn a_scan_meets_every_member_that_stays_however_the_rest_changes() {
    let mut shard = Shard::default();
    fill(&mut shard, "board", 0..5_000);
    (0..500).for_each(|n| _ = shard.run(&format!("ZADD board 1e9 p{}", n * 10)));
    let (mut cursor, mut seen) = ("0".to_owned(), BTreeSet::new());
    for round in 0.. {
        let [Reply::Bulk(next), Reply::Array(page)] =
            &array(shard.run(&format!("ZSCAN board {cursor} COUNT 50")))[..]
        else {
            panic!("not a page")
        };
        seen.extend(page.iter().step_by(2).map(|member| format!("{member:?}")));
        cursor = String::from_utf8(next.to_vec()).unwrap();
        if cursor == "0" {
            break;
        }
        // More are added than a page holds, those that stay change places, and once most are cut
        // away.
        fill(&mut shard, "board", 5_000 + round * 60..5_060 + round * 60);
        (0..20).for_each(|n| {
            _ = shard.run(&format!("ZINCRBY board {n} p{}", (round * 20 + n) % 500 * 10))
        });
        shard.run(if round == 20 { "ZREMRANGEBYSCORE board 0 1e8" } else { "ZPOPMIN board 9" });
    }
    assert!((0..500).all(|n| seen.contains(&format!("{:?}", Reply::bulk(format!("p{}", n * 10))))));
}

#[test]
fn a_scan_meets_every_member_that_is_removed_and_added_again_in_one_step() {
    let members = String::from_iter((0..300).map(|n| format!(" p{n}")));
    let reversed = String::from_iter((0..300).rev().map(|n| format!(" p{n}")));
    let (add, add_other) = (format!("SADD k{members}"), format!("SADD other{reversed}"));
    let steps: [&[&str]; 7] = [
        &["SADD other x", "SUNIONSTORE k other k"],
        &[&add_other, "RENAME other k"],
        &[&add_other, "COPY other k REPLACE"],
        &["RENAME k other", "RENAME other k"],
        &["SREM k p0 p150 p299", "SADD k p299 p150 p0"],
        &["SMOVE k other p7", "SMOVE other k p7"],
        &["DEL k", &add],
    ];
    // Each step runs after one page of a scan, or after every page from that one on.
    for (step, page) in steps.iter().flat_map(|step| (0..8).map(move |page| (step, page))) {
        for when in [page..=page, page..=usize::MAX] {
            let (mut shard, mut cursor) = (Shard::default(), "0".to_owned());
            let mut missing = BTreeSet::from_iter((0..300).map(|n| format!("p{n}").into_bytes()));
            shard.run(&add);
            for page in 0.. {
                let [Reply::Bulk(next), Reply::Array(found)] =
                    &array(shard.run(&format!("SSCAN k {cursor} COUNT 40")))[..]
                else {
                    panic!("not a page")
                };
                missing.retain(|member| !found.contains(&Reply::bulk(member)));
                cursor = String::from_utf8(next.to_vec()).unwrap();
                if cursor == "0" {
                    break;
                }
                assert!(page < 20, "the scan does not end");
                if when.contains(&page) {
                    let block = Command::block(&ops(step), &[], None, Moment::default()).unwrap();
                    assert!(!array(shard.submit(&block)).iter().any(Reply::is_error));
                }
            }
            assert_eq!(missing.len(), 0, "{} after pages {when:?}", step[1]);
        }
    }
}

#[test]
fn a_script_that_scans_a_set_of_its_own_making_meets_every_member_though_it_is_replaced() {
    for step in ["'RENAME', 'h', 'k'", "'COPY', 'h', 'k', 'REPLACE'", "'SUNIONSTORE', 'k', 'h'"] {
        let script = format!(
            "for n = 1, 300 do redis.call('SADD', 'k', n) redis.call('SADD', 'h', 301 - n) end
            local seen, page = {{}}, redis.call('SSCAN', 'k', 0)
            redis.call({step})
            while true do
                for _, member in ipairs(page[2]) do seen[member + 0] = true end
                if page[1] == '0' then break end
                page = redis.call('SSCAN', 'k', page[1])
            end
            for n = 1, 300 do if not seen[n] then return n end end"
        );
        assert_eq!(Shard::default().call(&["EVAL", &script, "2", "k", "h"]), Reply::Nil, "{step}");
    }
}

#[test]
fn random_members_are_uniform_and_depend_only_on_the_seed() {
    let mut shard = Shard::default();
    shard.run(&format!("SADD set{}", String::from_iter((0..200).map(|n| format!(" {n}")))));
    let mut draw = |seed| {
        let block = ops(&["SRANDMEMBER set 10", "SRANDMEMBER set -10"]);
        let reply =
            shard.submit(&Command::block(&block, &[], None, Moment { now_ms: 0, seed }).unwrap());
        Vec::from_iter(array(reply).into_iter().flat_map(array))
    };
    assert_eq!(draw(1), draw(1));
    assert_ne!(draw(1)[0], draw(1)[10], "two calls of one request drew the same");
    let mut counts = [0; 200];
    for member in (0..4_000).flat_map(draw) {
        let Reply::Bulk(digits) = member else { panic!("{member:?}") };
        counts[str::from_utf8(&digits).unwrap().parse::<usize>().unwrap()] += 1;
    }
    // The mean is 400, and the standard deviation 20.
    assert!(counts.iter().all(|count| (300..500).contains(count)), "{counts:?}");
}

#[test]
fn only_the_paths_that_a_request_needs_travel_between_shards() {
    let mut shard = board();
    shard.run(&format!(
        "SADD friends{}",
        String::from_iter((0..300).map(|n| format!(" p{}", n * 300)))
    ));
    let script = "return{redis.call('ZINCRBY',KEYS[1],9,'p9'),redis.call('ZREVRANK',KEYS[1],'p9')}";
    let climb: &[&str] =
        &["INCR wallet", "ZINCRBY board 60000 p7", "ZINCRBY board 9 p7", "ZREVRANK board p7"];
    for (lines, most_attempts, most_bytes) in [
        (climb, 1, 8_000),
        (&["INCR wallet", "ZPOPMIN board 3", "ZRANDMEMBER board"], 1, 8_000),
        (&["SINTER friends friends"], 1, 8_000),
        (&[&format!("EVAL {script} 2 board wallet")], 2, 8_000),
        (&["ZINTER 2 friends board WITHSCORES"], 2, 50_000),
    ] {
        let request = Command::block(&ops(lines), &[], None, Moment::default()).unwrap();
        let expected = Shard { cells: shard.cells.clone(), ..Shard::default() }.submit(&request);
        let (reply, attempts, bytes) =
            shard.submit_across(&request, |key| *key != Key::user(b"wallet"));
        assert_eq!(reply, expected);
        assert!(
            attempts <= most_attempts && bytes <= most_bytes,
            "{lines:?}: {attempts} attempts, {bytes} bytes"
        );
    }
}

#[test]
fn a_script_that_checks_members_one_by_one_is_not_refused_across_shards() {
    let script = "for n = 1, 14 do if not redis.call('ZSCORE', KEYS[1], 'p' .. 13 * n) then \
        return 'lacks' end end return 'traded'";
    let request =
        Command::parse(&["EVAL", script, "2", "board", "wallet"], Moment::default()).unwrap();
    let mut small = Shard::default();
    fill(&mut small, "board", 0..1_000);
    for (mut shard, most_attempts) in [(small, 3), (board(), 15)] {
        let (reply, attempts, _) = shard.submit_across(&request, |key| *key == Key::user(b"board"));
        assert_eq!(reply, Reply::bulk("traded"));
        assert!(attempts <= most_attempts, "{attempts}");
    }
}

#[test]
fn a_script_that_names_a_member_after_a_busy_counter_gets_through() {
    let mut shard = Shard::default();
    fill(&mut shard, "board", 0..1_000);
    let script = "return redis.call('ZADD', KEYS[1], 1, 'order' .. redis.call('INCR', KEYS[2]))";
    let request = Command::parse(&["EVAL", script, "2", "board", "id"], Moment::default()).unwrap();
    let is_far = |key: &Key| *key == Key::user(b"board");
    let (reply, ..) = shard.submit_across_while(&request, is_far, |shard| _ = shard.run("INCR id"));
    assert_eq!(reply, Reply::Int(1));
}

#[test]
fn a_guess_that_makes_a_transaction_too_large_is_given_up() {
    let mut shard = Shard { may_narrow: true, ..Shard::default() };
    for rank in 0..2_500 {
        shard.run(&format!("ZADD board {rank} {rank:04000}"));
    }
    let script = "return redis.call('ZRANGE', KEYS[1], 1200, 1200)";
    let request = Command::parse(&["EVAL", script, "2", "board", "id"], Moment::default()).unwrap();
    let (reply, ..) = shard.submit_across(&request, |key| *key == Key::user(b"board"));
    assert_eq!(array(reply), [Reply::bulk(format!("{:04000}", 1200))]);
}

#[test]
fn a_set_that_travels_in_the_hope_that_it_fits_takes_nothing_from_a_hash() {
    let check = "for n = 1, 3 do if not redis.call('ZSCORE', KEYS[1], 'p' .. 999 * n) then return \
        end end";
    let fields = "for n = 0, 299 do if not redis.call('HGET', KEYS[2], n) then return end end";
    for (members, value_bytes, then) in
        [(4_000, 13_000, "redis.call('HVALS', KEYS[2])"), (20_000, 1_300, fields)]
    {
        let mut shard = Shard::default();
        fill(&mut shard, "board", 0..members);
        for field in 0..300 {
            shard.run(&format!("HSET items {field} {}", "x".repeat(value_bytes)));
        }
        let script = format!("{check} {then} return 1");
        let words = ["EVAL", &script, "3", "board", "items", "wallet"];
        let request = Command::parse(&words, Moment::default()).unwrap();
        let (reply, attempts, _) =
            shard.submit_across(&request, |key| *key != Key::user(b"wallet"));
        assert!(reply == Reply::Int(1) && attempts < 10, "{reply:?} after {attempts}");
    }
}

#[test]
fn a_players_neighbours_are_found_across_shards_though_ranks_keep_moving() {
    let mut shard = board();
    let script = "local rank = redis.call('ZRANK', KEYS[1], 'p7') return redis.call('ZRANGE', \
        KEYS[1], rank, rank + 5)";
    let request =
        Command::parse(&["EVAL", script, "2", "board", "wallet"], Moment::default()).unwrap();
    let is_far = |key: &Key| *key == Key::user(b"board");
    let (reply, ..) =
        shard.submit_across_while(&request, is_far, |shard| _ = shard.run("ZPOPMIN board 300"));
    assert_eq!(array(reply)[0], Reply::bulk("p7"));
}

#[test]
fn a_set_that_expires_in_the_step_that_ends_its_earlier_garbage_is_swept_too() {
    let mut shard = Shard::default();
    fill(&mut shard, "board", 0..100);
    shard.run("ZUNIONSTORE board 1 board");
    shard.run("PEXPIRE board 10");
    shard.now_ms += 20;
    (0..2).for_each(|_| _ = shard.sweep());
    assert!(shard.cells.is_empty());
}
