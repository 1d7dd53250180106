use super::*;
use crate::replica::leader::replication::Followers;
use crate::replica::leader::shard::Shard;
use crate::replica::leader::testing::{Host, at};
use crate::state::IncomingVoter;

/// A replica on another node of region 1.
fn newcomer() -> ReplicaId {
    ReplicaId::new(11, 1, 1)
}

#[test]
fn only_the_node_that_the_map_names_may_join() {
    let mut host = Host::new();
    let (mut tail, mut membership) =
        (Tail::inherit(&mut host.core, at(0)), Membership::new(&host.core));
    let followers = Followers::new(&host.core, at(0), None);
    let mut ask = |host: &mut Host| {
        host.core.raft.take_ready();
        host.step(|core, cx| {
            membership.handle_join_request(core, cx, &mut tail, &followers, newcomer())
        });
        (host.out.to_peers.pop().map(|it| it.body), membership.is_known_to_majority(&host.core))
    };
    assert_eq!(ask(&mut host), (Some(PeerBody::NotMember { index: 1 }), true));
    host.surroundings.owners[1] = newcomer().node();
    assert_eq!(ask(&mut host), (None, false));
}

#[test]
fn clients_hear_of_an_incoming_voter_before_it_counts() {
    let mut host = Host::with_state(|state| state.members.learners.push(newcomer()));
    host.surroundings.owners[1] = newcomer().node();
    let (mut shard, followers) =
        (Shard::inherit(&mut host.core, at(0)), Followers::new(&host.core, at(0), None));
    let (mut membership, timeout_us) =
        (Membership::new(&host.core), host.core.settings.election_timeout_us);
    let mut reconcile = |now_us| {
        host.now = at(now_us);
        let group = &mut Group::new(&mut shard, &followers, true);
        (
            host.step(|core, cx| membership.reconcile(core, cx, group)),
            group.views.current().incoming,
        )
    };
    let incoming = |counts| Some(IncomingVoter { id: newcomer(), counts });
    assert_eq!(reconcile(0), (Balance::Steady, incoming(false)));
    assert_eq!(reconcile(timeout_us - 1), (Balance::Steady, incoming(false)));
    assert_eq!(reconcile(timeout_us), (Balance::Changing, incoming(true)));
}
