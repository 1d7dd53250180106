use onetrip_commands::{Cells, tag_cell};

use crate::codec;
use crate::message::{PeerBody, Request, WriteResult};
use crate::replica::leader::Leader;
use crate::replica::leader::testing::{Host, Leading, TERM, at, id, request, voter};
use crate::state::DedupStatus;

/// Runs the background work at that time, and commits what it logs.
fn maintain(shard: &mut Leading, now_us: u64) {
    shard.host.now = at(now_us);
    shard.step(|leader, core, cx| {
        let Leader { maintenance, phase, shard, throttles, .. } = leader;
        maintenance.sweep_if_due(core, cx, phase, shard);
        maintenance.tick(core, cx, phase, shard, throttles);
    });
    shard.commit();
}

#[test]
fn an_expired_key_goes_unasked_and_later_its_tag() {
    let mut shard = Leading::serving();
    let has_home =
        |it: &Leading| it.leader.shard.tail.over(&it.host.disk).get(&tag_cell(b"gold")).is_some();
    shard.write(request(id(1, 1), "SET gold 10 PX 5"));
    shard.commit();
    maintain(&mut shard, 1_000_000);
    assert!(has_home(&shard), "its player may write it again");
    maintain(&mut shard, 7_000_000);
    assert!(!has_home(&shard));
}

#[test]
fn a_session_is_closed_when_a_write_has_long_waited_for_a_missing_one() {
    let mut shard = Leading::serving();
    let status = |it: &Leading| it.leader.shard.tail.state().dedup_status(id(1, 1));
    let timeout_us = shard.host.core.settings.hold_timeout_us;
    shard.write(Request { follows: [1].into_iter().collect(), ..request(id(1, 2), "INCR gold") });
    maintain(&mut shard, timeout_us - 1);
    assert_eq!(status(&shard), DedupStatus::New);
    maintain(&mut shard, timeout_us + 1);
    assert_eq!(status(&shard), DedupStatus::Decided(WriteResult::SessionClosed));
}

#[test]
fn a_closed_session_has_its_whole_pipeline_refused_at_once() {
    let mut shard = Leading::serving();
    let write = |seq| Request {
        follows: [seq - 1].into_iter().collect(),
        ..request(id(1, seq), "INCR gold")
    };
    (2..=20).for_each(|seq| _ = shard.write(write(seq)));
    let timeout_us = shard.host.core.settings.hold_timeout_us;
    maintain(&mut shard, timeout_us + 1);
    assert_eq!(shard.step(|leader, core, cx| leader.work(core, cx)).len(), 19);
}

#[test]
fn an_orphan_is_fetched_and_run_but_not_before_the_barrier_is_committed() {
    let (mut shard, orphan) = (Leading::elected(Host::new()), request(id(1, 1), "INCR gold"));
    let hear = |shard: &mut Leading, body| {
        shard.step(|leader, core, cx| leader.handle_peer(core, cx, voter(1), body));
        shard.host.out.to_peers.pop().map(|message| message.body)
    };
    let ids = vec![orphan.id];
    assert_eq!(hear(&mut shard, PeerBody::Orphans { ids: ids.clone() }), None);
    shard.commit();
    let asked = hear(&mut shard, PeerBody::Orphans { ids: ids.clone() });
    let max_bytes = shard.host.core.settings.page_bytes();
    assert_eq!(asked, Some(PeerBody::FetchRecords { term: TERM, of_term: TERM, ids, max_bytes }));
    hear(&mut shard, PeerBody::Records { term: TERM, requests: vec![codec::encode(&orphan)] });
    assert!(!shard.leader.shard.tail.state().is_new(orphan.id));
}
