use onetrip_commands::{Cells, Reply, tag_cell};

use crate::codec;
use crate::ids::Regions;
use crate::message::{Class, Execute, PeerBody, Request, WriteResult};
use crate::replica::leader::Leader;
use crate::replica::leader::testing::{Host, Leading, TERM, at, id, request, voter};
use crate::state::{DedupStatus, MAX_SESSIONS};

/// Runs the background work at that time, and commits what it logs.
fn maintain(shard: &mut Leading, now_us: u64) {
    shard.host.now = at(now_us);
    shard.step(|leader, core, cx| {
        let Leader { maintenance, phase, shard, .. } = leader;
        maintenance.sweep_if_due(core, cx, phase, shard);
        maintenance.tick(core, cx, phase, shard);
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
fn a_round_of_erasure_rids_the_expiry_index_of_deleted_keys_whose_lives_were_extended() {
    let mut shard = Leading::serving();
    let filed = |it: &Leading| {
        let mut keys = Vec::new();
        it.leader.shard.tail.over(&it.host.disk).scan_names(&[0x20], &[0x21], &mut |cell| {
            keys.push(cell.ends_with(b"kept"));
            true
        });
        [true, false].map(|is_kept| keys.iter().filter(|it| **it == is_kept).count())
    };
    for number in 0..100 {
        let writes = ["SET {a}#kept v EX 900", "SET {a}# v EX 900", "EXPIRE {a}# 990", "DEL {a}#"];
        for (seq, write) in (4 * number + 1..).zip(writes) {
            shard.write(request(id(1, seq), &write.replace('#', &number.to_string())));
            shard.commit();
        }
    }
    maintain(&mut shard, 1_000_000);
    assert_eq!(filed(&shard), [100, 100]);
    shard.host.core.unswept_rounds += 1;
    (2..20).for_each(|seconds| maintain(&mut shard, seconds * 1_000_000));
    assert_eq!((filed(&shard), shard.host.core.unswept_rounds), ([100, 0], 0));
}

#[test]
fn a_cold_tag_is_checked_in_a_paced_step_after_its_dry_run_and_not_in_a_tick() {
    let mut shard = Leading::serving();
    let has_home = |it: &Leading| it.leader.shard.tail.in_memory(&tag_cell(b"gold")) != Some(None);
    shard.write(request(id(1, 1), "SET gold 10"));
    shard.write(request(id(1, 2), "DEL gold"));
    shard.commit();
    shard.host.disk.is_cold = true;
    maintain(&mut shard, 7_000_000);
    maintain(&mut shard, 7_100_000);
    assert!(has_home(&shard), "the thread has waited for the disk");
    for task in std::mem::take(&mut shard.host.out.tasks) {
        let crate::replica::Task::Warm(warm) = task else { continue };
        shard.step(|leader, core, cx| leader.handle_warmed(core, cx, warm.id));
    }
    maintain(&mut shard, 7_200_000);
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

fn adopt(shard: &mut Leading, orphans: impl IntoIterator<Item = Request>) {
    let requests = orphans.into_iter().map(|orphan| orphan.encode()).collect();
    let records = PeerBody::Records { term: TERM, requests };
    shard.step(|leader, core, cx| leader.handle_peer(core, cx, voter(1), records));
}

fn behind_the_first(client: u64, line: &str) -> Request {
    Request { follows: [1].into_iter().collect(), ..request(id(client, 2), line) }
}

#[test]
fn reads_that_only_witnesses_got_take_no_room_from_writes() {
    let mut shard = Leading::serving();
    shard.host.core.settings.tail_bytes = 20_000;
    adopt(&mut shard, (100..200).map(|client| behind_the_first(client, "GET gold")));
    assert!(shard.host.core.counters.refused_full > 0);
    assert_eq!(shard.write(behind_the_first(1, "INCR gold")), []);
    assert_eq!(shard.write(request(id(1, 1), "SET gold 10")).len(), 2);
}

#[test]
fn an_orphan_that_may_not_run_has_its_session_closed() {
    let mut shard = Leading::serving();
    shard.host.core.settings.bounds.readers_sessions = 0;
    let id = id(1, 1);
    adopt(&mut shard, [request(id, "GET gold")]);
    let status = shard.leader.shard.tail.state().dedup_status(id);
    assert_eq!(status, DedupStatus::Decided(WriteResult::SessionClosed));
}

#[test]
fn readers_have_no_session_forgotten_early() {
    let runs: fn(u64) -> Request = |client| request(id(client, 1), "GET silver");
    for read in [runs, |client| behind_the_first(client, "GET silver")] {
        let mut shard = Leading::serving();
        shard.host.core.settings.tail_bytes = 256 << 20;
        shard.write(request(id(1, 1), "INCR gold"));
        shard.commit();
        let execute = Execute { view: shard.leader.view().version, witnesses: Regions::NONE };
        for read in (2..MAX_SESSIONS as u64 + 100).map(read) {
            shard.step(|it, core, cx| it.handle_write(core, cx, read, execute, Class::Readers));
        }
        shard.commit();
        let timeout_us = shard.host.core.settings.hold_timeout_us;
        maintain(&mut shard, timeout_us + 1);
        let state = shard.leader.shard.tail.state();
        assert!(state.is_new(id(1, 2)) && state.sessions().len() > MAX_SESSIONS / 4);
        // Nor are writers kept from beginning one.
        assert_eq!(shard.write(request(id(0, 1), "INCR gold"))[0].0, Reply::Int(2));
    }
}
