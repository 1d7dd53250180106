//! How much log is kept for a member that is sent a snapshot. These are scenarios with too many
//! lines for a file.

use onetrip_sim::scenario;

/// Far more entries than are kept for any other reason.
const MANY: usize = 200;
/// More than a log has that nobody needs.
const FEW: usize = 10;

/// n4 has missed more than is kept, and is about to be sent a snapshot.
const AWAY: &str = "cluster batch_bytes=1 retained_log_bytes=100 apply_delay=10ms
    crash n4
    wait 1s
    c1 append first to x
    c1 append second to x
    c1 append third to x
    wait 1s";
/// The snapshot is on its way.
const COPYING: &str = "hold Snapshot\nstart n4\nuntil Snapshot";
/// It has arrived, but the entries after it do not.
const CATCHING_UP: &str = "hold Snapshot\nstart n4\nuntil Snapshot
    hold Append to=n4\nc1 append fourth to x\nwait 1s\nallow Snapshot\nwait 1s";

/// Writes for 0.8 s, each in an entry of its own.
fn load(name: &str) -> String {
    (0..MANY).map(|number| format!("c0 append {name}{number} to k{number}\nwait 4ms\n")).collect()
}

/// What the parts print, which end with the status once all is healed.
fn tell(parts: &[&str]) -> String {
    let story = format!("{AWAY}\n{}\nheal\nwait 15s\nstatus\nend", parts.join("\n"));
    let story: String = story.lines().map(|line| format!("{}\n", line.trim())).collect();
    let performance = scenario::perform(&story, false);
    assert_eq!(performance.verdict, Ok(()));
    let printed = performance.text[story.len()..].lines().filter(|line| line.starts_with('n'));
    printed.map(|line| format!("{line}\n")).collect()
}

fn entries(text: &str, node: &str) -> Vec<usize> {
    let start = format!("{node} has ");
    let counts =
        text.lines().filter_map(|line| line.strip_prefix(&start)?.strip_suffix(" entries"));
    counts.map(|count| count.parse().unwrap()).collect()
}

#[track_caller]
fn assert_rebuilt_once(text: &str) {
    assert!(text.contains("n4 votes, 1 snapshot\n") && !text.contains("too late"), "{text}");
}

#[test]
fn all_that_is_logged_during_a_copy_is_kept_until_the_member_has_it() {
    let text = tell(&[
        COPYING,
        &load("a"),
        // The last writes are still on their way to the leader.
        "wait 20ms\nshow-log n0\nheal\nwait 15s",
        &load("b"),
        "wait 1s\nshow-log n0",
    ]);
    assert_rebuilt_once(&text);
    assert!(matches!(entries(&text, "n0")[..], [(MANY..), (..FEW)]), "{text}");
}

#[test]
fn the_log_is_kept_while_the_member_catches_up_even_if_it_pauses() {
    assert_rebuilt_once(&tell(&[CATCHING_UP, &load("a"), "pause n4\nwait 5s", &load("b")]));
}

/// It is only a moment behind when it begins to take entries, but that moment had many writes.
#[test]
fn the_log_is_kept_until_what_the_member_lacks_would_be_kept_anyway() {
    let load = load("a");
    let (early, late) = load.split_at(load.find("c0 append a33 ").unwrap());
    let arrival = "c0 append fourth to x\nwait 150ms\nallow Snapshot";
    assert_rebuilt_once(&tell(&[COPYING, arrival, early, "drop Append to=n4", late]));
}

#[test]
fn the_next_leader_has_the_log_too() {
    let change = "crash n0\nelect n1\nwait 8s\nstart n0\nwait 3s";
    assert_rebuilt_once(&tell(&[CATCHING_UP, &load("a"), "wait 1s", change, &load("b")]));
}

#[test]
fn no_log_is_kept_for_a_snapshot_that_waits_for_its_turn() {
    let waiting = "stall-snapshots n0\nstart n4\nwait 2s";
    let text = tell(&[waiting, &load("a"), "wait 1s\nshow-log n0 n1"]);
    assert_rebuilt_once(&text);
    assert!(entries(&text, "n0")[0] < FEW && entries(&text, "n1")[0] < FEW, "{text}");
}

#[test]
fn the_log_is_given_up_once_the_receiver_is_dead_or_stuck() {
    let dead = [COPYING, "crash n4\nwait 8s"];
    let stuck = [CATCHING_UP, "wait 70s"];
    for start in [dead, stuck] {
        let text = tell(&[start[0], start[1], &load("a"), "wait 1s\nshow-log n0 n1\nstart n4"]);
        assert!(entries(&text, "n0")[0] < FEW && entries(&text, "n1")[0] < FEW, "{text}");
    }
}

#[test]
fn a_full_disk_gives_the_log_up_and_counts_the_snapshot_as_late() {
    let text = tell(&["fill-disk n0", COPYING, &load("a"), "wait 300ms\nshow-log n0"]);
    assert!(entries(&text, "n0")[0] < MANY / 2, "{text}");
    assert!(text.contains("n0 leads, 1 sent too late\n"), "{text}");
    assert!(text.contains("n4 votes, 2 snapshot\n"), "{text}");
}
