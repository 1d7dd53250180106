//! A request's work is counted by what it reads and writes, and a large hash is deleted without
//! being read.

mod common;

use std::cell::Cell;

use bytes::Bytes;
use common::{Shard, assert_error, ops};
use onetrip_commands::transaction::{AttemptId, Commit, Step, StepReply, Wanted};
use onetrip_commands::{
    Cells, Command, Deadlines, Key, Outcome, Postponed, Reply, Version, VisitOrPause, limits,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

struct Counted<'a>(&'a dyn Cells, Cell<usize>);

impl Cells for Counted<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.0.get(cell).inspect(|value| self.1.set(self.1.get() + cell.len() + value.len()))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, until, &mut |cell, value| {
            self.1.set(self.1.get() + cell.len() + value.len());
            visit(cell, value)
        });
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        self.0.scan_names(from, until, &mut |cell| {
            self.1.set(self.1.get() + cell.len());
            visit(cell)
        });
    }
}

/// The bytes that it reads, and the cells that it writes.
fn cost(shard: &mut Shard, command: &Command) -> (usize, usize) {
    let cells = Counted(&shard.cells, Cell::new(0));
    let effects = match shard.executor.execute(command, Version::default(), shard.now_ms, &cells) {
        Outcome::Done { effects, .. } => effects,
        Outcome::Overdue(key) => shard.executor.expire(&key, &cells).unwrap(),
        Outcome::Locked(_) | Outcome::Lapsed | Outcome::Unnamed(_) => panic!(),
    };
    (
        cells.1.get(),
        effects.iter().filter(|(cell, _)| !onetrip_commands::changes::is_note(cell)).count(),
    )
}

fn fill(shard: &mut Shard, key: &str, fields: usize, value: &str) {
    (0..fields).for_each(|field| drop(shard.call(&["HSET", key, &field.to_string(), value])));
}

fn command(line: &str) -> Command {
    Command::single(&ops(&[line])[0], None, Default::default()).unwrap()
}

#[test]
fn a_large_hash_goes_without_being_read() {
    for (fields, value_bytes) in [(20_000, 1), (200, 100_000)] {
        let mut shard = Shard::default();
        fill(&mut shard, "k", fields, &"v".repeat(value_bytes));
        shard.run("PEXPIRE k 10");
        let again_and_again =
            Command::block(&ops(&["DEL k", "HSET k f v"].repeat(100)), &[], None, shard.moment());
        for command in [command("DEL k"), command("SET k v"), again_and_again.unwrap()] {
            let (read_bytes, written) = cost(&mut shard, &command);
            assert!(
                read_bytes < 4_000 && written <= 4,
                "{read_bytes} bytes read, {written} cells written"
            );
        }
        shard.now_ms = 20;
        assert!(cost(&mut shard, &command("HLEN k")) < (4_000, 0));
        assert_eq!(shard.run("HGETALL k"), Reply::Map(vec![]));
        shard.sweep();
        assert!(shard.cells.is_empty());
    }
}

/// One shard is swept now and then, and the other after every command.
#[test]
fn garbage_is_never_seen_and_all_goes_in_the_end() {
    let (mut lazy, mut eager, mut random) =
        (Shard::default(), Shard::default(), SmallRng::seed_from_u64(1));
    for _ in 0..6_000 {
        let (key, field) = (random.random_range(0..3), random.random_range(0..700));
        let many =
            (0..field).fold("HSET # a 1".to_string(), |line, field| line + &format!(" {field} x"));
        let lines = [
            &many,
            "HSET # @ y",
            "HDEL # @",
            "DEL #",
            "SET # v",
            "PEXPIRE # 3",
            "HGETALL #",
            "HLEN #",
            "HGET # @",
        ];
        let line = lines[random.random_range(0..lines.len())]
            .replace('#', &key.to_string())
            .replace('@', &field.to_string());
        assert_eq!(lazy.run(&line), eager.run(&line), "{line:.40}");
        (lazy.now_ms, eager.now_ms) = (lazy.now_ms + 1, lazy.now_ms + 1);
        eager.sweep();
        if random.random_ratio(1, 20) {
            let step = lazy.executor.sweep(Deadlines::Expiries, lazy.now_ms, b"", 3, &lazy.cells);
            lazy.apply(step.effects);
        }
    }
    for mut shard in [lazy, eager] {
        shard.run("DEL 0 1 2");
        shard.now_ms += 10;
        shard.sweep();
        assert!(shard.cells.is_empty());
    }
}

#[test]
fn a_transaction_deletes_a_large_hash_on_another_shard_without_carrying_it() {
    let (mut far, mut deciding) = (Shard::default(), Shard::default());
    let step = |shard: &mut Shard, step: Step, keys| {
        StepReply::decode(&shard.submit(&step.on(keys, 0)).encode()).unwrap()
    };
    for round in 1..3 {
        fill(&mut far, "k", 5_000, &"v".repeat(1_000));
        let (id, keys) = (AttemptId::new(b"tag", round, 1, 1), vec![Key::user(b"k")]);
        let lock = Step::Lock {
            id: id.clone(),
            is_early: false,
            may_offer: false,
            wanted: Wanted::default(),
            spare_busy: false,
            stamp_ms: None,
        };
        let StepReply::Granted(carried) = step(&mut far, lock, keys.clone()) else { panic!() };
        far.sweep();
        let requests = vec![
            Command::block(&ops(&["DEL k", "HSET k 7 new"]), &[], None, far.moment()).unwrap(),
        ];
        let decide = Step::Decide { id: id.clone(), after: vec![], requests, carried };
        let StepReply::Committed(Commit { write_back, missing: None, .. }) =
            step(&mut deciding, decide, vec![id.key().clone()])
        else {
            panic!("it wanted the whole hash")
        };
        step(&mut far, Step::Release { id, changes: write_back }, keys);
        assert_eq!(far.run("HVALS k"), Reply::Array(vec![Reply::bulk("new")]));
    }
    far.sweep();
    assert_eq!(far.cells.len(), 2);
}

#[test]
fn a_pipelines_decision_does_more_work_but_begins_no_script_late() {
    let id = AttemptId::new(b"tag", 1, 1, 1);
    let ran = |id: &AttemptId, script_at: Option<usize>| {
        let zadd = |member| command(&format!("ZADD k {member} {member}"));
        let mut requests = Vec::from_iter((0..2_000).map(zadd));
        script_at.inspect(|&at| requests[at] = command("EVAL return 1 k"));
        let decide = Step::Decide { id: id.clone(), after: vec![], requests, carried: vec![] };
        let decide = decide.on(vec![Key::user(b"k"), id.key().clone()], 0);
        match StepReply::decode(&Shard::default().submit(&decide).encode()).unwrap() {
            StepReply::Committed(commit) => commit.replies.len(),
            other => panic!("{other:?}"),
        }
    };
    let usual = ran(&id, None);
    assert!(ran(&id.for_pipelines(), None) > 2 * usual);
    assert_eq!(ran(&id.for_pipelines(), Some(2 * usual)), 2 * usual);
}

#[test]
fn a_pipelines_decision_goes_on_past_a_life_that_ran_out_on_the_way() {
    let (mut shard, id) = (Shard::default(), AttemptId::new(b"tag", 1, 1, 1).for_pipelines());
    let lines = ["SET k 7 PX 50", "GET k", "INCR k", "PEXPIRE k 500", "INCR k"];
    let requests = Vec::from_iter(lines.map(command));
    let decide = Step::Decide { id: id.clone(), after: vec![], requests, carried: vec![] };
    shard.now_ms = 100;
    let reply = shard.submit(&decide.on(vec![Key::user(b"k"), id.key().clone()], 0));
    let StepReply::Committed(commit) = StepReply::decode(&reply.encode()).unwrap() else {
        panic!("{reply:?}")
    };
    let replies = [Reply::OK, Reply::Nil, Reply::Int(1), Reply::Int(1), Reply::Int(2)];
    assert_eq!(commit.replies, replies.map(|reply| reply.encode()));
    assert_eq!(shard.executor.ended_by_ms(), 51);
    assert!(shard.executor.went_by_date());
}

#[test]
fn a_request_that_reads_much_is_long_however_short_its_reply() {
    let mut shard = Shard::default();
    let large = "v".repeat(limits::VALUE_BYTES);
    fill(&mut shard, "k", 100, &large);
    (0..30).for_each(|key| drop(shard.call(&["SET", &key.to_string(), &large])));
    let all = (0..30).fold("MGET".to_string(), |line, key| line + &format!(" {key}"));
    for line in [&format!("HMGET k{}", " 1".repeat(30)), &all] {
        let cells = Counted(&shard.cells, Cell::new(0));
        let outcome = shard.executor.execute_briefly(&command(line), Version::default(), 0, &cells);
        assert!(matches!(outcome, Err(Postponed::Long)) && cells.1.get() < 10 << 20, "{line}");
        assert!(shard.executor.replay(&command(line), Version::default(), 0, &cells).is_none());
    }
    assert_error(shard.eval("while true do redis.call('HEXISTS', KEYS[1], 1) end"), "work of this");
    assert!(cost(&mut shard, &command("HKEYS k")) < (2_000, 0));
    assert_eq!(shard.run("HLEN k"), Reply::Int(100));
}

/// Otherwise recovery would skip a write that had completed by the fast path.
#[test]
fn whatever_runs_briefly_is_replayed() {
    let mut shard = Shard::default();
    let mut outcomes = [0, 0];
    for keys in (100..6_000).step_by(100) {
        let command =
            command(&(0..keys).fold("MSET".to_string(), |line, key| line + &format!(" {key} v")));
        let is_brief =
            shard.executor.execute_briefly(&command, Version::default(), 0, &shard.cells).is_ok();
        assert!(
            !is_brief
                || shard.executor.replay(&command, Version::default(), 0, &shard.cells).is_some()
        );
        outcomes[usize::from(is_brief)] += 1;
    }
    assert!(outcomes.iter().all(|&count| count > 0));
}

#[test]
fn a_lock_does_not_copy_a_long_id_into_countless_headers() {
    let mut shard = Shard::default();
    let keys: Vec<_> = (0..4_000).map(|key| Key::user(key.to_string().as_bytes())).collect();
    let id = AttemptId::new(&[b't'; 4_000], 1, 1, 1);
    let lock = Step::Lock {
        id,
        is_early: false,
        may_offer: false,
        wanted: Wanted::default(),
        spare_busy: false,
        stamp_ms: None,
    }
    .on(keys, 0);
    assert_eq!(cost(&mut shard, &lock), (0, 0));
    assert_eq!(StepReply::decode(&shard.submit(&lock).encode()), Some(StepReply::TooLarge));
}

#[test]
fn the_fields_that_a_request_writes_are_counted_once_each() {
    let mut shard = Shard::default();
    let mut set = |fields: usize, distinct: usize| {
        let pairs: String = (0..fields).map(|n| format!(" {} v", n % distinct)).collect();
        shard.run(&format!("HSET k{fields}{pairs}"))
    };
    let most = limits::REQUEST_FIELDS;
    assert_error(set(most + 1, most + 1), "the number of fields written");
    assert_eq!(set(most + 100, most), Reply::Int(most as i64));
}

/// Cells among which a scan pauses before each one, as if thousands of deleted ones lay between
/// them.
struct AmongDeleted<'a>(&'a dyn Cells, Cell<usize>);

impl Cells for AmongDeleted<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.0.get(cell)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.scan_resumably(from, until, &mut |cell, value| {
            value.is_none_or(|value| visit(cell, value))
        });
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        self.0.scan(from, until, &mut |cell, value| {
            self.1.set(self.1.get() + 1);
            visit(cell, None) && visit(cell, Some(value))
        });
    }
}

#[test]
fn a_sweep_stops_among_deleted_cells_and_misses_no_key() {
    let mut shard = Shard::default();
    (0..50).for_each(|key| drop(shard.run(&format!("SET {key} v PX 10"))));
    let (mut from, mut more) = (Vec::new(), true);
    while more {
        let cells = AmongDeleted(&shard.cells, Cell::new(0));
        let step = shard.executor.sweep(Deadlines::Expiries, 20, &from, 100, &cells);
        assert!(cells.1.get() <= 2, "one step passed {} runs of deleted cells", cells.1.get());
        (from, more) = (step.resume_from, step.more);
        shard.apply(step.effects);
    }
    assert!(shard.cells.is_empty());
}

#[test]
fn the_sweep_of_a_deleted_set_stops_among_deleted_cells_and_never_goes_back() {
    let mut shard = Shard::default();
    let members = String::from_iter((0..100).map(|member| format!(" {member}")));
    shard.run(&format!("SADD source{members}"));
    let mut steps = 0;
    // The set is replaced again after each of the first steps.
    while steps < 20 || shard.cells.keys().any(|cell| matches!(cell[0], 0x20 | 0x28)) {
        let place = |shard: &Shard| {
            shard.cells.range(vec![0x28]..).next().map(|(_, reached)| reached.clone())
        };
        let (before, cells) = (place(&shard), AmongDeleted(&shard.cells, Cell::new(0)));
        let step = shard.executor.sweep(Deadlines::Expiries, 0, &[], 100, &cells);
        assert!(cells.1.get() <= 6, "one step passed {} runs of deleted cells", cells.1.get());
        shard.apply(step.effects);
        let after = place(&shard);
        shard.run(if steps < 20 { "SUNIONSTORE copy source" } else { "PING" });
        assert!(after.is_none() || before < after && after == place(&shard));
        steps += 1;
    }
    assert_eq!(shard.run("SCARD copy"), Reply::Int(100));
    assert!(shard.cells.len() < 2 * 110, "{} cells are left", shard.cells.len());
}

#[test]
fn a_scripts_last_key_costs_no_more_to_find_than_its_first() {
    let names = Vec::from_iter((0..10_000).map(|name| name.to_string()));
    for position in [1, names.len()] {
        let script = format!(
            "local t = {{}} for i = 1, 7000 do t[i] = KEYS[{position}] end
             for _ = 1, 4 do redis.call('EXISTS', unpack(t)) end"
        );
        let words = ["EVAL", &script, "10000"].into_iter().chain(names.iter().map(|it| &it[..]));
        assert_eq!(Shard::default().call(&Vec::from_iter(words)), Reply::Nil);
    }
}

#[test]
fn a_key_that_a_blocks_script_is_given_many_times_is_saved_once() {
    let fields = String::from_iter((0..1_000).map(|field| format!(" {field} v")));
    let lines = [format!("HSET k{fields}"), format!("EVAL return(1) 1000{}", " k".repeat(1_000))];
    let block =
        Command::block(&common::ops(&[&lines[0], &lines[1]]), &[], None, Default::default());
    let replies = vec![Reply::Int(1_000), Reply::Int(1)];
    assert_eq!(Shard::default().submit(&block.unwrap()), Reply::Array(replies));
}

fn hash_of(shard: &mut Shard, fields: std::ops::Range<usize>, value_bytes: usize) {
    let value = "v".repeat(value_bytes);
    let pairs = String::from_iter(fields.map(|field| format!(" item:{field} {value}")));
    assert!(!shard.run(&format!("HSET far{pairs}")).is_error());
}

#[test]
fn a_script_that_checks_fields_one_by_one_needs_few_attempts_across_shards() {
    let script = "for id = 1, 20 do
                    if not redis.call('HGET', KEYS[1], 'item:' .. id) then return 'sold' end
                  end
                  return 'traded'";
    for (fields, attempts) in [(300, 2), (10_000, 3)] {
        let mut shard = Shard::default();
        hash_of(&mut shard, 0..fields, 40);
        let request = Command::parse(&["EVAL", script, "1", "far"], shard.moment()).unwrap();
        let (reply, needed, _) = shard.submit_across(&request, |_| true);
        assert_eq!((reply, needed), (Reply::bulk("traded"), attempts));
    }
}

/// If the next link is taken to be like the last one, the chain has no end.
#[test]
fn foreseeing_a_chain_of_fields_does_not_make_a_brief_script_long() {
    let follow = "local at = ARGV[1] while at do at = redis.call('HGET', KEYS[1], at) end";
    let mut shard = Shard::default();
    hash_of(&mut shard, 0..1_000, 40);
    shard.run("HSET far first second second third");
    let request =
        Command::parse(&["EVAL_RO", follow, "1", "far", "first"], shard.moment()).unwrap();
    let peek = Step::Peek { wanted: Wanted::guess(&request) }.on(request.keys.to_vec(), 0);
    let Some(StepReply::Seen(seen)) = StepReply::decode(&shard.submit(&peek).encode()) else {
        panic!("the peek was refused")
    };
    let step = Step::Evaluate { requests: vec![request], seen: vec![seen], at: Default::default() };
    let step = step.on(vec![], 0);
    let outcome = shard.executor.execute_briefly(&step, Version::default(), 0, &shard.cells);
    let Ok(Outcome::Done { reply, .. }) = outcome else { panic!("{:?}", outcome.err()) };
    let reply = StepReply::decode(&reply);
    assert!(matches!(reply, Some(StepReply::Evaluated { missing: Some(_), .. })), "{reply:?}");
}

#[test]
fn of_a_hash_too_large_to_travel_only_the_fields_that_are_read_do() {
    let mut shard = Shard::default();
    (0..6).for_each(|part| hash_of(&mut shard, part * 5_000..(part + 1) * 5_000, 200));
    let line = String::from_iter((0..200).map(|field| format!(" item:{field}")));
    let (reply, _, bytes) = shard.submit_across(&command(&format!("HMGET far{line}")), |_| true);
    assert_eq!(reply, Reply::Array(vec![Reply::bulk("v".repeat(200)); 200]));
    assert!(bytes < 100_000);
}

#[test]
fn a_script_lists_long_values_that_differ_only_in_a_serial_number() {
    for padding in [30, 100, 1_000] {
        let (mut shard, padding) = (Shard::default(), "x".repeat(padding));
        for item in 0..2_000 {
            shard.run(&format!("HSET k {item} {padding}{item:04}{padding}"));
        }
        assert_eq!(shard.eval("return #redis.call('HGETALL', KEYS[1])"), Reply::Int(4_000));
    }
}
