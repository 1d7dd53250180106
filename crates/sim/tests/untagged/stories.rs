//! One cause at a time.

use onetrip_commands::{Command, Reply};
use onetrip_protocol::transaction::Link;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Hosts, Kind};

use crate::{Cluster, FAR, for_each, in_cluster, refusal, setup};

/// Keeps all requests from their leaders for so long, while `send` sends some.
fn delayed(
    cluster: &mut Cluster,
    ms: u64,
    send: impl FnOnce(&mut Cluster) -> Vec<usize>,
) -> Vec<Reply> {
    let filter = Filter::losing(&[Kind::Execute, Kind::Record], Hosts::ALL, Hosts::ALL);
    cluster.world.env.network.add_filter(Filter { holds: true, ..filter });
    let tickets = send(cluster);
    cluster.wait(ms);
    cluster.world.lift_filters(|_, _| true);
    cluster.replies(&tickets)
}

#[test]
fn a_lock_has_one_holder_however_long_its_callers_have_waited() {
    for (is_chain, wait_ms) in
        [0, 300, 1_500, 3_000].into_iter().flat_map(|it| [(true, it), (false, it)])
    {
        in_cluster(setup(), |cluster| {
            let lines = for_each(20, &["SET lock # NX PX 1000", "SET other# 1"]);
            let began_ms = cluster.world.gateway_date_ms(0);
            let replies = delayed(cluster, wait_ms, |it| it.send(FAR, &lines, is_chain));
            let holders = replies.iter().step_by(2).filter(|it| **it == Reply::OK).count();
            assert_eq!(holders, 1, "after {wait_ms} ms");
            let [Reply::Int(end_ms)] = cluster.prepare(&["PEXPIRETIME lock"])[..] else { panic!() };
            assert!(end_ms >= (began_ms + wait_ms + 999) as i64, "after {wait_ms} ms");
        });
    }
}

#[test]
fn a_write_in_time_ends_no_sooner_than_the_late_one_ahead_of_it() {
    in_cluster(setup(), |cluster| {
        let replies = delayed(cluster, 100, |cluster| {
            let send = |cluster: &mut Cluster, line| {
                let command = cluster.command(FAR, line);
                cluster.submit(FAR, (1, None), command)
            };
            let first = send(cluster, "SET {p}first 1 EX 60");
            cluster.wait(400);
            vec![first, send(cluster, "SET {p}second 1 EX 60")]
        });
        assert_eq!(replies, [Reply::OK, Reply::OK]);
        let ends = cluster.prepare(&["PEXPIRETIME {p}first", "PEXPIRETIME {p}second"]);
        assert!(matches!(ends[..], [Reply::Int(first), Reply::Int(second)] if first <= second));
    });
}

/// A hundred of a thousand sessions end in each second, in no order or in that of their numbers.
fn open_sessions(cluster: &mut Cluster, stride: usize) -> Vec<usize> {
    let lives_ms = Vec::from_iter((0..1000).map(|it| 100 + it * stride % 1000 * 10));
    cluster.prepare(&for_each(1000, &["HSET session# name ana"]));
    let now_ms = cluster.world.gateway_date_ms(0) as usize;
    let line = |(number, ms)| format!("PEXPIREAT session{number} {}", now_ms + ms);
    cluster.prepare(&Vec::from_iter(lives_ms.iter().enumerate().map(line)));
    lives_ms
}

/// Leaders on one node pass a lock's values on at once, so hardly a key would end meanwhile.
fn with_slow_locks() -> Setup {
    let mut setup = setup();
    setup.client.leaders_assist = false;
    setup
}

#[test]
fn sessions_are_renewed_and_read_while_others_end() {
    [setup, with_slow_locks].into_iter().for_each(renew_and_read_sessions);
}

fn renew_and_read_sessions(setup: fn() -> Setup) {
    let lines = ["EXPIRE session# 600", "HLEN session#"];
    for (line, stride) in lines.into_iter().flat_map(|it| [(it, 1), (it, 919)]) {
        in_cluster(setup(), |cluster| {
            let lives_ms = open_sessions(cluster, stride);
            let (replies, round_trips) = cluster.chain(&for_each(1000, &[line]));
            assert!(round_trips <= 6, "{line}: {round_trips}");
            for (reply, life_ms) in replies.iter().zip(lives_ms) {
                assert!(*reply == Reply::Int(1) || *reply == Reply::Int(0) && life_ms < 1_500);
            }
            cluster.wait(11_000);
            let found = cluster.prepare(&for_each(1000, &["HLEN session#"]));
            let is_renewed = |reply: &Reply| *reply == Reply::Int(1) && line.starts_with("EXPIRE");
            let renewed = replies.iter().map(|it| Reply::Int(is_renewed(it).into()));
            assert!(found.into_iter().eq(renewed));
        });
    }
}

#[test]
fn a_hash_that_ends_under_its_lock_leaves_no_field_to_the_next() {
    [setup(), with_slow_locks()].into_iter().for_each(write_to_ending_hashes);
}

fn write_to_ending_hashes(setup: Setup) {
    in_cluster(setup, |cluster| {
        open_sessions(cluster, 919);
        let (replies, _) =
            cluster.chain(&for_each(1000, &["HSET session# level 1", "PERSIST session#"]));
        let found = cluster.prepare(&for_each(1000, &["HLEN session#"]));
        for (replies, found) in replies.chunks(2).zip(found) {
            assert_eq!(found, Reply::Int(if replies[1] == Reply::Int(1) { 2 } else { 1 }));
        }
    });
}

#[test]
fn common_pipelines_take_a_few_round_trips() {
    for lines in [
        &["ZADD limit# 1 call", "PEXPIRE limit# 20", "ZCARD limit#"][..],
        &["HSET player# gold 1", "MEMORY USAGE player#"],
    ] {
        in_cluster(setup(), |cluster| {
            let (replies, round_trips) = cluster.chain(&for_each(150, lines));
            assert!(replies.iter().all(|it| matches!(it, Reply::Int(1..))), "{replies:?}");
            assert!(round_trips <= 3, "{lines:?}: {round_trips}");
        });
    }
}

#[test]
fn a_large_hash_is_read_behind_a_write() {
    in_cluster(setup(), |cluster| {
        cluster.make_large_hash("large");
        for number in 0..4 {
            let (replies, _) = cluster.chain(&[&format!("SET status{number} 1"), "HKEYS large"]);
            assert!(matches!(&replies[1], Reply::Array(it) if it.len() == 5), "{replies:?}");
        }
    });
}

#[test]
fn a_closed_tag_refuses_only_its_own_commands() {
    for (line, reply) in [("SET key# 1", Reply::OK), ("EXISTS key#", Reply::Int(0))] {
        for is_first in [false, true] {
            in_cluster(setup(), |cluster| {
                cluster.close_tag("closed");
                let (mut lines, mut expected) =
                    ([line, "GET {closed}#"], [reply.clone(), refusal()]);
                lines.rotate_left(is_first.into());
                expected.rotate_left(is_first.into());
                let (replies, round_trips) = cluster.chain(&for_each(100, &lines));
                assert!(replies.chunks(2).all(|it| it == expected), "{replies:?}");
                assert!(round_trips <= 6, "{line}: {round_trips}");
            });
        }
    }
}

#[test]
fn a_gates_refusal_of_a_lone_command_stops_those_that_depend_on_it() {
    in_cluster(setup(), |cluster| {
        // No decision can run it.
        let load = Command::store_script(b"return 1").unwrap();
        cluster.close_tag(str::from_utf8(load.keys[0].tag()).unwrap());
        let write = cluster.command(FAR, "SET key 1");
        let tickets = [(Link::First, load), (Link::Dependent, write)]
            .map(|(link, command)| cluster.submit(FAR, (1, Some(link)), command));
        cluster.world.start_chains(FAR);
        assert_eq!(cluster.replies(&tickets), [refusal(), refusal()]);
    });
}

#[test]
fn a_job_holds_up_no_chain_that_does_not_name_its_key() {
    let mut setup = setup();
    setup.prefer_jobs();
    in_cluster(setup, |cluster| {
        cluster.make_board("{b}board", 2_000);
        let job = cluster.send(0, &["RENAME {b}board {b}old"], false);
        cluster.wait(50);
        let lines = ["INCR a", "INCR b", "ZADD {b}board 1 ana", "INCR c", "INCR d"];
        let held = cluster.send(FAR, &lines, true);
        for _ in 0..2 {
            let (replies, _) =
                cluster.chain(&for_each(5, &["INCR a", "INCR b", "INCR c", "INCR d"]));
            assert!(replies.iter().all(|it| matches!(it, Reply::Int(_))), "{replies:?}");
        }
        assert!(!cluster.has_answered(&job) && cluster.has_answered(&held[..2]));
        assert_eq!(cluster.replies(&held[2..]), [1, 11, 11].map(Reply::Int));
    });
}

/// Another of the gateway's transactions has one of their keys, and waits for a silent shard.
#[test]
fn a_few_commands_go_alone_while_their_keys_stay_taken() {
    in_cluster(setup(), |cluster| {
        let shard = |name: &str| onetrip_commands::shard_of_tag(name.as_bytes(), crate::SHARDS);
        let mut names = for_each(20, &["key#"]);
        names.sort_by_key(|it| shard(it));
        names.dedup_by_key(|it| shard(it));
        // The first key's shard decides, and the other is locked.
        names.sort();
        let [stuck, taken, free, ..] = &names[..] else { panic!("{names:?}") };
        let filter = Filter::losing(&[Kind::Execute, Kind::Record], Hosts::ALL, Hosts::ALL);
        cluster.world.env.network.add_filter(Filter { only_shard: Some(shard(stuck)), ..filter });
        let rival = cluster.send(FAR, &[format!("MSET {stuck} 1 {taken} 1")], false);
        cluster.wait(10);
        let tickets = cluster.send(FAR, &[format!("INCR {free}"), format!("INCR {taken}")], true);
        cluster.wait(1_000);
        assert!(cluster.has_answered(&tickets[..1]) && !cluster.has_answered(&rival));
    });
}

#[test]
fn chains_are_served_while_the_leaders_cannot_reach_each_other() {
    in_cluster(setup(), |cluster| {
        cluster.cut_leaders_apart();
        for (line, reply) in [("SET key# 1", Reply::OK), ("EXISTS key#", Reply::Int(1))] {
            let (replies, round_trips) = cluster.chain(&for_each(200, &[line]));
            assert!(replies.iter().all(|it| *it == reply), "{replies:?}");
            assert!(round_trips <= 20, "{line}: {round_trips}");
        }
    });
}

#[test]
fn an_entry_is_idle_only_from_when_it_is_delivered() {
    for is_chain in [false, true] {
        in_cluster(setup(), |cluster| {
            cluster.prepare(&["XADD jobs 1 do this", "XGROUP CREATE jobs workers 0"]);
            let lines = ["XREADGROUP GROUP workers ana STREAMS jobs >", "SET other 1"];
            let replies = delayed(cluster, 1_500, |it| it.send(FAR, &lines, is_chain));
            assert!(matches!(replies[0], Reply::Keyed(_)), "{replies:?}");
            let claimed = cluster.prepare(&["XCLAIM jobs workers ben 1000 1 JUSTID"]);
            assert_eq!(claimed, [Reply::Array(Vec::new())]);
        });
    }
}

#[test]
fn later_pages_of_large_sets_share_an_attempt() {
    in_cluster(setup(), |cluster| {
        (0..3).for_each(|number| cluster.make_board(&format!("board{number}"), 9_000));
        let pages = cluster.prepare(&for_each(3, &["ZSCAN board# 0"]));
        let next = |(number, page): (usize, &Reply)| match page {
            Reply::Array(page) if let Reply::Bulk(cursor) = &page[0] => {
                format!("ZSCAN board{number} {}", cursor.escape_ascii())
            }
            _ => panic!("{page:?}"),
        };
        let (replies, round_trips) =
            cluster.chain(&Vec::from_iter(pages.iter().enumerate().map(next)));
        assert!(replies.iter().all(|it| matches!(it, Reply::Array(_))), "{replies:?}");
        assert!(round_trips <= 2, "{round_trips}");
    });
}

#[test]
fn a_command_that_goes_alone_does_not_slow_those_behind_it() {
    let mut setup = setup();
    setup.prefer_jobs();
    in_cluster(setup, |cluster| {
        cluster.make_board("{b}board", 5);
        let mut lines = for_each(500, &["SET key# 1", "INCR a", "INCR b"]);
        lines.insert(2, "ZUNIONSTORE {b}all 1 {b}board".into());
        let (replies, round_trips) = cluster.chain(&lines);
        assert_eq!(replies.last(), Some(&Reply::Int(500)));
        assert!(round_trips <= 6, "{round_trips}");
    });
}

#[test]
fn sizes_of_hashes_are_told_in_one_attempt() {
    in_cluster(setup(), |cluster| {
        let fields = String::from_iter((0..200).map(|it| format!(" {it} {}", "x".repeat(100))));
        cluster.prepare(&for_each(60, &[&format!("HSET player#{fields}")]));
        let (replies, round_trips) = cluster.chain(&for_each(60, &["MEMORY USAGE player#"]));
        assert!(replies.iter().all(|it| matches!(it, Reply::Int(20_000..))), "{replies:?}");
        assert!(round_trips <= 3, "{round_trips}");
    });
}

/// Known issue O7404.
#[test]
#[should_panic(expected = "it timed out")]
fn sizes_of_large_sorted_sets_are_told_in_time() {
    in_cluster(setup(), |cluster| {
        (0..8).for_each(|number| cluster.make_board(&format!("board{number}"), 1_000));
        let lines = Vec::from_iter((0..400).map(|at| format!("MEMORY USAGE board{}", at % 8)));
        let (replies, _) = cluster.chain(&lines);
        assert!(replies.iter().all(|it| matches!(it, Reply::Int(_))), "it timed out");
    });
}
