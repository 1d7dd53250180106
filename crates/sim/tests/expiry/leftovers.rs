//! Keys that go together leave nothing behind.

use onetrip_commands::tag_cell;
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

#[test]
fn keys_that_expire_just_before_a_change_of_leader_leave_no_homes_behind() {
    in_cluster(Setup::calm(1), |world| {
        let set = |number| format!("SET pass{number} 1 PX 1000");
        call(world, 0, &Vec::from_iter((0..500).map(set)).join("; "));
        wait(world, 2_000);
        world.crash(0);
        world.start(0);
        wait(world, 80_000);
        let cells = world.machines[0].disk.replicas[&0].contents().iter().count();
        assert!(cells < 100, "{cells} cells are left");
    });
}

#[test]
fn keys_that_are_deleted_just_before_a_failover_leave_no_homes_behind() {
    in_cluster(Setup::calm(3), |world| {
        for verb in ["INCR", "DEL"] {
            for first in (0..3_000).step_by(500) {
                let command = |number| format!("{verb} pass{number}");
                call(world, 0, &Vec::from_iter((first..first + 500).map(command)).join("; "));
            }
        }
        let (old, _) = world.leader(0).unwrap();
        world.crash(old);
        wait(world, 80_000);
        let (new, _) = world.leader(0).unwrap();
        let cells = world.machines[usize::from(new)].disk.replicas[&0].contents().iter().count();
        assert!(cells < 100, "{cells} cells are left");
    });
}

#[test]
fn keys_that_were_only_named_leave_no_homes_behind() {
    in_cluster(Setup::calm(1), |world| {
        for number in 0..200 {
            call(world, 0, &format!("EXISTS ban{number}; INCR logins"));
        }
        wait(world, 80_000);
        let cells = world.machines[0].disk.replicas[&0].contents();
        let has_home = |tag: &str| cells.get(&tag_cell(tag.as_bytes())).is_some();
        assert!(has_home("logins"));
        assert!(!(0..200).any(|it| has_home(&format!("ban{it}"))));
    });
}

#[test]
fn a_large_hash_leaves_no_home_behind_and_takes_none_from_a_key_beyond_it() {
    let mut setup = Setup::calm(1);
    // The simulated store has no tombstones, so the deletions must still be in the log's tail.
    setup.replica.apply_delay_us = 60_000_000;
    in_cluster(setup, |world| {
        call(world, 0, "SET {kept}zzzzzzzz 1");
        for key in ["{gone}a", "{kept}a"] {
            for first in (0..4_000).step_by(500) {
                let fields = String::from_iter((first..first + 500).map(|it| format!(" {it} 1")));
                call(world, 0, &format!("HSET {key}{fields}"));
            }
        }
        wait(world, 80_000);
        let has_homes = |world: &World| {
            let cells = world.machines[0].disk.replicas[&0].contents();
            [b"gone", b"kept"].map(|tag| cells.get(&tag_cell(tag)).is_some())
        };
        assert_eq!(has_homes(world), [true, true]);
        call(world, 0, "DEL {gone}a {kept}a");
        wait(world, 150_000);
        assert_eq!(has_homes(world), [false, true]);
    });
}
