//! Commands that no honest client sends, each beside one that is like it and is fine.

mod common;

use std::collections::BTreeMap;

use bytes::Bytes;
use common::{Shard, assert_error, op};
use onetrip_commands::restore::Survey;
use onetrip_commands::transaction::{AttemptId, Change, Step, StepReply, Wanted};
use onetrip_commands::{Cell, Command, Key, Moment, Once, Op, Outcome, Reply, header_cell, limits};

fn lock(id: AttemptId, keys: Vec<Key>) -> Command {
    let wanted = Wanted::default();
    Step::Lock { id, is_early: false, may_offer: false, wanted, spare_busy: false, stamp_ms: None }
        .on(keys, 0)
}

#[test]
fn a_command_of_one_key_runs_only_on_its_own_kind() {
    let record = AttemptId::new(b"a", 1, 1, 1).key().clone();
    let other_script = Command::store_script(b"return 2").unwrap().keys.remove(0);
    for command in [
        Command::store_script(b"return 1").unwrap(),
        Command::keep_script(b"return 1", 0).unwrap(),
        Command::watch(b"k", Moment::default()).unwrap(),
        Command::system_swap("map", None, b"junk"),
    ] {
        assert!(!Shard::default().submit(&command).is_error());
        for key in [&record, &other_script] {
            let (mut shard, keys) = (Shard::default(), vec![key.clone()]);
            assert_error(shard.submit(&Command { keys, ..command.clone() }), "malformed");
            assert!(shard.cells.is_empty());
        }
    }
}

#[test]
fn a_step_cannot_hide_its_tag_in_a_longer_encoding() {
    let mut command = Step::Forget.on(vec![AttemptId::new(b"a", 1, 1, 1).key().clone()], 0);
    assert_eq!(command.screen(), Ok(()));
    let (tag, rest) = command.program.split_last().unwrap();
    command.program = [rest, &[tag | 0x80, 0]].concat().into();
    assert!(command.screen().is_err());
}

#[test]
fn a_block_cannot_bring_a_list_for_the_leader_to_decode() {
    let screen = |reply| {
        let ops = [Op::constant(&[], reply), Op::parse(vec!["GET".into(), "k".into()]).unwrap()];
        let block = Command::block(&ops, &[], None, Moment::default()).unwrap();
        let read =
            Step::Read { requests: vec![block.clone()], wanted: Wanted::default(), busiest: 0 };
        let read = read.on(vec![AttemptId::new(b"a", 1, 1, 1).key().clone()], 0);
        [block, read].map(|command| command.screen().is_ok())
    };
    assert_eq!(screen(Reply::error("ERR Number of keys can't be negative")), [true; 2]);
    let (items, pairs) = (vec![Reply::OK; 1000], vec![(Reply::OK, Reply::OK); 1000]);
    for list in [
        Reply::Array(items.clone()),
        Reply::Set(items),
        Reply::Map(pairs.clone()),
        Reply::Pairs(pairs),
    ] {
        assert_eq!(screen(list), [false; 2]);
    }
}

#[test]
fn a_token_cannot_be_given_more_items_than_a_reply_has() {
    let once = Once { token: "t".into(), ttl_ms: 1000 };
    let op = Op::parse(vec!["INCR".into(), "k".into()]).unwrap();
    let request = Command::single(&op, Some(&once), Moment::default()).unwrap();
    let token = request.keys.last().unwrap();
    let release = |reply: &Reply| {
        let header = [&b"\x81\x32\x01"[..], &[0; 8], &reply.encode()].concat();
        let update = Some((Some(header), Vec::<(Vec<u8>, Option<Vec<u8>>)>::new()));
        let change = postcard::to_stdvec(&(token, update)).unwrap();
        let changes = vec![postcard::from_bytes::<Change>(&change).unwrap()];
        let release = Step::Release { id: AttemptId::new(b"a", 1, 1, 1), changes };
        release.on(vec![token.clone()], 0).screen().is_ok()
    };
    let refusal = |reply: &Reply| request.refused_with(reply).unwrap().screen().is_ok();
    let (error, empty) = (Reply::error("ERR too large"), Reply::bulk(""));
    let longest = Reply::Array(vec![empty.clone(); limits::REPLY_BYTES / empty.size()]);
    assert!(refusal(&error) && release(&error) && release(&longest));
    let forged = Reply::Array(vec![Reply::Nil; limits::REPLY_BYTES / 4]);
    assert_eq!([refusal(&forged), release(&forged)], [false; 2]);

    let Reply::Array(one) = Reply::decode(&Reply::Array(vec![empty]).encode()) else { panic!() };
    assert_eq!(one.capacity(), 1);
}

#[test]
fn a_release_cannot_write_far_more_than_it_is_long() {
    let screen = |key_bytes| {
        let key = Key::user(&vec![b'k'; key_bytes]);
        let edits = Vec::from_iter((0..16_000).map(|field| (field.to_string(), Some(""))));
        let change = postcard::to_stdvec(&(&key, Some((Some(&[2u8, 0][..]), edits)))).unwrap();
        let (id, changes) =
            (AttemptId::new(b"a", 1, 1, 1), vec![postcard::from_bytes(&change).unwrap()]);
        Step::Release { id, changes }.on(vec![key], 0).screen()
    };
    assert!(screen(400).is_ok() && screen(4_000).is_err());
}

#[test]
fn locks_cannot_grow_a_cell_of_the_ledger_beyond_what_the_log_carries() {
    let mut shard = Shard::default();
    let replies = Vec::from_iter((0..6u64).map(|attempt| {
        let keys = (0..1_000).map(|key| Key::user(format!("{attempt}{key:04000}").as_bytes()));
        // The bytes of these ids have one sum, which chooses the cell.
        let lock = lock(AttemptId::new(b"a", 1, attempt, 9 - attempt), keys.collect());
        StepReply::decode(&shard.submit(&lock).encode()).unwrap()
    }));
    assert!(matches!(
        replies[..],
        [.., StepReply::Granted(_), StepReply::GaveWay, StepReply::GaveWay]
    ));
    assert!(shard.cells.values().map(Bytes::len).all(|bytes| bytes <= 16 << 20));
}

/// Each key has as long a string in its header as a release can forge, and a lock step of its own.
fn shard_with_long_headers(id: &AttemptId, keys: &[Key]) -> Shard {
    let (mut shard, header) = (Shard::default(), vec![1u8; limits::VALUE_BYTES]);
    for key in keys {
        let changes = vec![change(key, &header)];
        let forge = Step::Release { id: id.clone(), changes }.on(vec![key.clone()], 0);
        let lock = lock(id.clone(), vec![key.clone()]);
        for step in [&lock, &forge, &lock] {
            assert!(step.screen().is_ok() && !shard.submit(step).is_error());
        }
        shard.changes.clear();
    }
    shard
}

fn change(key: &Key, header: &[u8]) -> Change {
    let bytes = postcard::to_stdvec(&(key, Some((Some(Bytes::copy_from_slice(header)), ""))));
    postcard::from_bytes(&bytes.unwrap()).unwrap()
}

#[test]
fn a_release_of_many_long_headers_leaves_some_to_the_next() {
    let id = AttemptId::new(b"a", 1, 1, 1);
    let keys = Vec::from_iter((0..40).map(|name| Key::user(&[name])));
    // This header says that the string stayed behind.
    for changes in [Vec::new(), keys.iter().map(|key| change(key, b"\x02\xff\x09")).collect()] {
        let mut shard = shard_with_long_headers(&id, &keys);
        let release = Step::Release { id: id.clone(), changes }.on(keys.clone(), 0);
        let outcome = shard.executor.execute(&release, Default::default(), 0, &shard.cells);
        let Outcome::Done { effects, .. } = outcome else { panic!("{outcome:?}") };
        let bytes: usize = effects.iter().flat_map(|(_, value)| value).map(Bytes::len).sum();
        assert!(bytes < 32 << 20, "it writes {bytes} bytes");
        shard.apply(effects);

        let scan = shard.submit(&Step::scan_ledger(0, 1)).encode();
        let Some(StepReply::Unfinished(left)) = StepReply::decode(&scan) else { panic!() };
        let rest = Step::Release { id: id.clone(), changes: Vec::new() };
        shard.submit(&rest.on(left[0].keys.clone(), 0));
        (0..40).for_each(|name| {
            assert!(!shard.call(&["TYPE", &char::from(name).to_string()]).is_error())
        });
    }
}

#[test]
fn a_restore_unlocks_more_long_headers_than_one_release_does() {
    let keys = Vec::from_iter((0..40).map(|name| Key::user(&[name])));
    let shard = shard_with_long_headers(&AttemptId::new(b"a", 1, 1, 1), &keys);
    let settle = |cells: &BTreeMap<Cell, Bytes>| {
        let mut survey = Survey::default();
        cells.iter().for_each(|(cell, value)| survey.note(cell, value).unwrap());
        survey.settle().unwrap()
    };
    let plan = settle(&shard.cells);
    assert_eq!((plan.keys, plan.transactions), (40, 1));
    assert_eq!(settle(&plan.settled_cells).transactions, 0);
}

#[test]
fn a_release_cannot_cut_short_the_token_of_anothers_write() {
    let pay = |ttl_ms| {
        let once = Once { token: "order-17".into(), ttl_ms };
        Command::single(&op(&["INCR", "gold"]), Some(&once), Moment::default()).unwrap()
    };
    let (mut shard, mut forgers) = (Shard::default(), Shard::default());
    assert_eq!(shard.submit(&pay(600_000)), Reply::Int(1));
    forgers.submit(&pay(1));

    let (id, token) = (AttemptId::new(b"a", 1, 1, 1), pay(1).keys.pop().unwrap());
    let changes = vec![change(&token, &forgers.cells[&header_cell(&token)])];
    let release = Step::Release { id: id.clone(), changes }.on(vec![token.clone()], 0);
    for step in [lock(id, vec![token]), release] {
        assert!(step.screen().is_ok() && !shard.submit(&step).is_error());
    }
    shard.now_ms = 1_000;
    shard.sweep();
    assert_eq!(shard.submit(&pay(600_000)), Reply::Int(1));
}

/// Known issue S650. An honest release says the same once the date has been set back.
#[test]
#[should_panic(expected = "S650")]
fn a_release_cannot_put_the_time_minutes_ahead() {
    let (mut shard, id, key) = (Shard::default(), AttemptId::new(b"a", 1, 1, 1), Key::user(b"k"));
    let told = postcard::to_stdvec(&(&key, 2u8, shard.now_ms + 300_000, None::<()>)).unwrap();
    let changes = vec![postcard::from_bytes(&told).unwrap()];
    let release = Step::Release { id: id.clone(), changes }.on(vec![key.clone()], 0);
    for step in [lock(id, vec![key]), release] {
        assert!(step.screen().is_ok() && !shard.submit(&step).is_error());
    }
    let Reply::Int(told_s) = shard.eval("return tonumber(redis.call('TIME')[1])") else { panic!() };
    assert!(told_s as u64 <= shard.now_ms / 1000 + 60, "S650: TIME answered {told_s}");
}

/// Known issue S650 again. Here the deciding shard itself is deceived, and records the time.
#[test]
#[should_panic(expected = "S650")]
fn a_decision_cannot_put_the_time_minutes_ahead() {
    let (mut shard, id) = (Shard::default(), AttemptId::new(b"a", 1, 1, 1));
    let script = "return tonumber(redis.call('TIME')[1])";
    let requests =
        vec![Command::parse(&["EVAL", script, "2", "k", "far"], shard.moment()).unwrap()];
    let (far, told_ms) = (Key::user(b"far"), shard.now_ms + 300_000);
    let told = postcard::to_stdvec(&(&far, None::<()>, 0u8, 2u8, told_ms, true)).unwrap();
    let (carried, keys) =
        (vec![postcard::from_bytes(&told).unwrap()], vec![Key::user(b"k"), id.key().clone()]);
    let decide = Step::Decide { id, after: vec![], requests, carried }.on(keys, 0);
    assert!(decide.screen().is_ok() && !shard.submit(&decide).is_error());
    let Reply::Int(told_s) = shard.eval(script) else { panic!() };
    assert!(told_s as u64 <= shard.now_ms / 1000 + 60, "S650: TIME answered {told_s}");
}
