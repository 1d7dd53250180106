//! Which of a shard's voters can be counted on just now.

use std::collections::BTreeMap;

use onetrip_protocol::ids::{NodeId, ReplicaId};
use onetrip_protocol::node::ClusterMap;

use crate::shards::ReplicaStatus;

/// Their nodes, for each set of voters whose majority the shard may need. There are two such sets
/// while a voter is being replaced. `replicas` are those that have reported.
pub fn dependable_voters(
    map: &ClusterMap,
    replicas: &[&ReplicaStatus],
    can_work: impl Fn(NodeId) -> bool,
) -> Vec<Vec<NodeId>> {
    let leaders = replicas.iter().filter(|replica| replica.status.is_leader);
    let leader = leaders.max_by_key(|replica| replica.status.term);
    let Some(ReplicaStatus { shard, status, .. }) = leader.filter(|it| it.status.serving) else {
        return vec![Vec::new()];
    };
    let keeps_up = |replica: &ReplicaStatus| {
        let own = &replica.status;
        // A busy follower often lacks the newest entries, and its leader knows better.
        !own.is_doubted && (status.is_whole || !own.is_behind && own.leader.is_some())
    };
    let is_dependable = |id: &ReplicaId| {
        can_work(id.node()) && replicas.iter().any(|it| it.id == *id && keeps_up(it))
    };
    let nodes = |voters: &[ReplicaId]| {
        Vec::from_iter(voters.iter().filter(|id| is_dependable(id)).map(|id| id.node()))
    };
    // Those that it has replaced come last.
    let former = status.needed.iter().filter(|id| !status.learners.contains(id));
    let former = BTreeMap::from_iter(former.map(|&id| (id.region(), id)));
    let mut sets = vec![nodes(&status.voters), nodes(&Vec::from_iter(former.into_values()))];
    // If no move explains the leader's doubt, some voter lags or is barred without knowing it.
    let is_in_place = |id: &ReplicaId| map.owners(*shard).contains(&id.node());
    if !status.is_whole
        && status.needed.iter().all(is_in_place)
        && sets[0].len() == status.needed.len()
    {
        let all = sets[0].clone();
        sets.extend(all.iter().map(|one| all.iter().copied().filter(|it| it != one).collect()));
    }
    sets
}
