//! Sessions grow old although the date is put back.

use onetrip_protocol::codec;
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Host, World};

use crate::{in_cluster, outcome, send, wait};

const YEAR_MS: i64 = 365 * 86_400_000;

/// Each gateway writes in a new session. Gives how many were acknowledged.
fn round(world: &mut World) -> usize {
    wait(world, 1_100);
    let is_acknowledged = |gateway: &usize| {
        send(world, *gateway, 0, &format!("INCR k{gateway}"));
        outcome(world, 0, 5_000).is_some_and(|result| result.is_ok())
    };
    (0..3).filter(is_acknowledged).count()
}

#[test]
fn sessions_do_not_pile_up_after_the_whole_clusters_date_was_a_year_ahead() {
    // With the longer time, a session is forgotten meanwhile, and the horizon moves by the year.
    for wrong_for_ms in [0, 20_000] {
        let mut setup = Setup::calm(3);
        (setup.client.rotate_idle_us, setup.replica.session_ttl_ms) = (1_000_000, 5_000);
        in_cluster(setup, |world| {
            let set_clocks = |world: &mut World, error_ms| {
                (0..3).for_each(|node| world.set_wall_error(Host::Node(node), error_ms));
                wait(world, 2_000);
            };
            set_clocks(world, YEAR_MS);
            assert_eq!(round(world), 3);
            wait(world, wrong_for_ms);
            set_clocks(world, 0);
            let acknowledged: usize = (0..100).map(|_| round(world)).sum();
            assert!(acknowledged >= 297, "{acknowledged} of 300");
            let cell = world.machines[0].disk.replicas[&0].contents().get(STATE_CELL).unwrap();
            let sessions = codec::decode::<State>(&cell).unwrap().sessions().len();
            assert!(sessions < 50, "{sessions} sessions");
        });
    }
}
