//! Regions that have only gateways.

use super::*;

fn open(name: &str) -> MapChange {
    MapChange::OpenRegion { name: name.into() }
}

fn close(name: &str) -> MapChange {
    MapChange::CloseRegion { name: name.into() }
}

#[test]
fn they_come_and_go_and_no_shard_moves() {
    let first = bootstrap_config(5, 1).map(1);
    let add = |name: &str| MapChange::Add {
        name: name.into(),
        region: "far".into(),
        address: format!("{name}:1"),
    };
    let changes = [open("far"), open("far"), open("further"), add("a"), add("b")];
    let map = changes.iter().fold(first.clone(), |map, change| map.changed(change).unwrap());
    assert_eq!((map.copies(), map.version), (5, 5));
    assert!((0..SHARDS).all(|shard| map.owners(shard) == first.owners(shard)));
    assert_eq!((map.hosts_in(5), map.hosts_in(6)), (vec![5, 5, 5, 5, 6, 6, 6, 6], vec![]));
    assert!(!map.is_majority([0, 1, 5, 6]) && map.is_majority([0, 1, 2]));

    for (change, error) in [
        (open("furthest"), MapError::OutOfRegions),
        (open("r0"), MapError::RegionNameTaken("r0".into())),
        (close("r0"), MapError::RegionVotes("r0".into())),
        (close("far"), MapError::RegionHasNode("far".into(), "a".into())),
        (MapChange::MoveShard { shard: 0, to: "a".into() }, MapError::HoldsNoData("a".into())),
    ] {
        assert_eq!(map.changed(&change), Err(error));
    }
    let drains = ["a", "b"].map(|name| MapChange::Drain { name: name.into() });
    let changes = drains.into_iter().chain([close("far")]);
    let map = changes.fold(map, |map, change| map.changed(&change).unwrap());
    assert_eq!(map.present().count(), 5);
    assert_eq!([map.region_named("far"), map.region_named("")], [None, None]);
    assert_eq!(map.changed(&open("furthest")).unwrap().region_named("furthest"), Some(5));
}

/// Nodes 3 and 4 are gateways. With node 2 they are in three of five regions, but only one votes.
#[test]
fn they_need_a_majority_for_their_lease_and_are_no_part_of_one() {
    let mut world = World::running(3, 1, 1);
    for region in [3, 4] {
        world.change_map(0, open(&format!("r{region}")));
        world.add(region);
    }
    let is_sure_since = |world: &World, id, since_us| {
        world.node(id).map_confirmed_us(world.now_us).is_some_and(|at_us| at_us > since_us)
    };
    assert!((0..5).all(|id| is_sure_since(&world, id, world.now_us - 1_500_000)));

    let links = [0, 1].into_iter().flat_map(|near| (2..5).map(move |far| (near, far)));
    world.cut = links.flat_map(|(near, far)| [(near, far), (far, near)]).collect();
    let cut_us = world.now_us;
    world.run_ms(3000);
    let sure = Vec::from_iter((0..5).filter(|&id| is_sure_since(&world, id, cut_us)));
    assert_eq!(sure, [0, 1]);
}
