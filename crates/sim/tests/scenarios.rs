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
