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

/// Known issue O161. n1 and n2 lose their disks, and the shard moves off them. They go on answering
/// for their lost replicas, so two old copies that no peer recognises, and a cut-off node,
/// have "everybody" of the old voters. Once this passes, make it a file in `scenarios/`.
#[test]
#[should_panic(expected = "ReplicasAgree")]
fn lost_replica_of_a_shard_that_has_moved_does_not_count() {
    let script = "\
cluster
c0 append one to x
wait 2s
backup n0
backup n3
cut n4,c4
wipe n1
start n1
replace n1
wait 10s
wipe n2
start n2
replace n2
wait 10s
c0 append red to x
wait 3s
restore-unseen n0
restore-unseen n3
heal
drop Vote,Append,Heartbeat from=n1,n2,n5,n6
start n0 n3
wait 8s
c4 read x
wait 2s
end
";
    if let Err(violation) = scenario::perform(script, false).verdict {
        panic!("{violation}");
    }
}
