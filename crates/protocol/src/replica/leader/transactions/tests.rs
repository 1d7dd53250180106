use onetrip_commands::transaction::{Carried, Receipt, StepReply, Wanted};
use onetrip_commands::{Executor, Outcome, Reply};

use super::*;
use crate::codec;
use crate::message::{Class, Execute, PeerBody, Read, Request};
use crate::replica::leader::Leader;
use crate::replica::leader::testing::{Answer, Leading, at, command, id, request};
use crate::shard_message::LockNews;

/// The leader of shard 0 of two.
fn leading() -> Leading {
    let mut shard = Leading::serving();
    shard.host.surroundings.owners_by_shard =
        vec![shard.host.surroundings.owners.clone(); 2].into();
    shard
}

/// The name of a key in that shard.
fn name_in(shard: u16) -> String {
    (0..).map(|n: u32| n.to_string()).find(|it| Key::user(it.as_bytes()).shard(2) == shard).unwrap()
}

/// Lets the leader work, and returns what it has sent to shard 1.
fn sent(shard: &mut Leading) -> Vec<ShardBody> {
    shard.step(Leader::work);
    let bodies = shard.host.out.to_shards.drain(..).map(|(_, message)| match message.body {
        PeerBody::FromShard(message) => message.body,
        other => panic!("{other:?}"),
    });
    bodies.collect()
}

/// Passes the leader a message from shard 1.
fn hear(shard: &mut Leading, body: ShardBody) {
    let message = ShardMessage { shard: 1, node: 0, body };
    shard.step(|leader, core, cx| leader.pipeline(core, cx).handle_shard_message(message));
}

#[test]
fn a_locks_values_leave_only_when_it_and_the_writes_beneath_it_are_committed() {
    let (mut shard, incr) = (leading(), format!("INCR {}", name_in(0)));
    let attempt = AttemptId::new(name_in(1).as_bytes(), shard.host.now.wall_ms, 1, 1);
    let wanted = Wanted::default();
    let lock = Step::Lock {
        id: attempt,
        is_early: true,
        may_offer: false,
        wanted,
        spare_busy: false,
        stamp_ms: None,
    };
    let lock = lock.on(command(&incr).keys, shard.host.now.wall_ms);
    shard.write(Request { command: lock, ..request(id(1, 1), &incr) });
    assert_eq!(sent(&mut shard), []);

    shard.commit();
    assert_eq!(shard.write(request(id(2, 1), &incr)).len(), 1, "the lock is still provisional");
    assert_eq!(sent(&mut shard), []);
    assert_eq!(shard.write(request(id(2, 2), &incr)), [], "the lock is firm");
    shard.commit();
    assert!(matches!(sent(&mut shard)[..], [ShardBody::Lock { news: LockNews::Granted(_), .. }]));
}

#[test]
fn a_peek_is_confirmed_by_a_commit_unless_its_key_has_changed() {
    let (mut shard, incr) = (leading(), format!("INCR {}", name_in(0)));
    let (keys, round) = (command(&incr).keys, Serial { epoch: shard.leader.epoch(), number: 0 });
    let command = Step::Peek { wanted: Wanted::default() }.on(keys.clone(), shard.host.now.wall_ms);
    hear(
        &mut shard,
        ShardBody::Peek { round, command, is_last: false, pins: false, class: Class::Plain },
    );
    let [ShardBody::Peeked { peek, .. }] = sent(&mut shard)[..] else { panic!("no answer") };

    let check = ShardBody::Check { round, keys, peek };
    hear(&mut shard, check.clone());
    assert_eq!(sent(&mut shard), []);
    shard.commit();
    assert_eq!(sent(&mut shard), [ShardBody::Checked { round, peek, holds: true }]);

    shard.write(request(id(1, 1), &incr));
    hear(&mut shard, check);
    assert_eq!(sent(&mut shard), [ShardBody::Checked { round, peek, holds: false }]);
}

#[test]
fn a_failed_decision_releases_a_late_lock_once_the_failure_is_committed() {
    let (mut shard, here) = (leading(), name_in(0));
    let attempt = AttemptId::new(here.as_bytes(), shard.host.now.wall_ms, 1, 1);
    let requests = vec![command(&format!("MSET {here} a {} b", name_in(1)))];
    let keys = vec![attempt.key().clone(), Key::user(here.as_bytes())];
    let decision = Step::DecideEarly { id: attempt.clone(), after: Vec::new(), requests };
    let decision = decision.on(keys, shard.host.now.wall_ms);
    assert_eq!(shard.write(Request { command: decision, ..request(id(1, 1), "INCR x") }), []);

    shard.host.now.mono_us += shard.host.core.settings.election_timeout_us;
    shard.step(|leader, core, cx| leader.pipeline(core, cx).tick_transactions());
    assert_eq!(shard.step(Leader::work).len(), 1, "no values came in time");
    hear(&mut shard, ShardBody::Lock { id: attempt, news: LockNews::Granted(Vec::new()) });
    assert_eq!(sent(&mut shard), []);
    shard.commit();
    assert!(matches!(sent(&mut shard)[..], [ShardBody::Release(_)]));
}

/// An early decision with `id` that sets a key here and one in shard 1.
fn early_decision(shard: &Leading, id: &AttemptId) -> Command {
    let requests = vec![command(&format!("MSET {} a {} b", name_in(0), name_in(1)))];
    let decision = Step::DecideEarly { id: id.clone(), after: Vec::new(), requests };
    decision.on(vec![id.key().clone()], shard.host.now.wall_ms)
}

fn write_as(client: u64, command: Command) -> Request {
    Request { command, ..request(id(client, 1), "PING") }
}

/// What a lock would carry of the key in shard 1, which does not exist.
fn absent_key() -> Vec<Carried> {
    let carried = (Key::user(name_in(1).as_bytes()), None::<()>, [(); 0].as_slice(), true);
    vec![codec::decode(&codec::encode(&carried)).unwrap()]
}

#[test]
fn another_decision_under_its_id_does_not_end_a_staged_attempt() {
    for read_only in [false, true] {
        let mut shard = leading();
        let id = AttemptId::new(name_in(0).as_bytes(), shard.host.now.wall_ms, 1, 1);
        let receipt = Receipt::issue(Receipt::key_for(1, 2, 1), 1, &mut Vec::new());
        let news = LockNews::Offered(absent_key(), receipt.clone());
        hear(&mut shard, ShardBody::Lock { id: id.clone(), news });
        let decision = early_decision(&shard, &id);
        let reply = shard.write(write_as(1, decision.clone()))[0].0.encode();
        let Some(StepReply::Staged(_, commit)) = StepReply::decode(&reply) else { panic!() };

        assert_eq!(shard.write(write_as(2, Command { read_only, ..decision })).len(), 1);
        shard.commit();
        assert_eq!(sent(&mut shard), []);
        hear(&mut shard, ShardBody::Lock { id, news: LockNews::Confirmed(receipt) });
        let [ShardBody::Release(release)] = &sent(&mut shard)[..] else { panic!("no release") };
        let Some(Step::Release { changes, .. }) = Step::of(release) else { panic!() };
        assert!(changes.len() == 1 && commit.write_back.contains(&changes[0]));
    }
}

#[test]
fn a_staged_decision_that_the_leader_did_not_make_does_not_stop_it() {
    let receipt = Receipt::issue(Receipt::key_for(1, 2, 1), 1, &mut Vec::new());
    for receipts in [vec![], vec![receipt]] {
        let mut shard = leading();
        let id = AttemptId::new(name_in(0).as_bytes(), shard.host.now.wall_ms, 1, 1);
        let keys = vec![id.key().clone()];
        let stage = Step::Stage { id, receipts, requests: vec![], carried: vec![] }.on(keys, 0);
        assert_eq!(shard.write(write_as(1, stage)).len(), 1);
    }
}

#[test]
fn a_decision_does_not_run_beneath_its_own_attempts_lock() {
    let (mut shard, incr) = (leading(), command(&format!("INCR {}", name_in(0))));
    let id = AttemptId::new(name_in(0).as_bytes(), shard.host.now.wall_ms, 1, 1);
    let wanted = Wanted::default();
    let lock = Step::Lock {
        id: id.clone(),
        is_early: true,
        may_offer: false,
        wanted,
        spare_busy: false,
        stamp_ms: None,
    };
    shard.write(write_as(1, lock.on(incr.keys.clone(), 0)));
    let keys = vec![incr.keys[0].clone(), id.key().clone()];
    let decide =
        Step::Decide { id: id.clone(), after: vec![], requests: vec![incr], carried: vec![] };
    let reply = shard.write(write_as(2, decide.on(keys, 0)))[0].0.encode();
    assert_eq!(StepReply::decode(&reply), Some(StepReply::Blocked(id)));
}

#[test]
fn a_read_that_wants_too_much_is_not_copied_to_other_shards() {
    for (name_bytes, peeks) in [(1_000, 1), (1_000_000, 0)] {
        let mut shard = leading();
        let wanted = (vec![vec![b'f'; name_bytes]], "", false, "", ("", 0u8, false));
        let wanted = codec::decode(&codec::encode(&wanted)).unwrap();
        let requests = vec![command(&format!("MGET {} {}", name_in(0), name_in(1)))];
        let keys = vec![AttemptId::new(name_in(0).as_bytes(), 1, 1, 1).key().clone()];
        shard.read_with(Step::Read { requests, wanted, busiest: 0 }.on(keys, 0));
        assert_eq!(sent(&mut shard).len(), peeks);
    }
}

/// Has readers fill their room with scripts that wait their turn. Each is made by `command`.
fn fill_as_readers(shard: &mut Leading, command: impl Fn(&mut Leading, u64) -> Command) {
    shard.host.core.settings.tail_bytes = 200_000;
    let execute = Execute { view: shard.leader.view().version, witnesses: Default::default() };
    for client in 100..500 {
        let request = write_as(client, command(shard, client));
        shard.step(|leader, core, cx| {
            leader.handle_write(core, cx, request, execute, Class::Readers)
        });
    }
    assert!(shard.leader.shard.parked.is_full(&shard.host.core.settings, Class::Readers));
}

/// A script on both shards that is too long to run without waiting its turn.
fn long_read() -> Command {
    let script = format!("for\ti=1,1e6\tdo\tend--{}", "x".repeat(2_000));
    command(&format!("EVAL_RO {script} 2 {} {}", name_in(0), name_in(1)))
}

/// Sends a read of both shards, as that client. Shard 1 is peeked at last.
fn read_across(shard: &mut Leading, client: u64, class: Class) -> Vec<Answer> {
    let keys = vec![AttemptId::new(name_in(0).as_bytes(), 1, client, 1).key().clone()];
    let step = Step::Read { requests: vec![long_read()], wanted: Wanted::default(), busiest: 1 };
    let (session, follows, command) = (id(client, 1).session, Default::default(), step.on(keys, 0));
    let read = Read { session, ticket: 1, began_at: 1, follows, origin: None, command };
    let view = shard.leader.view().version;
    shard.step(|leader, core, cx| leader.handle_read(core, cx, read, view, class))
}

#[test]
fn readers_leave_room_for_a_writers_read_across_shards() {
    for class in [Class::Plain, Class::Readers] {
        let mut shard = leading();
        read_across(&mut shard, 1, class);
        let [ShardBody::Peek { round, ref command, class: told, .. }] = sent(&mut shard)[..] else {
            panic!("no peek")
        };
        assert_eq!(told, class);
        let (peek, cells) = (round, std::collections::BTreeMap::new());
        let Outcome::Done { reply, .. } =
            Executor::default().execute(command, Default::default(), 0, &cells)
        else {
            panic!("nothing was seen")
        };
        hear(&mut shard, ShardBody::Peeked { round, peek, reply });
        sent(&mut shard);
        shard.commit();
        sent(&mut shard);

        fill_as_readers(&mut shard, |_, _| long_read());
        let refused = shard.host.core.counters.refused_full;
        hear(&mut shard, ShardBody::Checked { round, peek, holds: true });
        let is_dropped = shard.host.core.counters.refused_full > refused;
        assert_eq!(is_dropped, class == Class::Readers);
    }
}

#[test]
fn readers_leave_room_for_a_writers_peek() {
    for class in [Class::Plain, Class::Readers] {
        let mut shard = leading();
        fill_as_readers(&mut shard, |_, _| long_read());
        shard.write(request(id(1, 1), &format!("SET long {}", "x".repeat(20_000))));
        // From then on, all reads wait for the rate of long replies.
        while !shard.read("GET long").is_empty() {}
        let (keys, round) =
            (vec![Key::user(b"x")], Serial { epoch: shard.leader.epoch(), number: 0 });
        let command = Step::Peek { wanted: Wanted::default() }.on(keys, shard.host.now.wall_ms);
        hear(&mut shard, ShardBody::Peek { round, command, is_last: false, pins: false, class });
        shard.host.now.mono_us += 100_000;
        assert_eq!(sent(&mut shard).is_empty(), class == Class::Readers);
    }
}

#[test]
fn readers_reads_that_are_under_way_leave_room_for_a_writers() {
    let mut shard = leading();
    shard.host.core.settings.tail_bytes = 20_000;
    let mut is_turned_away = |client, class| !read_across(&mut shard, client, class).is_empty();
    assert!((100..200).any(|client| is_turned_away(client, Class::Readers)));
    assert!(!is_turned_away(1, Class::Plain));
}

/// A reader need only ask the time to have its script run as a decision, with locks.
#[test]
fn readers_decisions_leave_room_for_writers() {
    let mut shard = leading();
    fill_as_readers(&mut shard, |shard, client| {
        let id = AttemptId::new(name_in(0).as_bytes(), shard.host.now.wall_ms, client, 1);
        hear(shard, ShardBody::Lock { id: id.clone(), news: LockNews::Granted(absent_key()) });
        let keys = vec![id.key().clone()];
        Step::DecideEarly { id, after: Vec::new(), requests: vec![long_read()] }.on(keys, 0)
    });
    assert!(shard.leader.shard.parked.has_room_to_spare(&shard.host.core.settings, Class::Plain));
}

/// Shard 1 peeks at the key here. Returns the check that would follow.
fn peek_at_key(shard: &mut Leading, pins: bool) -> ShardBody {
    let keys = vec![Key::user(name_in(0).as_bytes())];
    let round = Serial { epoch: shard.leader.epoch(), number: 0 };
    let command = Step::Peek { wanted: Wanted::default() }.on(keys.clone(), shard.host.now.wall_ms);
    hear(shard, ShardBody::Peek { round, command, is_last: false, pins, class: Class::Plain });
    let [ShardBody::Peeked { peek, .. }] = sent(shard)[..] else { panic!("no answer") };
    ShardBody::Check { round, keys, peek }
}

/// Whether the check is confirmed.
fn holds(shard: &mut Leading, check: ShardBody) -> bool {
    hear(shard, check);
    shard.commit();
    sent(shard).iter().any(|body| matches!(body, ShardBody::Checked { holds: true, .. }))
}

#[test]
fn a_write_waits_for_the_checks_of_all_that_have_pinned_its_key() {
    let (mut shard, here) = (leading(), name_in(0));
    let checks = [(); 2].map(|()| peek_at_key(&mut shard, true));
    assert_eq!(shard.write(request(id(1, 1), &format!("INCR {here}"))), []);
    for check in checks {
        assert_eq!(shard.read(&format!("GET {here}"))[0].0, Reply::Nil);
        assert!(holds(&mut shard, check));
    }
    assert_eq!(shard.read(&format!("GET {here}"))[0].0, Reply::bulk("1"));
}

#[test]
fn pins_that_overlap_keep_a_write_waiting_for_a_second_at_most() {
    let mut shard = leading();
    let check = peek_at_key(&mut shard, true);
    assert_eq!(shard.write(request(id(1, 1), &format!("INCR {}", name_in(0)))), []);
    shard.host.now = at(900_000);
    peek_at_key(&mut shard, true);
    shard.host.now = at(1_000_000);
    shard.leader.shard.tick(&shard.host.core, shard.host.now);
    assert_eq!(shard.step(Leader::work).len(), 1);
    assert!(!holds(&mut shard, check));
}

#[test]
fn a_key_whose_write_has_waited_out_a_readers_period_is_left_to_writers_for_the_next() {
    let (mut shard, incr) = (leading(), format!("INCR {}", name_in(0)));
    let mut answered = 0;
    for seq in 1..=40 {
        shard.host.now = at(seq * 100_000);
        shard.leader.shard.tick(&shard.host.core, shard.host.now);
        shard.step(Leader::work);
        shard.commit();
        peek_at_key(&mut shard, true);
        answered += shard.write(request(id(1, seq), &incr)).len();
    }
    assert_eq!(answered, 20);
}

#[test]
fn only_the_lock_and_release_of_an_attempt_that_reads_are_no_change() {
    let writer = AttemptId::new(name_in(1).as_bytes(), at(0).wall_ms, 1, 1);
    for id in [writer.for_reading(), writer] {
        let (mut shard, keys) = (leading(), vec![Key::user(name_in(0).as_bytes())]);
        let check = peek_at_key(&mut shard, false);
        let lock = Step::Lock {
            id: id.clone(),
            is_early: false,
            may_offer: false,
            wanted: Wanted::default(),
            spare_busy: false,
            stamp_ms: None,
        };
        shard.write(write_as(1, lock.on(keys.clone(), 0)));
        assert_eq!(holds(&mut shard, check), id.only_reads());

        let check = peek_at_key(&mut shard, false);
        let release = Step::Release { id: id.clone(), changes: Vec::new() };
        hear(&mut shard, ShardBody::Release(release.on(keys, 0)));
        assert_eq!(holds(&mut shard, check), id.only_reads());
    }
}

#[test]
fn nothing_is_written_under_the_id_of_an_attempt_that_reads() {
    let (mut shard, set) = (leading(), command(&format!("SET {} a", name_in(0))));
    let decide = |id: &AttemptId, requests, carried, mut keys: Vec<Key>| {
        keys.push(id.key().clone());
        Step::Decide { id: id.clone(), after: vec![], requests, carried }.on(keys, 0)
    };
    let writer = AttemptId::new(name_in(0).as_bytes(), at(0).wall_ms, 1, 1);
    let reader = writer.for_reading();
    let decision = decide(&reader, vec![set.clone()], vec![], set.keys);
    assert!(shard.write(write_as(1, decision))[0].0.is_error());

    let far = command(&format!("SET {} b", name_in(1)));
    let reply = shard.write(write_as(2, decide(&writer, vec![far.clone()], absent_key(), vec![])));
    let Some(StepReply::Committed(commit)) = StepReply::decode(&reply[0].0.encode()) else {
        panic!("no commit")
    };
    let release = Step::Release { id: reader, changes: commit.write_back };
    assert!(shard.write(write_as(3, release.on(far.keys, 0)))[0].0.is_error());
}

/// Sends a reader's early decision whose lock has been granted.
fn decide_as_reader(shard: &mut Leading, client: u64) -> Vec<Answer> {
    let attempt = AttemptId::new(name_in(0).as_bytes(), at(0).wall_ms, client, 1).for_reading();
    hear(shard, ShardBody::Lock { id: attempt.clone(), news: LockNews::Granted(absent_key()) });
    let keys = vec![attempt.key().clone()];
    let step = Step::DecideEarly { id: attempt, after: Vec::new(), requests: vec![long_read()] };
    let request = write_as(client, step.on(keys, 0));
    let execute = Execute { view: shard.leader.view().version, witnesses: Default::default() };
    shard.step(|leader, core, cx| leader.handle_write(core, cx, request, execute, Class::Readers))
}

/// The one answer is a refusal, and its commit releases the lock in shard 1.
fn assert_is_cut_short(shard: &mut Leading, answers: Vec<Answer>) {
    assert!(matches!(&answers[..], [(Reply::Error(it), ..)] if it.starts_with("TRYAGAIN")));
    sent(shard);
    shard.commit();
    assert!(sent(shard).iter().any(|body| matches!(body, ShardBody::Release(_))));
}

#[test]
fn a_readers_decision_does_not_keep_its_locks_while_it_waits_behind_other_readers() {
    let mut shard = leading();
    assert_eq!(decide_as_reader(&mut shard, 1), []);
    shard.host.now = at(3 * shard.host.core.settings.election_timeout_us);
    let answers = shard.step(|leader, core, cx| {
        leader.throttles.tick(core, cx.now, None, &mut leader.shard.parked);
        leader.pipeline(core, cx).resume();
    });
    assert_is_cut_short(&mut shard, answers);
}

#[test]
fn a_readers_decision_does_not_keep_its_locks_while_it_finds_no_room() {
    for is_log_crowded in [false, true] {
        let mut shard = leading();
        if is_log_crowded {
            shard.write(request(id(2, 1), &format!("SET long {}", "x".repeat(80_000))));
            shard.host.core.settings.tail_bytes =
                shard.leader.shard.tail.bytes(&shard.host.core) / 4 * 5;
        } else {
            fill_as_readers(&mut shard, |_, _| long_read());
        }
        let answers = decide_as_reader(&mut shard, 1);
        assert_is_cut_short(&mut shard, answers);
    }
}

#[test]
fn a_write_beneath_a_readers_lock_is_a_change() {
    let (mut shard, incr) = (leading(), format!("INCR {}", name_in(0)));
    let lock = Step::Lock {
        id: AttemptId::new(name_in(1).as_bytes(), at(0).wall_ms, 1, 1).for_reading(),
        is_early: true,
        may_offer: false,
        wanted: Wanted::default(),
        spare_busy: false,
        stamp_ms: None,
    };
    shard.write(write_as(1, lock.on(command(&incr).keys, 0)));
    let check = peek_at_key(&mut shard, false);
    assert_eq!(shard.write(request(id(2, 1), &incr)).len(), 1, "the lock is still provisional");
    assert!(!holds(&mut shard, check));
}
