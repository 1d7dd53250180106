//! The end of a run must tell a log that is slow from one that gets nowhere.

use onetrip_sim::check::{Promise, Violation};
use onetrip_sim::scenario;

/// Fast writes pile up in a log that carries one page a round trip, and clients are quick to give up.
fn end_with_backlog(writes: usize) -> Result<(), Violation> {
    let write = |number| format!("c0 append red to k{}\nwait 1ms\n", number % 50);
    let writes: String = (0..writes).map(write).collect();
    let script = format!("cluster in_flight_bytes=1 batch_bytes=1 give_up=800ms\n{writes}wait 1s\nend\n");
    scenario::perform(&script, false).verdict
}

#[test]
fn a_backlog_may_drain_for_longer_than_the_tries_last() {
    assert_eq!(end_with_backlog(1500), Ok(()));
}

#[test]
fn a_backlog_may_not_drain_for_longer_than_a_stage_lasts() {
    assert_eq!(end_with_backlog(8000).map_err(|violation| violation.promise), Err(Promise::Settles));
}
