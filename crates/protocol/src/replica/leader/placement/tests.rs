use std::sync::Arc;

use super::*;
use crate::geography::Geography;
use crate::health::{Health, LossWait, NodeHealth};
use crate::replica::leader::shard::Shard;
use crate::replica::leader::testing::{Host, at, voter};

/// A rebalancer that has just found the node of `region` stalled.
fn stalled(region: Region) -> (Host, Rebalancer, Shard, Followers) {
    let (mut host, mut rebalancer) = (Host::new(), Rebalancer::default());
    Arc::make_mut(&mut host.surroundings.health)
        .set_condition(voter(region).node(), Condition::Stalled);
    host.step(|core, cx| rebalancer.tick(core, cx));
    let (shard, followers) =
        (Shard::inherit(&mut host.core, at(0)), Followers::new(&host.core, at(0), None));
    (host, rebalancer, shard, followers)
}

#[test]
fn a_stalled_witness_is_replaced_in_every_home() {
    let (mut host, rebalancer, mut shard, followers) = stalled(1);
    let group = &mut Group::new(&mut shard, &followers, true);
    assert!(!host.step(|core, cx| rebalancer.rebalance_witnesses(core, cx, group)));
    let witnesses = &group.views.current().witnesses;
    assert!(witnesses.iter().all(|witnesses| witnesses.len() == 3 && !witnesses.contains(1)));
}

#[test]
fn a_witness_that_the_home_cannot_reach_is_replaced_however_slow_the_others_are() {
    let (mut host, mut geography) = (Host::new(), Geography::default());
    (1..5).for_each(|region| geography.set_rtt_us(0, region, 10_000 * u32::from(region)));
    // These would answer later than a link that is cut is taken to.
    let slow = NodeHealth { slow_by_us: 5_000_000, ..NodeHealth::default() };
    let health = [3, 4].map(|region| (voter(region).node(), slow.clone()));
    host.surroundings.health = Arc::new(health.into_iter().collect());
    let (nearest, all) = (Regions::all(3), Regions::all(5));
    let mut better = |geography: &Geography, current| {
        host.step(|core, cx| costs::better_witnesses(core, cx, geography, 0, current, (all, all)))
    };
    assert_eq!(better(&geography, nearest), None);
    geography.cut(0, 1);
    let reached = Regions::from_iter([0, 2, 3]);
    assert_eq!(better(&geography, nearest), Some(reached));
    assert_eq!(better(&geography, reached), None);
}

#[test]
fn leaders_and_witnesses_keep_off_a_lossy_link() {
    let (mut host, all) = (Host::new(), Regions::all(5));
    for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        let rtt_us = 50_000 + 5_000 * u32::from(a + b);
        host.surroundings.geography.set_rtt_us(a, b, rtt_us);
    }
    let places = |host: &mut Host| {
        host.step(|core, cx| {
            let (geography, nearest) = (costs::geography(core, cx, all), Regions::all(3));
            let witnesses = costs::better_witnesses(core, cx, &geography, 2, nearest, (all, all));
            (costs::rank(core, cx, all, |_| 0.2)[0].0, witnesses)
        })
    };
    assert_eq!(places(&mut host), (0, None));
    let mut places_after = |wait, (from, to)| {
        let health = Arc::make_mut(&mut host.surroundings.health);
        health.note_lossy_link(voter(from).node(), voter(to).node(), wait);
        places(&mut host)
    };
    // Another leader costs nothing, but another witness is further away than parity is late.
    assert_eq!(places_after(LossWait::Parity, (0, 2)), (1, None));
    assert_eq!(places_after(LossWait::Resend, (2, 0)), (1, Some(Regions::from_iter([1, 2, 3]))));
}

#[test]
fn a_stalled_leader_waits_for_news_then_hands_off_or_else_resigns() {
    let (mut host, mut rebalancer, mut shard, followers) = stalled(0);
    let timeout_us = host.core.settings.election_timeout_us;
    let mut judge = |now_us, is_serving| {
        host.now = at(now_us);
        let group = Group::new(&mut shard, &followers, is_serving);
        host.step(|core, cx| {
            let hands_off =
                matches!(rebalancer.rebalance_leader(core, cx, &group), Balance::HandOffTo(_));
            (hands_off, rebalancer.must_resign(core, cx, &followers))
        })
    };
    assert_eq!(judge(0, true), (false, false));
    assert_eq!(judge(timeout_us / 2, true), (true, false));
    assert_eq!(judge(timeout_us, false), (false, true));
}

#[test]
fn a_stranded_leader_resigns_though_those_that_it_cannot_hear_were_once_mute() {
    let (mut host, mut rebalancer, _, followers) = stalled(1);
    let unreachable = [voter(2).node(), voter(3).node()];
    let own = NodeHealth { unreachable: unreachable.into(), ..NodeHealth::default() };
    host.surroundings.health = Arc::new(Health::from_iter([(voter(0).node(), own)]));
    Arc::make_mut(&mut host.surroundings.health).set_condition(voter(1).node(), Condition::Stalled);
    host.core.mute_peers.extend(unreachable);
    host.step(|core, cx| rebalancer.tick(core, cx));
    host.now = at(host.core.settings.election_timeout_us);
    assert!(host.step(|core, cx| rebalancer.must_resign(core, cx, &followers)));
}

#[test]
fn a_dead_nodes_shards_leave_its_successor_within_a_second_only_if_that_is_short_of_credit() {
    let (mut host, all) = (Host::new(), Regions::all(5));
    let full = NodeHealth { load: Load::Full, ..NodeHealth::default() };
    let health = all.iter().map(|region| (voter(region).node(), full.clone()));
    host.surroundings.health = Arc::new(health.collect());
    host.core.settings.leader_regions = all;
    let up = all.without(Regions::NONE.with(1));
    let orphans = (0..80).filter(|&it| crate::assignment::leading_region(it, all) == Some(1));
    let longest_delay = |is_short| {
        host.surroundings.is_short_of_credit = is_short;
        let delays = orphans.clone().map(|shard| {
            host.core.shard = shard;
            host.step(|core, cx| delay(core, cx, 2, (up, up)))
        });
        delays.fold(0.0, f64::max)
    };
    let [coping, short] = [false, true].map(longest_delay);
    assert!(coping > 3.0 && short <= 1.0, "{coping} and {short}");
}
