//! Every story in `scenarios/` goes as it is written.

use onetrip_sim::check::Promise;
use onetrip_sim::scenario;

#[test]
fn scenarios_go_as_written() {
    let mut failures = Vec::new();
    for file in scenario::files() {
        let script = std::fs::read_to_string(&file).unwrap();
        let performance = scenario::perform(&script, false);
        if performance.verdict.is_err() || performance.text != script {
            failures.push(format!(
                "{}: {:?}\n{}",
                file.display(),
                performance.verdict,
                performance.text
            ));
        }
    }
    assert!(failures.is_empty(), "these went otherwise:\n\n{}", failures.join("\n"));
}

/// Why O5 has no fix. To n1 to n4, this is a power cut of five idle nodes that n0 does not come
/// back from. So whatever made them serve after that would lose red here, as the operator does.
#[test]
fn four_regions_that_serve_without_the_fifth_can_lose_a_write() {
    let verdict = |meanwhile: &str| {
        let script = format!(
            "cluster\nc0 append one to x\nwait 2s\nbackup n1 n2\ncrash n3 n4\n\
             c1 append red to x\nwait 300ms\ncrash n0 n1 n2\nwait 1s\nrestore n1 n2\n\
             start n1 n2 n3 n4\nwait 3s\n{meanwhile}\nwait 5s\nc3 read x\nwait 2s\nend\n"
        );
        scenario::perform(&script, false).verdict.map_err(|violation| violation.promise)
    };
    assert_eq!(verdict("wait 1s"), Ok(()));
    assert_eq!(verdict("trust-disk n1 n2 n3 n4"), Err(Promise::Durable));
}

/// Why the promises assume that a woken machine hears a clock that has run.
#[test]
fn a_majority_that_is_frozen_together_can_run_an_overdue_write() {
    let verdict = |sleepers: &str| {
        let script = format!(
            "cluster regions=3 idle_cutoffs=yes gateways_in_nodes=yes sleepers_go_on=yes\n\
             crash n2\nwait 3s\nhold Execute from=c1\ndrop Record from=c1\nc1 append old to x\n\
             wait 100ms\ncrash c1\ndrop AskView,AskAge from=c2\nfreeze {sleepers} 12s\nc0 read x\n\
             wait 500ms\nallow Execute\nwait 1s\nend\n"
        );
        scenario::perform(&script, false).verdict.map_err(|violation| violation.promise)
    };
    assert_eq!(verdict("n0,c0"), Ok(()));
    assert_eq!(verdict("n0,n1,c0,c1"), Err(Promise::Deadline));
}

fn assert_serves_after_a_cut_and_a_stop(then: &str) {
    let script = format!(
        "cluster regions=3\nwait 1s\ncut n2,c2\nwait 3s\nstop n1\nwait 5s\n{then}\nwait 5s\n\
         c0 append red to x\nwait 3s\n---\n\nend\n"
    );
    let text = scenario::perform(&script, false).text;
    assert!(text.split_once("\nend\n").unwrap().0.contains("-> length 1"), "it waits");
}

#[test]
fn a_region_that_returns_makes_up_for_one_that_was_stopped() {
    assert_serves_after_a_cut_and_a_stop("heal");
}

#[test]
fn overlapping_clean_restarts_do_not_wait_for_a_silent_region() {
    assert_serves_after_a_cut_and_a_stop("stop n0\nwait 4s\nstart n0 n1");
}

/// A known issue. To n0 and n1, n2 may have returned and served with n0, whose disk then went back.
#[test]
#[should_panic(expected = "it waits")]
fn a_crash_while_a_node_is_stopped_does_not_wait_for_a_silent_region() {
    assert_serves_after_a_cut_and_a_stop("crash n0\nstart n0 n1");
}

/// It breaks an assumption of the promises. Both machines are just as if no time had passed.
#[test]
#[should_panic(expected = "it is shown")]
fn a_majority_that_is_frozen_together_shows_no_expired_key() {
    let script = "cluster regions=3 idle_cutoffs=yes gateways_in_nodes=yes\ncrash n2\nwait 3s\n\
                  c1 lease red for 2s in x\nwait 500ms\nfreeze n0,n1 8s\nc0 read x\nwait 1s\n\
                  ---\n\nend\n";
    let text = scenario::perform(script, false).text;
    assert!(text.contains("c0 read x -> nil"), "it is shown");
}
