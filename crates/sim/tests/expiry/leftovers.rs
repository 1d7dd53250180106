//! Keys that go together leave nothing behind.

use onetrip_sim::setup::Setup;
use onetrip_sim::world::World;

use crate::{call, in_cluster, wait};

#[test]
fn keys_that_expire_together_leave_no_homes_behind() {
    in_cluster(Setup::calm(1), |world| {
        let at_ms = world.gateway_date_ms(0) + 20_000;
        for first in (0..120_000).step_by(500) {
            let set = |number| format!("SET pass{number} 1 PXAT {at_ms}");
            call(world, 0, &Vec::from_iter((first..first + 500).map(set)).join("; "));
        }
        let cells = |world: &World| world.machines[0].disk.replicas[&0].contents().iter().count();
        assert!(cells(world) > 300_000);
        wait(world, 80_000);
        assert!(cells(world) < 100, "{} cells are left", cells(world));
    });
}

/// Known issue H19. The queue of emptied tags is the leader's alone.
#[test]
#[should_panic(expected = "H19")]
fn keys_that_expire_just_before_a_change_of_leader_leave_no_homes_behind() {
    in_cluster(Setup::calm(1), |world| {
        let set = |number| format!("SET pass{number} 1 PX 1000");
        call(world, 0, &Vec::from_iter((0..500).map(set)).join("; "));
        wait(world, 2_000);
        world.crash(0);
        world.start(0);
        wait(world, 80_000);
        let cells = world.machines[0].disk.replicas[&0].contents().iter().count();
        assert!(cells < 100, "H19: {cells} cells are left");
    });
}
