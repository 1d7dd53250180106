//! What happens when the operator trusts a disk that is an old copy. The promises are then broken,
//! so this is no scenario.

use onetrip_sim::scenario;

/// No heartbeat tells n1 that it is stale, so it is the two logs that meet.
const STORY: &str = "
cluster regions=3
c1 append one to x
wait 1s
cut n2,c2
wait 1s
backup n1
c1 append red to x
wait 1s
c1 append pink to x
wait 5s
restore n1
heal
cut n0,c0
start n1
wait 1s
trust-disk n1
wait 5s
c2 append blue to x
wait 1s
heal
drop NodeHeartbeat from=n0
wait 10s
---
";

#[test]
fn a_replica_stops_when_its_leader_has_committed_other_entries() {
    let violation = scenario::perform(STORY, false).verdict.expect_err("the logs have diverged");
    assert!(
        violation.detail.starts_with("n0 stops: its leader has committed another entry"),
        "{violation}"
    );
}
