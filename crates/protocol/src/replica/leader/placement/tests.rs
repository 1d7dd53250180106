use std::sync::Arc;

use super::*;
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
