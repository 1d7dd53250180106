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
