use std::collections::VecDeque;

use onetrip_commands::Command;

use super::*;
use crate::entry::Op;
use crate::ids::ReplicaId;
use crate::message::Request;
use crate::settings::{ReplicaSettings, TICK_US};

const REPLICA: ReplicaId = ReplicaId(1);
const STREAM_BYTES: u64 = 1 << 20;

/// A witness, and what its disk holds.
struct Hosted {
    witness: Witness,
    stream: RecordStream,
    now: Now,
    index: StreamIndex,
    streamed: VecDeque<Bytes>,
    saved: Vec<(u64, Bytes)>,
}

impl Hosted {
    fn empty() -> Hosted {
        Hosted::open(Vec::new(), VecDeque::new())
    }

    fn open(saved: Vec<(u64, Bytes)>, streamed: VecDeque<Bytes>) -> Hosted {
        let settings = ReplicaSettings { witness_bytes: 4 << 20, ..ReplicaSettings::new(3) };
        let own = split_stream(streamed.clone()).unwrap().remove(&(0, REPLICA)).unwrap_or_default();
        let (state, now) = (State::default(), Now { mono_us: 1, wall_ms: 0, slept_us: 0 });
        let witness = Witness::open(saved.clone(), own, &state, &settings, 0, now).unwrap();
        let index = StreamIndex::open(streamed.len(), [0]);
        Hosted { witness, stream: RecordStream::default(), now, index, streamed, saved }
    }

    fn restarted(&self) -> Hosted {
        Hosted::open(self.saved.clone(), self.streamed.clone())
    }

    fn record(&mut self, client: u64, keys: &[Key], bytes: usize) -> bool {
        let body = &body(client, bytes);
        let record = StreamedRecord { shard: 0, replica: REPLICA, term: 1, body };
        self.witness.record(&record, (first_of(client), keys), &mut self.stream, self.now).is_ok()
    }

    fn tick(&mut self) {
        self.now.mono_us += TICK_US;
        self.witness.release_stream(0, &mut self.stream, STREAM_BYTES, self.now);
        self.saved.extend(self.witness.take_unsaved());
        let below = self.witness.take_freed().unwrap_or(0);
        self.saved.retain(|&(number, _)| number >= below);
        if let Some((batch, _)) = self.stream.take() {
            self.index.add_batch(&batch);
            self.streamed.extend(Some(batch.records).filter(|records| !records.is_empty()));
            self.streamed.drain(..self.index.take_needless());
        }
    }

    fn wait_s(&mut self, seconds: u64) {
        (0..seconds * 1_000_000 / TICK_US).for_each(|_| self.tick());
    }

    fn has(&self, client: u64, bytes: usize) -> bool {
        self.witness.body_of_term(1, first_of(client)) == Some(&body(client, bytes))
    }
}

fn first_of(client: u64) -> RequestId {
    RequestId { session: SessionId { client, born_ms: 1 }, seq: 1 }
}

fn body(client: u64, bytes: usize) -> Bytes {
    let (keys, follows, deadline) = Default::default();
    let command = Command { read_only: true, program: vec![0; bytes].into(), keys };
    let id = first_of(client);
    crate::codec::encode(&Request {
        id,
        completed_below: 0,
        follows,
        region: 0,
        origin: None,
        command,
        deadline,
    })
}

#[test]
fn records_of_many_short_keys_are_charged_for_their_index() {
    let mut hosted = Hosted::empty();
    let is_taken = |&client: &u64| {
        let names = (0..10_000).map(|name| (client << 16 | name).to_be_bytes());
        hosted.record(client, &Vec::from_iter(names.map(|name| Key::user(&name))), 40_000)
    };
    let records = (0..100).take_while(is_taken).count();
    assert!((1..16).contains(&records), "{records}");
}

#[test]
fn a_stamp_outlasts_restarts_until_it_is_taken_back() {
    let mut hosted = Hosted::empty();
    for stamp in [Some((1, 7)), None] {
        hosted.witness.set_stamp(stamp, hosted.now);
        for _ in 0..2 {
            hosted.tick();
            hosted = hosted.restarted();
            assert_eq!((hosted.witness.stamp(), hosted.witness.len()), (stamp, 0));
        }
    }
    hosted.witness.set_stamp(None, hosted.now);
    hosted.tick();
    assert!(hosted.saved.is_empty());
}

#[test]
fn records_that_commit_soon_are_written_once_and_leave_the_disk() {
    let mut hosted = Hosted::empty();
    for client in 0..500 {
        assert!(hosted.record(client + 5, &[], 100_000));
        hosted.witness.drop_request(first_of(client));
        hosted.tick();
        assert!(hosted.saved.is_empty() && hosted.streamed.len() <= 5);
        assert_eq!(hosted.restarted().witness.len(), hosted.witness.len());
    }
}

#[test]
fn a_record_that_stays_keeps_only_so_much_of_the_stream() {
    let mut hosted = Hosted::empty();
    assert!(hosted.record(0, &[], 10));
    for client in 1..50 {
        assert!(hosted.record(client, &[], 100_000));
        hosted.tick();
        hosted.witness.drop_request(first_of(client));
        assert!(hosted.streamed.iter().map(Bytes::len).sum::<usize>() as u64 <= STREAM_BYTES);
        assert!(hosted.restarted().has(0, 10));
    }
}

#[test]
fn a_record_that_stays_keeps_only_so_many_later_ones_in_the_replicas_own_batches() {
    let mut hosted = Hosted::empty();
    let lingers = |hosted: &mut Hosted, client| {
        let is_taken = hosted.record(client, &[], 100_000);
        hosted.wait_s(6);
        hosted.witness.drop_request(first_of(client));
        is_taken
    };
    assert!((1..500).all(|client| lingers(&mut hosted, client)));
    assert!(hosted.record(0, &[], 100_000));
    let taken = (1..500).filter(|&client| lingers(&mut hosted, client)).count();
    assert!((40..100).contains(&taken), "{taken}");

    hosted.witness.drop_request(first_of(0));
    hosted.tick();
    assert!(hosted.saved.is_empty() && lingers(&mut hosted, 1));
}

#[test]
fn a_restart_at_any_point_of_a_long_move_finds_every_record() {
    let mut hosted = Hosted::empty();
    for client in (0..35).rev() {
        assert!(hosted.record(client, &[], 100_000));
    }
    hosted.tick();
    assert!(!hosted.saved.is_empty() && !hosted.streamed.is_empty(), "the move is half done");
    for mut hosted in [hosted.restarted(), hosted] {
        for _ in 0..6 {
            let restarted = hosted.restarted();
            assert!((0..35).all(|client| restarted.has(client, 100_000)));
            assert_eq!(restarted.witness.len(), 35);
            hosted.wait_s(1);
        }
        assert!(hosted.streamed.is_empty());
    }
}

#[test]
fn a_record_that_is_moved_is_still_offered_as_an_orphan() {
    let mut hosted = Hosted::empty();
    assert!(hosted.record(0, &[], 10));
    let offers = [1, 2, 3].map(|seconds| {
        hosted.wait_s(seconds);
        (hosted.saved.len(), hosted.witness.orphans(1, hosted.now, 2_000_000).len())
    });
    assert_eq!(offers, [(0, 0), (0, 1), (1, 1)]);
}

#[test]
fn a_crowded_witness_admits_only_sessions_that_the_shard_knows() {
    let (mut crowded, mut state) = (Hosted::empty(), State::default());
    let [known, new] = [0, u64::MAX].map(|client| first_of(client).session);
    state.apply(1, 1, Op::CloseSession(known));
    assert!(crowded.witness.admits(new, &state));
    assert!((1..=MANY_SESSIONS as u64).all(|client| crowded.record(client, &[], 4)));
    assert!(crowded.witness.admits(known, &state) && !crowded.witness.admits(new, &state));

    for client in 0..=MAX_SESSIONS as u64 / 4 {
        state.apply(1, 1, Op::CloseSession(first_of(client).session));
    }
    let empty = Hosted::empty().witness;
    assert!(empty.admits(known, &state) && !empty.admits(new, &state));
}
