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

#[test]
fn one_refusal_tells_a_client_a_date_that_the_horizon_stays_behind() {
    const MINUTE_MS: i64 = 60_000;
    let mut setup = Setup::calm(3);
    (setup.client.rotate_idle_us, setup.replica.session_ttl_ms) = (100_000, 1_500);
    in_cluster(setup, |world| {
        let is_acknowledged = |world: &mut World, gateway: usize| {
            send(world, gateway, 0, "INCR k");
            outcome(world, 0, 5_000).is_some_and(|result| result.is_ok())
        };
        for error_ms in [120 * MINUTE_MS, 0] {
            (0..3).for_each(|node| world.set_date_error(Host::Node(node), error_ms));
            assert!(is_acknowledged(world, 2));
        }
        // By the shard's date each of these sessions is old, so it is soon forgotten, and the
        // horizon leaps past its birth.
        let mut refusals = [0; 2];
        for step in 1..10 {
            world.set_date_error(Host::Gateway(1), step * 10 * MINUTE_MS);
            refusals[1] += usize::from(!is_acknowledged(world, 1));
            wait(world, 3_500);
            refusals[0] += usize::from(!is_acknowledged(world, 0));
        }
        assert_eq!(refusals, [1, 1]);
    });
}
