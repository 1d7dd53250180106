//! Which of a shard's voters can be counted on just now.

use std::collections::BTreeMap;

use onetrip_protocol::ids::{NodeId, ReplicaId, ShardId};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::version::Version;

use crate::node::{Answer, Question, Server, ask_all};
use crate::shards::ReplicaStatus;

/// What the nodes' reports lack, since 0.5.0 must read those.
#[derive(Default)]
pub struct Uncounted {
    /// By leader's node and shard, the voters that it does not count. A barred one does not know.
    voters: BTreeMap<(NodeId, ShardId), Vec<ReplicaId>>,
    up: BTreeMap<NodeId, Vec<NodeId>>,
}

impl Uncounted {
    pub async fn ask(server: &Server) -> Uncounted {
        let mut all = Uncounted::default();
        if server.version.has(Version::V0_7) {
            for (node, answer) in ask_all(server, Question::Uncounted).await {
                if let Answer::Uncounted { voters, up } = answer {
                    all.voters.extend(voters.into_iter().map(|(shard, ids)| ((node, shard), ids)));
                    all.up.insert(node, up);
                }
            }
        }
        all
    }

    /// Whether each has just said that it hears the other. Their last heartbeats may be older.
    pub fn hear_each_other(&self, a: NodeId, b: NodeId) -> bool {
        let hears = |node, other| self.up.get(&node).is_some_and(|up| up.contains(&other));
        hears(a, b) && hears(b, a)
    }
}

/// Their nodes, for each set of voters whose majority the shard may need. There are two such sets
/// while a voter is being replaced. `replicas` are those that have reported.
pub fn dependable_voters(
    map: &ClusterMap,
    replicas: &[&ReplicaStatus],
    uncounted: &Uncounted,
    can_work: impl Fn(NodeId) -> bool,
) -> Vec<Vec<NodeId>> {
    let leaders = replicas.iter().filter(|replica| replica.status.is_leader);
    let leader = leaders.max_by_key(|replica| replica.status.term);
    let Some(ReplicaStatus { shard, id, status, .. }) = leader.filter(|it| it.status.serving)
    else {
        return vec![Vec::new()];
    };
    let uncounted = uncounted.voters.get(&(id.node(), *shard));
    let keeps_up = |replica: &ReplicaStatus| {
        let own = &replica.status;
        // A busy follower often lacks the newest entries, and its leader knows better.
        !own.is_doubted && (status.is_whole || !own.is_behind && own.leader.is_some())
    };
    let is_dependable = |id: &ReplicaId| {
        can_work(id.node())
            && uncounted.is_none_or(|all| !all.contains(id))
            && replicas.iter().any(|it| it.id == *id && keeps_up(it))
    };
    let nodes = |voters: &[ReplicaId]| {
        Vec::from_iter(voters.iter().filter(|id| is_dependable(id)).map(|id| id.node()))
    };
    // Those that it has replaced come last.
    let former = status.needed.iter().filter(|id| !status.learners.contains(id));
    let former = BTreeMap::from_iter(former.map(|&id| (id.region(), id)));
    let mut sets = vec![nodes(&status.voters), nodes(&Vec::from_iter(former.into_values()))];
    // If the leader has not said, and no move explains its doubt, any voter may be the reason.
    let is_in_place = |id: &ReplicaId| map.owners(*shard).contains(&id.node());
    if uncounted.is_none() && !status.is_whole && status.needed.iter().all(is_in_place) {
        let all = sets[0].clone();
        sets.extend(all.iter().map(|one| all.iter().copied().filter(|it| it != one).collect()));
    }
    sets
}
