//! Every story in `scenarios/` goes as it is written.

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
