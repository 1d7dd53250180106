//! An expiry changes nothing of what an acknowledged write comes to when it is replayed.

use onetrip_commands::{Key, Reply};
use onetrip_protocol::client::Path;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, World};

use crate::{answer, call, in_cluster, outcome, send, wait};

/// A block meets one key that has expired, and one that has only by its gateway's clock. Some sizes
/// of the filler make the first one's expiry close the leader's open entry.
fn keep_gold_alive(world: &mut World, filler_bytes: usize) -> Reply {
    let (leader, _) = world.leader(0).unwrap();
    let gateway = usize::from(leader);
    call(world, gateway, "SET {other}blob x; SET {p}name ana");
    wait(world, 1_000);
    let at_ms = world.gateway_clock_ms(gateway) + 2_000;
    let (gold_ms, offer_ms) = (at_ms + 100, at_ms - 1);
    let lines = format!("SET {{p}}gold 100 PXAT {gold_ms}; SET {{p}}offer 1 PXAT {offer_ms}");
    call(world, gateway, &lines);
    wait(world, at_ms - world.gateway_clock_ms(gateway) + 1);

    // Large writes nearly fill the followers' windows, and then the open entry.
    world.set_date_error(Host::Gateway(gateway), 200);
    for (ticket, bytes) in [(3, 950_000), (4, 950_000), (1, filler_bytes)] {
        send(world, gateway, ticket, &format!("SET {{other}}blob {}", "x".repeat(bytes)));
    }
    send(world, gateway, 2, "EXISTS {p}offer; PERSIST {p}gold; INCRBY {p}gold 5");
    // The full entry gets out. The next one waits for room in the window, and the log then stalls.
    wait(world, 1);
    let stall = Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL);
    world.env.network.add_filter(Filter { holds: true, ..stall });
    let (reply, _) = outcome(world, 2, 400).map(Result::unwrap).unwrap_or_else(|| {
        world.heal();
        answer(world, 2)
    });
    assert_eq!(reply, Reply::Array([0, 1, 105].map(Reply::Int).into()));

    world.cut_power(leader);
    world.env.network.lift_filters(|_, _| true);
    wait(world, 4_000);
    call(world, (gateway + 1) % 5, "GET {p}gold")
}

#[test]
fn a_write_that_kept_a_key_alive_is_replayed_alike_however_full_the_open_entry_was() {
    for filler_bytes in ((256 << 10) - 400..256 << 10).step_by(20) {
        let gold = in_cluster(Setup::calm(5), |world| keep_gold_alive(world, filler_bytes));
        assert_eq!(gold, Reply::bulk("105"), "behind {filler_bytes} bytes");
    }
}

fn lose(world: &mut World, kinds: &[Kind], from: Hosts, shard: u16) {
    let filter = Filter { only_shard: Some(shard), ..Filter::losing(kinds, from, Hosts::ALL) };
    world.env.network.add_filter(filter);
}

/// One session carries the writes of several gateways, so their dates need not be in order.
#[test]
fn a_replay_does_not_expire_a_key_ahead_of_one_that_is_dated_earlier() {
    let mut setup = Setup::calm(5);
    setup.replica.bounds.swept_per_step = 0;
    in_cluster(setup, |world| {
        call(world, 1, "SET {p}early 1 PX 1000; SET {p}late 1 PX 1200");
        lose(world, &[Kind::Execute, Kind::Orphans], Hosts::ALL, 0);
        wait(world, 1_500);
        send(world, 1, 1, "EXISTS {p}late; INCR {p}count");
        world.set_date_error(Host::Gateway(1), -1_500);
        send(world, 1, 2, "DEL {p}early {p}late");
        wait(world, 300);
        world.cut_power(world.leader(0).unwrap().0);
        wait(world, 3_000);
        world.env.network.lift_filters(|_, _| true);
        assert_eq!(answer(world, 2).0, Reply::Int(0));
    });
}

/// A payment's decision is acknowledged and needs a replay, and the next leader's date is beyond
/// the life of a younger attempt's record. A read looks at that record before the barrier.
fn pay_before_an_abort_expires(world: &mut World, read_after_ms: u64) -> Reply {
    let only = |gateway| Hosts::from_iter([Host::Gateway(gateway)]);
    let [a, b] = [b"{a}", b"{b}"].map(|tag| Key::user(tag).shard(2));
    let writes = [Kind::Execute, Kind::Record];
    assert_eq!([a, b].map(|shard| world.leader(shard).unwrap().0), [0, 0]);
    world.set_date_error(Host::Node(1), 7_200_000);
    for line in ["SET {a}gold 100", "SET {b}gold 100", "SET {a}session 1 EX 600"] {
        call(world, 2, line);
    }
    wait(world, 1_000);

    // The payment is held up. It has over 64 keys, so its gateway takes the steps one by one.
    lose(world, &writes, only(2), b);
    let items: String = (0..64).map(|n| format!(" {{a}}item{n} 1")).collect();
    send(world, 2, 1, &format!("MSET {{a}}gold 70 {{b}}gold 130{items}"));
    wait(world, 100);
    // Another gateway locks {b}x, and dies. A lock resolver aborts that, and its release is lost.
    lose(world, &writes, only(3), a);
    send(world, 3, 2, "MSET {a}x 1 {b}x 1");
    wait(world, 1_000);
    world.restart_gateway(3);
    lose(world, &writes, only(2).others(), b);
    wait(world, 3_000);

    world.env.network.lift_filters(|_, filter| filter.from == only(2));
    lose(world, &[Kind::Append], Hosts::ALL, a);
    assert_eq!(answer(world, 1), (Reply::OK, Path::Fast));
    lose(world, &writes, only(2), a);
    wait(world, 300);
    world.cut_power(0);
    world.env.network.lift_filters(|_, filter| filter.kinds == [Kind::Append]);

    let lists = Filter::losing(&[Kind::RecordIds], Hosts::ALL, Hosts::ALL);
    world.env.network.add_filter(Filter { holds: true, only_shard: Some(a), ..lists });
    while world.leader(a).is_none() {
        wait(world, 1);
    }
    wait(world, read_after_ms);
    let others: String = (0..8).map(|n| format!(" {{a}}other{n}")).collect();
    send(world, 1, 3, &format!("MGET {{a}}session{others} {{b}}x"));
    wait(world, 300);
    world.lift_filters(|_, filter| filter.kinds == [Kind::RecordIds]);
    wait(world, 300);
    world.heal();
    wait(world, 10_000);
    call(world, 4, "MGET {a}gold {b}gold")
}

#[test]
fn a_read_before_the_barrier_does_not_make_an_acknowledged_decision_too_old() {
    for read_after_ms in [0, 100, 300] {
        let mut setup = Setup { shards: 2, ..Setup::calm(5) };
        // The payment is near the end of its life, and must still be ahead of the leader's cutoff.
        setup.replica.request_timeout_us = 400_000;
        let wallets = in_cluster(setup, |world| pay_before_an_abort_expires(world, read_after_ms));
        assert_eq!(wallets, Reply::Array(["70", "130"].map(Reply::bulk).into()));
    }
}
