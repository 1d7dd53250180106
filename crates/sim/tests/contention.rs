//! Time here is simulated, so these limits hold on any machine.

use onetrip_commands::Executor;
use onetrip_sim::contention;

fn assert_no_trade_waits_over_three_seconds(clients: usize) {
    let mut executor = Executor::default();
    for seed in 0..24 {
        let slowest_us = contention::run(seed, clients, &mut executor).into_iter().max();
        assert!(slowest_us.is_some_and(|us| us <= 3_000_000), "seed {seed}: {slowest_us:?}");
    }
}

#[test]
fn no_trade_waits_over_three_seconds_when_every_request_contends() {
    assert_no_trade_waits_over_three_seconds(4);
}

#[test]
fn no_trade_waits_over_three_seconds_with_two_contending_clients_at_each_gateway() {
    assert_no_trade_waits_over_three_seconds(10);
}
