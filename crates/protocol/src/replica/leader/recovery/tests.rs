use onetrip_commands::Reply;

use crate::codec;
use crate::ids::Region;
use crate::message::{CommitRule, PeerBody, Request};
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
    PeerBody::RecordIds { term: TERM, after: None, ids, more: false }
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
