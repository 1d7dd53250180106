use onetrip_commands::Reply;

use crate::codec;
use crate::ids::Region;
use crate::message::{
    CommitRule, ListRecords, ListedRecord, PeerBody, PeerMessage, RecordPage, Request,
};
use crate::replica::leader::Leader;
use crate::replica::leader::phase::Phase;
use crate::replica::leader::testing::{Answer, Host, Leading, TERM, at, id, request, voter};
use crate::replica::{RecordStream, StreamedRecord, Task};
use crate::settings::ReplicaSettings;

/// A new leader whose log ends with the last term's barrier, and whose own witness holds nothing.
fn elected() -> Leading {
    Leading::elected(Host::with_state(|state| state.barrier_term = TERM - 1))
}

/// Passes the leader a message from a region's witness, and lets it work.
fn hear(shard: &mut Leading, from: Region, body: PeerBody) -> Vec<Answer> {
    shard.step(|leader, core, cx| leader.handle_peer(core, cx, voter(from), body));
    shard.step(Leader::work)
}

fn list(held: &[&Request]) -> PeerBody {
    let listed =
        |request: &&Request| ListedRecord { id: request.id, bytes: request.encode().len() as u32 };
    let records = held.iter().map(listed).collect();
    let page = RecordPage { after: None, records, more: false, is_sure: true };
    PeerBody::RecordIds { term: TERM, boot: 0, page }
}

fn bodies(held: &[&Request]) -> PeerBody {
    PeerBody::Records { term: TERM, requests: held.iter().map(codec::encode).collect() }
}

#[test]
fn a_write_that_may_have_had_its_quorum_is_replayed_before_anything_sees_its_key() {
    let (mut shard, lost) = (elected(), request(id(1, 1), "SET gold 10"));
    assert_eq!(shard.write(request(id(2, 1), "INCR gold")), []);
    assert_eq!(hear(&mut shard, 1, list(&[&lost])), []);
    assert_eq!(hear(&mut shard, 2, list(&[&lost])), [], "its body has yet to come");
    assert_eq!(hear(&mut shard, 1, bodies(&[&lost])), [(Reply::Int(11), CommitRule::Ordered)]);
    assert!(shard.leader.phase.has_logged_barrier());
}

#[test]
fn other_threads_read_ahead_for_a_replay_whose_key_is_not_cached() {
    let (mut shard, lost) = (elected(), request(id(1, 1), "SET gold 10"));
    (1..=2).for_each(|region| _ = hear(&mut shard, region, list(&[&lost])));
    hear(&mut shard, 1, bodies(&[&lost]));
    let is_ahead = |task: &Task| matches!(task, Task::Warm(warm) if !warm.is_awaited());
    assert!(shard.host.out.tasks.iter().any(is_ahead));
}

#[test]
fn a_write_that_two_of_a_majority_lack_cannot_have_completed() {
    let (mut shard, stray) = (elected(), request(id(1, 1), "SET gold 10"));
    hear(&mut shard, 1, list(&[&stray]));
    hear(&mut shard, 2, list(&[]));
    assert_eq!(shard.read("GET gold"), [(Reply::Nil, CommitRule::Ordered)]);
}

#[test]
fn a_write_is_dropped_with_the_one_that_it_follows() {
    let mut shard = elected();
    let second = Request { follows: [1].into_iter().collect(), ..request(id(1, 2), "SET gold 10") };
    hear(&mut shard, 1, list(&[&second]));
    hear(&mut shard, 2, list(&[&second]));
    hear(&mut shard, 1, bodies(&[&second]));
    assert_eq!(shard.read("GET gold"), [(Reply::Nil, CommitRule::Ordered)]);
}

/// Lets a new leader recover `count` writes of `line` that only two other witnesses hold. Returns
/// how many round trips that took, and the most bytes that one of them brought.
fn round_trips_to_recover(count: u64, line: &str) -> (usize, usize) {
    let (mut shard, mut holder, mut write) = (elected(), Host::new().core, request(id(1, 1), line));
    for seq in 1..=count {
        write.id.seq = seq;
        let (body, stream) = (&write.encode(), &mut RecordStream::default());
        let record = StreamedRecord { shard: 0, replica: holder.id, term: TERM - 1, body };
        assert!(holder.witness.record(&record, (write.id, write.keys()), stream, at(0)).is_ok());
    }
    let (mut round_trips, mut most_bytes) = (0, 0);
    while matches!(shard.leader.phase, Phase::Recovering(_)) {
        let (questions, mut bytes) = (std::mem::take(&mut shard.host.out.to_peers), 0);
        assert!(!questions.is_empty());
        for PeerMessage { to, body, .. } in questions.into_iter().filter(|it| it.to.node() <= 2) {
            let answer = match body {
                PeerBody::ListRecords { term, boot, of_term, after, wanted } => {
                    let question = ListRecords { term, boot, of_term, after, wanted };
                    let page = holder.list_records(question, None);
                    PeerBody::RecordIds { term, boot, page }
                }
                PeerBody::FetchRecords { term, of_term, ids, max_bytes } => {
                    let requests = holder.witness.bodies(of_term, &ids, max_bytes);
                    PeerBody::Records { term, requests }
                }
                _ => continue,
            };
            bytes += codec::encode(&answer).len();
            hear(&mut shard, to.node() as Region, answer);
        }
        (round_trips, most_bytes) = (round_trips + 1, most_bytes.max(bytes));
    }
    (round_trips, most_bytes)
}

#[test]
fn a_backlog_is_fetched_in_few_round_trips_of_bounded_size() {
    let window_bytes = ReplicaSettings::new(5).in_flight_bytes;
    let (round_trips, bytes) = round_trips_to_recover(150_000, "INCR gold");
    assert!(round_trips <= 12 && bytes < window_bytes * 9 / 8, "{round_trips}, {bytes}");
    // The first round's messages are allowed whatever the window.
    let (round_trips, bytes) = round_trips_to_recover(2_000, &format!("SET k {:010000}", 0));
    assert!(round_trips <= 6 && bytes < 16 * 270_000 + 16 * 10_000, "{round_trips}, {bytes}");
}

/// A leader that has recovered `count` pipelined copies of `line` behind the write of a megabyte,
/// and whose clients wait for the key.
fn recovered_pipeline(line: &str, count: u64) -> Leading {
    let mut shard = elected();
    shard.host.core.settings.tail_bytes = 4 << 20;
    let line = |seq| if seq == 1 { "SETRANGE big 1000000 x" } else { line };
    let held: Vec<_> = (1..=count).map(|seq| request(id(1, seq), line(seq))).collect();
    let held: Vec<_> = held.iter().collect();
    shard.write(request(id(2, 1), "STRLEN big"));
    hear(&mut shard, 1, list(&held));
    hear(&mut shard, 2, list(&held));
    hear(&mut shard, 1, bodies(&held));
    (0..count).for_each(|_| _ = shard.step(Leader::work));
    shard
}

#[test]
fn a_replay_cuts_long_reads_short_and_so_they_are_never_fast() {
    let shard = recovered_pipeline("GET big", 50);
    assert!(shard.leader.phase.has_logged_barrier());
    assert!(shard.leader.shard.tail.bytes(&shard.host.core) < 4 << 20);

    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), "SETRANGE big 1000000 x"));
    shard.commit();
    assert!(matches!(shard.write(request(id(1, 2), "STRLEN big"))[0].1, CommitRule::Fast(_)));
    assert_eq!(shard.write(request(id(1, 3), "GET big"))[0].1, CommitRule::Ordered);
}

#[test]
fn a_replay_that_has_filled_the_log_waits_for_it_to_commit() {
    let mut shard = recovered_pipeline("APPEND big x", 50);
    assert!(shard.leader.shard.tail.bytes(&shard.host.core) < 6 << 20);
    for _ in 0..50 {
        shard.commit();
        shard.step(Leader::work);
    }
    assert!(shard.leader.phase.has_logged_barrier());
    assert_eq!(shard.read("STRLEN big")[0].0, Reply::Int(1_000_050));
}

#[test]
fn a_replay_that_keeps_filling_the_log_lets_other_keys_through() {
    let mut shard = recovered_pipeline("APPEND big x", 50);
    (2..=50).for_each(|seq| _ = shard.write(request(id(1, seq), "APPEND big x")));
    assert_eq!(shard.write(request(id(1, 51), "INCR gold")), []);
    let mut answers = Vec::new();
    for _ in 0..2 {
        shard.leader.shard.tail.close(&mut shard.host.core, shard.host.now);
        shard.host.core.raft.take_ready();
        let index = shard.commit();
        let bytes = shard.leader.shard.tail.bytes(&shard.host.core);
        answers.extend(shard.step(Leader::work));
        assert_eq!(shard.leader.shard.tail.bytes(&shard.host.core), bytes, "the store is behind");
        shard.host.core.raft.log_mut().release_through(index);
        answers.extend(shard.step(Leader::work));
    }
    assert_eq!(answers, [(Reply::Int(1), CommitRule::Ordered)]);
    assert!(!shard.leader.phase.has_logged_barrier());
}
