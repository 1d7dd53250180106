use onetrip_commands::Reply;

use crate::codec;
use crate::ids::Region;
use crate::message::{CommitRule, PeerBody, RecordPage, Request};
use crate::replica::leader::Leader;
use crate::replica::leader::testing::{Answer, Host, Leading, TERM, id, request, voter};

/// A new leader whose log ends with the last term's barrier, and whose own witness holds nothing.
fn elected() -> Leading {
    Leading::elected(Host::with_state(|state| state.barrier_term = TERM - 1))
}

/// Passes the leader a message from a region's witness, and lets it work.
fn hear(shard: &mut Leading, from: Region, body: PeerBody) -> Vec<Answer> {
    shard.step(|leader, core, cx| leader.handle_peer(core, cx, voter(from), body));
    shard.step(Leader::work)
}

fn list(held: &[&Request]) -> PeerBody {
    let ids = held.iter().map(|request| request.id).collect();
    let page = RecordPage { after: None, ids, more: false, is_sure: true };
    PeerBody::RecordIds { term: TERM, boot: 0, page }
}

fn bodies(held: &[&Request]) -> PeerBody {
    PeerBody::Records { term: TERM, requests: held.iter().map(codec::encode).collect() }
}

#[test]
fn a_write_that_may_have_had_its_quorum_is_replayed_before_anything_sees_its_key() {
    let (mut shard, lost) = (elected(), request(id(1, 1), "SET gold 10"));
    assert_eq!(shard.write(request(id(2, 1), "INCR gold")), []);
    assert_eq!(hear(&mut shard, 1, list(&[&lost])), []);
    assert_eq!(hear(&mut shard, 2, list(&[&lost])), [], "its body has yet to come");
    assert_eq!(hear(&mut shard, 1, bodies(&[&lost])), [(Reply::Int(11), CommitRule::Ordered)]);
    assert!(shard.leader.phase.has_logged_barrier());
}

#[test]
fn a_write_that_two_of_a_majority_lack_cannot_have_completed() {
    let (mut shard, stray) = (elected(), request(id(1, 1), "SET gold 10"));
    hear(&mut shard, 1, list(&[&stray]));
    hear(&mut shard, 2, list(&[]));
    assert_eq!(shard.read("GET gold"), [(Reply::Nil, CommitRule::Ordered)]);
}

#[test]
fn a_write_is_dropped_with_the_one_that_it_follows() {
    let mut shard = elected();
    let second = Request { follows: [1].into_iter().collect(), ..request(id(1, 2), "SET gold 10") };
    hear(&mut shard, 1, list(&[&second]));
    hear(&mut shard, 2, list(&[&second]));
    hear(&mut shard, 1, bodies(&[&second]));
    assert_eq!(shard.read("GET gold"), [(Reply::Nil, CommitRule::Ordered)]);
}

/// A leader that has recovered `count` pipelined copies of `line` behind the write of a megabyte,
/// and whose clients wait for the key.
fn recovered_pipeline(line: &str, count: u64) -> Leading {
    let mut shard = elected();
    shard.host.core.settings.tail_bytes = 4 << 20;
    let line = |seq| if seq == 1 { "SETRANGE big 1000000 x" } else { line };
    let held: Vec<_> = (1..=count).map(|seq| request(id(1, seq), line(seq))).collect();
    let held: Vec<_> = held.iter().collect();
    shard.write(request(id(2, 1), "STRLEN big"));
    hear(&mut shard, 1, list(&held));
    hear(&mut shard, 2, list(&held));
    hear(&mut shard, 1, bodies(&held));
    (0..count).for_each(|_| _ = shard.step(Leader::work));
    shard
}

#[test]
fn a_replay_cuts_long_reads_short_and_so_they_are_never_fast() {
    let shard = recovered_pipeline("GET big", 50);
    assert!(shard.leader.phase.has_logged_barrier());
    assert!(shard.leader.shard.tail.bytes(&shard.host.core) < 4 << 20);

    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), "SETRANGE big 1000000 x"));
    shard.commit();
    assert!(matches!(shard.write(request(id(1, 2), "STRLEN big"))[0].1, CommitRule::Fast(_)));
    assert_eq!(shard.write(request(id(1, 3), "GET big"))[0].1, CommitRule::Ordered);
}

#[test]
fn a_replay_that_has_filled_the_log_waits_for_it_to_commit() {
    let mut shard = recovered_pipeline("APPEND big x", 50);
    assert!(shard.leader.shard.tail.bytes(&shard.host.core) < 6 << 20);
    for _ in 0..50 {
        shard.commit();
        shard.step(Leader::work);
    }
    assert!(shard.leader.phase.has_logged_barrier());
    assert_eq!(shard.read("STRLEN big")[0].0, Reply::Int(1_000_050));
}
