//! A backlog that is hundreds of times the followers' window drains in a few round trips, not in
//! hundreds.
//!
//! These are scenarios with too many lines for a file. Their `end` requires that the cluster
//! settle.

use onetrip_sim::scenario;

/// `count` writes from `c1`, each to a key of its own.
fn writes(count: usize) -> String {
    (0..count).map(|number| format!("c1 append v{number} to k{number}\n")).collect()
}

fn tell(story: &str) -> String {
    let performance = scenario::perform(story, false);
    assert_eq!(performance.verdict, Ok(()));
    performance.text
}

/// With two voters gone, no write can be fast, so each new one waits until the log has carried the
/// backlog.
#[test]
fn a_new_write_gets_past_a_dead_gateways_backlog_in_the_log() {
    let story = format!(
        "cluster batch_bytes=300 in_flight_bytes=1 give_up=3s\n\
         crash n3 n4\n{}wait 100ms\ncrash c1\n\
         c2 append late to x\nwait 3s\nend",
        writes(1_000)
    );
    let text = tell(&story);
    assert!(text.contains("c2 append late to x -> length 1 (ordered)"), "{}", &text[story.len()..]);
}

/// Nobody waits for these replays, but the barrier does, and with it the fast path and any change
/// of members.
#[test]
fn a_dead_gateways_backlog_in_the_witnesses_does_not_hold_up_the_barrier() {
    tell(&format!(
        "cluster write_path=textbook batch_bytes=1 in_flight_bytes=1\n\
         drop Append\n{}wait 300ms\ncrash c1 n0\nallow Append\nelect n4\nend",
        writes(600)
    ));
}

/// A page or a round of fetches in each round trip would take minutes.
#[test]
fn a_long_list_of_records_is_recovered_in_a_few_round_trips() {
    // The new leader must list them all, and fetch either none or all. Its pages may be larger than
    // the witnesses' own.
    let unseen = "drop Append\ndrop Record to=n4";
    for (pages, lost) in [
        ("small_pages=yes", "drop Append"),
        ("small_pages=yes", unseen),
        ("batch_bytes_of_n4=100000", unseen),
    ] {
        let story = format!(
            "cluster write_path=textbook batch_bytes=1 {pages} give_up=5s\n\
             {lost}\n{}wait 300ms\ncrash c1 n0\nheal\nelect n4\n\
             c2 append late to k1199\nwait 5s\nend",
            writes(1_200)
        );
        let text = tell(&story);
        let said = text.lines().find(|line| line.starts_with("c2 append late to k1199 -> "));
        assert!(said.is_some_and(|line| line.contains("length 2")), "{said:?}");
    }
}

/// n1's bound is far below the leader's, as on a smaller machine. None of the backlog can go to its
/// store before it has taken nearly all of it, since only then does the new leader's first entry
/// commit.
#[test]
fn a_follower_takes_an_uncommitted_tail_that_is_longer_than_its_own_bound() {
    let story = format!(
        "cluster batch_bytes=1 give_up=5s tail_bytes_of_n1=1500\n\
         crash n1 n2 n3 n4\n{}wait 100ms\ncrash c1 n0\n\
         start n0 n1 n2\ntrust-disk n0 n1 n2\nelect n0\nc2 append late to x\nwait 5s\nend",
        writes(2_000)
    );
    let text = tell(&story);
    assert!(
        text.contains("c2 append late to x -> length 1 (ordered)"),
        "{}",
        &text[story.len()..][..200]
    );
}

/// Each read is logged with its reply, since a write is pipelined behind it, and that reply alone
/// fills the log.
#[test]
fn pipelined_reads_of_a_value_that_is_larger_than_the_log_do_not_crowd_out_writes() {
    let grow = (0..400)
        .map(|number| format!("c0 append a{number} to x\nwait 100ms\n"))
        .collect::<String>();
    let mix =
        (0..400).map(|number| format!("c3 read x\nc3 append b{number} to x\n")).collect::<String>();
    tell(&format!("cluster tail_bytes=1500\n{grow}{mix}end"));
}

/// Half the log holds one of these replies, and they come faster than it commits.
#[test]
fn a_few_pipelined_long_reads_wait_for_room_in_the_log() {
    let grow = (0..400)
        .map(|number| format!("c0 append a{number} to x\nwait 100ms\n"))
        .collect::<String>();
    let mix =
        (0..4).map(|number| format!("c3 read x\nc3 append b{number} to x\n")).collect::<String>();
    let text = tell(&format!("cluster tail_bytes=6000\n{grow}{mix}wait 3s\nend"));
    assert_eq!(text.matches("c3 read x -> [a0 ").count(), 4);
}

/// No newer write follows, whose answer would show the client that these are lost rather than
/// queued.
#[test]
fn a_client_sends_a_lost_burst_again_in_growing_rounds() {
    let burst = writes(2_000).replace("c1", "c0");
    tell(&format!("cluster\ndrop Execute,Record\n{burst}wait 100ms\nallow Execute,Record\nend"));
}

/// A follower that is behind is sent twice what the log grows by, and little more. While a bulk
/// load waits for it the log does not grow, so at that pace each would wait for the other.
#[test]
fn a_follower_that_a_bulk_load_waits_for_is_sent_the_backlog_at_full_speed() {
    let load = writes(8_000);
    let (first, second) = load.split_at(load.find("c1 append v4000 ").expect("it is halfway"));
    let text = tell(&format!(
        "cluster batch_bytes=2000 in_flight_bytes=150000 retained_log_bytes=200000\n\
         c0 append first to x\nwait 200ms\nhold Append to=n4\n\
         {first}wait 100ms\n{second}wait 300ms\nallow Append\nwait 2500ms\nstatus\nend"
    ));
    let status = text.lines().find(|line| line.starts_with("n4 "));
    assert_eq!(status, Some("n4 votes"), "its witness holds records until it has caught up");
}

/// A cutoff is never taken back, so the leader must stop renewing it while the wait still grows.
#[test]
fn writes_that_wait_ever_longer_for_the_leader_keep_the_fast_path() {
    for (late_writes, path) in [(1, "ordered"), (100, "fast")] {
        let story = format!(
            "cluster write_path=textbook idle_cutoffs=yes\ndrop Orphans\n\
             hold Execute from=c1\nhold all from=c4\n{}wait 100ms\nc4 append last to x\n\
             wait 1500ms\nallow Execute\nwait 2400ms\nallow all\nwait 1s\nend",
            writes(late_writes)
        );
        let text = tell(&story);
        assert!(
            text.contains(&format!("last to x -> length 1 ({path})")),
            "{}",
            &text[story.len()..]
        );
    }
}
