//! What a cluster must come to by itself once faults and requests stop.

use onetrip_protocol::ids::ShardId;

use crate::world::World;

/// The first thing found that has yet to settle.
pub fn unsettled(world: &World) -> Option<String> {
    if let Some(gateway) = world.gateways.iter().find(|gateway| gateway.pending() > 0) {
        return Some(format!("c{} has {} requests under way", gateway.number, gateway.pending()));
    }
    if let Some(machine) = world.machines.iter().find(|machine| machine.rolled_back) {
        return Some(format!("n{} still has an old copy of its disk", machine.id));
    }
    (0..world.env.setup.shards)
        .find_map(|shard| Some(format!("s{shard}: {}", unsettled_shard(world, shard)?)))
}

fn unsettled_shard(world: &World, shard: ShardId) -> Option<String> {
    let Some((_, leader)) = world.leader(shard).filter(|(_, status)| status.settled) else {
        return Some("it has no leader that is content".into());
    };
    if leader.voters.len() != world.env.setup.regions() || !leader.learners.is_empty() {
        return Some(format!("its voters are {:?}, and its learners {:?}", leader.voters, leader.learners));
    }
    world.machines.iter().find_map(|machine| {
        let is_owner = world.map.owners(shard).contains(&machine.id);
        let held = machine.disk.replicas.get(&shard).map(|files| files.id).zip(machine.status(shard));
        let problem = match held {
            None if is_owner => "runs no replica",
            None => return None,
            Some(_) if !is_owner => "has a replica that the map does not give it",
            Some((id, _)) if !leader.voters.contains(&id) => "is no voter",
            Some((_, status)) if status.committed != leader.last_index => "has not committed the whole log",
            Some((_, status)) if status.stored != status.committed => "has not stored all that is committed",
            Some((_, status)) if status.witness_records > 0 => "still holds witness records",
            Some(_) => return None,
        };
        Some(format!("n{} {problem}", machine.id))
    })
}
