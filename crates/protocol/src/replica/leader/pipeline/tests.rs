use std::cell::RefCell;

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Command, Executor, Key, Reply, header_cell, tag_cell};

use crate::deadline::Deadline;
use crate::ids::Regions;
use crate::message::CommitRule::{Fast, FastAfter, Ordered};
use crate::message::{Class, ClientBody, Execute, Origin, Quorum, Read, Request};
use crate::replica::Task;
use crate::replica::leader::testing::{Host, Leading, at, command, id, request};

/// The quorum of a tag without a home, that of a tag at home in region 0, and that of a read.
const ANY_FOUR: Quorum = Quorum { named: Regions::NONE, at_least: 4 };
const HOME: Quorum = Quorum { named: Regions(0b111), at_least: 0 };
const ANY_THREE: Quorum = Quorum { named: Regions::NONE, at_least: 3 };

#[test]
fn a_tag_needs_four_witnesses_until_its_home_is_committed() {
    let mut shard = Leading::serving();
    assert_eq!(shard.write(request(id(1, 1), "INCR gold")), [(Reply::Int(1), Fast(ANY_FOUR))]);
    let both = Quorum { at_least: 4, ..HOME };
    assert_eq!(shard.write(request(id(1, 2), "INCR gold")), [(Reply::Int(2), Fast(both))]);
    shard.commit();
    assert_eq!(shard.write(request(id(1, 3), "INCR gold")), [(Reply::Int(3), Fast(HOME))]);
}

#[test]
fn nothing_is_fast_before_the_barrier_is_committed() {
    let mut shard = Leading::elected(Host::new());
    assert_eq!(shard.read("GET gold"), [(Reply::Nil, Ordered)]);
    assert_eq!(shard.write(request(id(1, 1), "INCR gold")), [(Reply::Int(1), Ordered)]);
}

#[test]
fn a_reply_that_shows_another_sessions_write_waits_for_its_commit() {
    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), "INCR gold"));
    let next = shard.commit() + 1;
    assert_eq!(shard.read("GET gold"), [(Reply::bulk("1"), Fast(ANY_THREE))]);

    shard.write(request(id(1, 2), "INCR gold"));
    assert_eq!(shard.read("GET gold"), [(Reply::bulk("2"), Ordered)]);
    assert_eq!(
        shard.write(request(id(2, 1), "INCR gold")),
        [(Reply::Int(3), FastAfter(HOME, next))]
    );
}

#[test]
fn a_repeat_gets_the_first_reply_by_the_ordered_path() {
    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), "INCR gold"));
    assert_eq!(shard.write(request(id(1, 1), "INCR gold")), [(Reply::Int(1), Ordered)]);
}

#[test]
fn of_two_copies_of_a_forwarded_write_only_one_runs() {
    let mut shard = Leading::serving();
    let origin = Origin {
        session: id(7, 0).session,
        seq: 1,
        completed_below: 0,
        follows: [].into_iter().collect(),
    };
    let copy =
        |client| Request { origin: Some(origin.clone()), ..request(id(client, 1), "INCR gold") };
    assert_eq!(shard.write(copy(1)), [(Reply::Int(1), Fast(ANY_FOUR))]);
    assert_eq!(shard.write(copy(2)), [(Reply::Int(1), Ordered)]);
}

#[test]
fn a_write_that_arrives_early_runs_after_the_one_that_it_follows() {
    let mut shard = Leading::serving();
    let second = Request { follows: [1].into_iter().collect(), ..request(id(1, 2), "INCR gold") };
    assert_eq!(shard.write(second), []);
    let answers = shard.write(request(id(1, 1), "SET gold 10"));
    assert_eq!(Vec::from_iter(answers.into_iter().map(|it| it.0)), [Reply::OK, Reply::Int(11)]);
}

#[test]
fn readers_who_fill_the_leader_have_no_write_dropped_and_no_gateway_slowed() {
    let mut shard = Leading::serving();
    shard.host.core.settings.tail_bytes = 20_000;
    let execute = Execute { view: shard.leader.view().version, witnesses: Regions::NONE };
    let behind = |id, line| Request { follows: [1].into_iter().collect(), ..request(id, line) };
    // The first hundred wait for a write, and the others are logged.
    let reads = (100..200).map(|seq| behind(id(3, seq), "GET gold"));
    for read in reads.chain((1..5000).map(|seq| request(id(2, seq), "GET silver"))) {
        let leader = &mut shard.leader;
        shard.host.step(|core, cx| leader.handle_write(core, cx, read, execute, Class::Readers));
    }
    assert!(shard.host.core.counters.refused_full > 100);
    assert!(shard.host.out.to_clients.drain(..).all(|(_, it)| it.body != ClientBody::Full));

    assert_eq!(shard.write(behind(id(1, 2), "INCR gold")), []);
    let answers = shard.write(request(id(1, 1), "SET gold 10"));
    assert!(answers.iter().any(|answer| answer.0 == Reply::Int(11)));
}

#[test]
fn one_round_makes_only_so_many_bytes_of_replies_for_readers() {
    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), &format!("SET save {}", "x".repeat(16_000))));
    shard.commit();
    let (view, repeat) = (shard.leader.view().version, request(id(2, 1), "GET save"));
    let execute = Execute { view, witnesses: Regions::NONE };
    let (session, command, follows) =
        (repeat.id.session, repeat.command.clone(), [].into_iter().collect());
    let read = Read { session, ticket: 0, began_at: 1, follows, origin: None, command };
    for (is_repeat, now_us) in [(false, 0), (true, 1_000_000)] {
        shard.host.now = at(now_us);
        let is_answered = |_: &usize| {
            let answers = shard.step(|leader, core, cx| match is_repeat {
                true => leader.handle_write(core, cx, repeat.clone(), execute, Class::Readers),
                false => leader.handle_read(core, cx, read.clone(), view, Class::Readers),
            });
            !answers.is_empty()
        };
        let answered = (0..5000).take_while(is_answered).count();
        assert!((100..1000).contains(&answered), "{answered}");
    }
}

#[test]
fn a_write_on_cold_cells_runs_when_they_have_been_warmed() {
    let mut shard = Leading::serving();
    shard.host.disk.is_cold = true;
    assert_eq!(shard.write(request(id(1, 1), "INCR gold")), []);
    let Some(Task::Warm(warm)) = shard.host.out.tasks.pop() else { panic!("no dry run") };
    let warmed = warm.run(&mut Executor::default(), &Asked::default());
    let answers = shard.step(|leader, core, cx| {
        let store = &warmed.over(cx.store);
        let cx = &mut crate::replica::Context { store, executor: cx.executor, out: cx.out, ..*cx };
        leader.handle_warmed(core, cx, warmed.id)
    });
    assert_eq!(answers, [(Reply::Int(1), Fast(ANY_FOUR))]);
}

/// It runs no command, but its tag is still read.
#[test]
fn an_overdue_write_on_a_cold_tag_is_refused_though_there_is_no_room_to_park_it() {
    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), "INCR warm"));
    (shard.host.core.settings.tail_bytes, shard.host.disk.is_cold) = (64 << 10, true);
    let finds_no_room =
        |seq: u64| !shard.write(request(id(2, seq), &format!("INCR {seq}"))).is_empty();
    assert!((1..1000).any(finds_no_room));
    // This one leaves disk reads off.
    assert_eq!(shard.write(request(id(1, 2), "INCR warm")).len(), 1);
    let overdue = Request { deadline: Deadline::Passed, ..request(id(3, 1), "INCR cold") };
    let answers = shard.write(overdue);
    assert!(matches!(&answers[..], [(Reply::Error(_), Ordered)]), "{answers:?}");
}

/// A store with nothing in it, which notes what it is asked for.
#[derive(Default)]
struct Asked(RefCell<Vec<Cell>>);

impl Cells for Asked {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.0.borrow_mut().push(cell.to_vec());
        None
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

#[test]
fn a_dry_run_reads_only_what_the_leader_lacks() {
    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), "HSET {ann}:bag sword 1"));
    shard.leader.shard.tail.clear_cache();
    shard.host.disk.is_cold = true;
    let mut asked_by = |seq, line| {
        assert_eq!(shard.write(request(id(1, seq), line)), []);
        let Some(Task::Warm(warm)) = shard.host.out.tasks.pop() else { panic!("no dry run") };
        let store = Asked::default();
        warm.run(&mut Executor::default(), &store);
        store.0.into_inner()
    };
    let asked = asked_by(2, "HSET {ann}:bag shield 1");
    assert!(matches!(&asked[..], [field] if field.ends_with(b"shield")), "{asked:?}");
    let asked = asked_by(3, "INCR {bob}:gold");
    assert_eq!(asked, [tag_cell(b"bob"), header_cell(&Key::user(b"{bob}:gold"))]);
}

#[test]
fn an_expiry_conflicts_even_with_the_session_that_set_it() {
    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), "SET gold 10 PX 5"));
    let next = shard.commit() + 1;
    shard.host.now = at(10_000);
    assert_eq!(
        shard.write(request(id(1, 2), "INCR gold")),
        [(Reply::Int(1), FastAfter(HOME, next))]
    );
}

#[test]
fn a_full_log_refuses_writes_and_still_serves_settled_reads() {
    let mut shard = Leading::serving();
    shard.host.core.settings.tail_bytes = 1;
    assert_eq!(shard.write(request(id(1, 1), "INCR gold")), []);
    assert_eq!(shard.host.core.counters.refused_full, 1);
    assert_eq!(shard.read("GET gold"), [(Reply::Nil, Fast(ANY_THREE))]);
}

/// A leader whose rate allows one read of `gold` a second, and has just allowed one.
fn throttled() -> Leading {
    let mut shard = Leading::serving();
    shard.write(request(id(1, 1), &format!("SET gold {}", "9".repeat(1000))));
    shard.commit();
    let bounds = &mut shard.host.core.settings.bounds;
    (bounds.long_read_bytes, bounds.read_bytes_per_ms) = (100, 1);
    assert_eq!(shard.read("GET gold").len(), 1);
    shard
}

/// The replies of the next 15 s.
fn work_off(shard: &mut Leading) -> Vec<Reply> {
    let answers = (1..150).flat_map(|tenths| {
        shard.host.now = at(tenths * 100_000);
        shard.step(|leader, core, cx| leader.work(core, cx))
    });
    answers.map(|answer| answer.0).collect()
}

#[test]
fn a_pipeline_of_long_reads_holds_up_its_writes_no_longer_than_callers_wait() {
    let mut shard = throttled();
    for seq in 2..=100 {
        let line = if seq < 100 { "GET gold" } else { "SET gold 1" };
        let follows = [seq - 1].into_iter().collect();
        assert_eq!(shard.write(Request { follows, ..request(id(1, seq), line) }), []);
    }
    let replies = work_off(&mut shard);
    assert_eq!(replies.last(), Some(&Reply::OK));
    assert!(replies[..9].iter().all(|reply| *reply == Reply::bulk("9".repeat(1000))));
}

#[test]
fn long_reads_that_nobody_waits_for_any_more_hold_up_no_others() {
    let mut shard = throttled();
    let (session, view) = (id(2, 0).session, shard.leader.view().version);
    for ticket in 0..100 {
        let (follows, command) = (Default::default(), command("GET gold"));
        let read = Read { session, ticket, began_at: 0, follows, origin: None, command };
        shard.step(|leader, core, cx| leader.handle_read(core, cx, read, view, Class::Plain));
    }
    assert!(work_off(&mut shard).len() >= 9);
    assert_eq!(shard.read("GET silver").len(), 1);
}

/// The processor time that this thread has had, which the kernel tells in hundredths of a second.
fn thread_time_us() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let times = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    times.map(|ticks| ticks.parse::<u64>().unwrap() * 10_000).sum()
}

/// Heartbeats leave between rounds.
#[test]
fn runaway_scripts_take_no_election_timeout_of_a_round() {
    let mut shard = Leading::serving();
    shard.host.executor = Executor::paced();
    // The first two would run for many seconds within the limit on steps.
    let colliding =
        "local t, k = {}, 2^52 for i = 1, 9000 do t[k + i * 16383] = 1 end while not t[k] do end";
    let copying = "local function f(...) while true do type(...) end end f(unpack({}, 1, 7000))";
    let mut runaways = (1..).zip([colliding, copying].into_iter().chain(["while true do end"; 60]));
    let mut stopped = 0;
    while stopped < 62 {
        let began_us = thread_time_us();
        let mut answers = Vec::from_iter(runaways.by_ref().flat_map(|(seq, script)| {
            let words = ["EVAL", script, "1", &format!("{{p}}{seq}")];
            let command = onetrip_commands::Command::parse(&words, Default::default()).unwrap();
            shard.write(Request { command, ..request(id(1, seq), "GET gold") })
        }));
        answers.extend(shard.step(|leader, core, cx| leader.work(core, cx)));
        shard.host.executor.end_round();
        let round_us = thread_time_us() - began_us;
        assert!(round_us < shard.host.core.settings.election_timeout_us, "{round_us} us");
        assert!(answers.iter().all(|(reply, _)| format!("{reply:?}").contains("over the limit")));
        stopped += answers.len();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

#[test]
fn a_read_of_a_token_waits_for_a_cutoff_like_that_of_a_key() {
    for read in [command("GET x"), Command::is_token_used(b"order-1", b"x").unwrap()] {
        let mut shard = Leading::serving();
        assert!(matches!(shard.read_with(read.clone())[..], [(_, Fast(_))]));
        // A write that is overdue by now may lie in the witnesses, and nothing rules it out.
        shard.host.now = at(shard.host.core.settings.request_timeout_us);
        assert!(matches!(shard.read_with(read)[..], [(_, Ordered)]));
    }
}

#[test]
fn full_disks_refuse_only_a_new_token_with_a_large_reply_and_never_by_the_fast_path() {
    let (mut shard, save) = (Leading::serving(), "x".repeat(1000));
    shard.write(request(id(1, 1), &format!("SET save {save}")));
    let mut get = |seq, key: &'static str, token: &'static str, spare_bytes| {
        let op = onetrip_commands::Op::parse(vec!["GET".into(), key.into()]).unwrap();
        let once = onetrip_commands::Once::with_life(token.into(), 60_000);
        let command = Command::single(&op, Some(&once), Default::default()).unwrap();
        let spare = crate::spare::Spare { bytes: spare_bytes, for_removals_bytes: 1 << 20 };
        shard.host.surroundings.full_disks = Some(spare);
        shard.commit();
        shard.write(Request { command, ..request(id(1, seq), "GET save") }).remove(0)
    };
    assert_eq!(get(2, "absent", "first", 0).0, Reply::Nil);
    let (refusal, rule) = get(3, "save", "second", 0);
    assert!(refusal.is_error() && rule == Ordered);
    assert_eq!(get(4, "save", "second", 1 << 20).0, Reply::bulk(save.clone()));
    assert_eq!(get(5, "save", "second", 0).0, Reply::bulk(save));
}
