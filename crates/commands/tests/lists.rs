//! What a long list costs, on its own shard and across shards, and what Redis cannot show.

mod common;

use std::collections::BTreeMap;

use common::{Counted, Shard, assert_error, ops};
use onetrip_commands::changes::{Change, StoredKeys};
use onetrip_commands::{Command, Deadlines, Key, Moment, Outcome, Release, Reply, Version, limits};
use rand::prelude::*;

/// Each element is the index that it has at first.
fn fill(shard: &mut Shard, key: &str, elements: usize) {
    for first in (0..elements).step_by(10_000) {
        let words = (first..elements.min(first + 10_000)).map(|n| format!(" {n}"));
        assert!(!shard.run(&format!("RPUSH {key}{}", String::from_iter(words))).is_error());
        shard.changes.clear();
    }
}

fn with_list(elements: usize) -> Shard {
    let mut shard = Shard::default();
    fill(&mut shard, "q", elements);
    shard
}

fn block(lines: &[&str]) -> Command {
    Command::block(&ops(lines), &[], None, Moment::default()).unwrap()
}

fn texts(reply: Reply) -> Vec<String> {
    let Reply::Array(items) = reply else { panic!("{reply:?}") };
    let text = |item| match item {
        Reply::Bulk(bytes) => bytes.escape_ascii().to_string(),
        other => panic!("{other:?}"),
    };
    items.into_iter().map(text).collect()
}

#[test]
fn the_ends_and_any_index_of_a_million_elements_cost_little_and_may_take_the_fast_path() {
    let mut shard = with_list(1_000_000);
    for line in [
        "LPUSH q new",
        "RPUSH q new",
        "LPOP q",
        "RPOP q 2",
        "LINDEX q 500000",
        "LSET q 500000 new",
        "LRANGE q 500000 500004",
        "LMOVE q q RIGHT LEFT",
        "LREM q -1 999997",
        "LINSERT q AFTER 1 new",
        "LTRIM q 1 -1",
        "LTRIM q 0 499999",
        "LTRIM q 500000 500009",
        "LTRIM q 1 0",
        "DEL q",
    ] {
        let cells = Counted(&shard.cells, 0.into());
        let command = Command::single(&ops(&[line])[0], None, Moment::default()).unwrap();
        let outcome = shard.executor.execute_briefly(&command, Version::default(), 0, &cells);
        let Ok(Outcome::Done { reply, effects }) = outcome else { panic!("{line}: {outcome:?}") };
        let size = |(cell, value): &(Vec<u8>, Option<bytes::Bytes>)| {
            cell.len() + value.as_ref().map_or(0, |value| value.len())
        };
        let (read, logged) = (cells.1.get(), effects.iter().map(size).sum::<usize>());
        assert!(!Reply::decode(&reply).is_error(), "{line}");
        assert!(read <= 8 && logged <= 100, "{line}: read {read}, logged {logged}");
    }
}

#[test]
fn what_is_too_large_is_refused_with_the_size_that_fits_and_nothing_changed() {
    let mut shard = with_list(150_000);
    (0..9).for_each(|_| _ = shard.run(&format!("RPUSH big {}", "x".repeat(1_000_000))));
    let before = shard.cells.clone();
    for (line, limit) in [
        ("LRANGE q 0 -1", limits::ELEMENTS_READ),
        ("LPOP q 100001", limits::ELEMENTS_READ),
        ("LREM q 0 7", limits::ELEMENTS_READ),
        ("LPOS q 100000", limits::ELEMENTS_READ),
        ("LINSERT q AFTER 16000 new", limits::ELEMENTS_MOVED),
        ("RENAME q other", limits::REQUEST_FIELDS),
        (&format!("RPUSH q{}", " x".repeat(16_385)), limits::REQUEST_FIELDS),
        (&format!("RPUSH q a {}", "x".repeat(limits::VALUE_BYTES + 1)), limits::VALUE_BYTES),
        ("LRANGE big 0 -1", 8),
    ] {
        assert_error(shard.run(line), &format!("over the limit of {limit};"));
    }
    assert!(shard.cells == before);
    for line in [
        "LRANGE q 0 99999",
        "LPOS q 99999",
        "LPOS q 50000 RANK -1",
        "LINSERT q AFTER 15999 new",
        "LREM q 1 75000",
        "RPOP q 100000",
        "LTRIM q 0 16383",
        "RENAME q other",
        "LRANGE big 0 7",
    ] {
        let reply = shard.run(line);
        assert!(!reply.is_error() && reply != Reply::Nil, "{line}: {reply:?}");
    }
}

#[test]
fn a_removal_fits_the_listed_limit_however_its_elements_are_spread() {
    for every in 2..=16 {
        let mut shard = Shard::default();
        let element = |at: usize| format!(" {:030}", (at + 1) % every);
        shard.run(&format!("RPUSH q{}", String::from_iter((0..14_000).map(element))));
        let removed = shard.run(&format!("LREM q 0 {:030}", 0));
        assert_eq!(removed, Reply::Int((14_000 / every) as i64));
    }
}

#[test]
fn a_script_of_0_1_0_is_replayed_without_the_commands_that_came_later() {
    for (call, why) in [
        ("'rpush',KEYS[1],1", "'rpush' (Onetrip does not support lists) "),
        ("'bzpopmin',KEYS[1],1", "'bzpopmin' (Onetrip does not support blocking commands) "),
        ("'sort',KEYS[1]", "'sort' script"),
        ("'publish','news',1", "'publish' (Onetrip does not support pub/sub) "),
    ] {
        let (mut shard, line) = (Shard::default(), format!("EVAL redis.call({call}) 1 q"));
        let mut command = Command::single(&ops(&[&line])[0], None, Moment::default()).unwrap();
        // That release set no flags. They follow the kind, the time and the seed.
        command.program = [&command.program[..3], &[0], &command.program[4..]].concat().into();
        assert_error(shard.submit(&command), why);
        assert!(shard.cells.is_empty());
    }
}

#[test]
fn an_insertion_may_search_and_move_as_much_as_each_limit_allows() {
    let mut shard = Shard::default();
    for first in (0..116_000).step_by(4_000) {
        shard.run(&format!(
            "RPUSH q{}",
            String::from_iter((first..first + 4_000).map(|n| format!(" {n:030}")))
        ));
    }
    let pivot = format!("{:030}", 99_999);
    let insert = Command::parse(&["LINSERT", "q", "AFTER", &pivot, "new"], shard.moment()).unwrap();
    assert_error(shard.submit(&insert), "over the limit");
    assert_eq!(shard.submit(&insert.under(Release::V0_7)), Reply::Int(116_001));
}

#[test]
fn removing_elements_all_over_a_list_moves_few_others() {
    let (mut shard, mut written) = (with_list(1_000), 0);
    let mut order = Vec::from_iter(0..1_000);
    order.shuffle(&mut SmallRng::seed_from_u64(1));
    for element in order {
        assert_eq!(shard.run(&format!("LREM q 1 {element}")), Reply::Int(1));
        written += shard.written;
    }
    // Closing each hole at once would write 125 cells on average.
    assert!(written < 10_000 && shard.cells.is_empty(), "{written} cells were written");
}

#[test]
fn only_the_elements_that_a_request_needs_travel_between_shards() {
    let mut shard = with_list(100_000);
    fill(&mut shard, "r", 100_000);
    let script = "return{redis.call('LMOVE',KEYS[1],KEYS[2],'LEFT','LEFT'),\
        redis.call('BLPOP',KEYS[2],0),redis.call('LINDEX',KEYS[1],777)}";
    for (lines, most_attempts) in [
        (&["INCR wallet", "LMOVE q r RIGHT LEFT", "RPOPLPUSH r q"][..], 1),
        (&["INCR wallet", "RPUSH q mail", "LTRIM q -50000 -1", "LRANGE q 20000 20019"], 1),
        (&["INCR wallet", "LMPOP 2 none r LEFT COUNT 20", "BRPOP q 0", "LREM r 1 25"], 1),
        (&["LLEN q", "LINDEX r 4242"], 1),
        (&[&format!("EVAL {script} 3 q r wallet")], 2),
    ] {
        let mut alone = Shard { cells: shard.cells.clone(), ..Shard::default() };
        let (reply, attempts, bytes) =
            shard.submit_across(&block(lines), |key| *key != Key::user(b"wallet"));
        assert_eq!(reply, alone.submit(&block(lines)));
        assert!(attempts <= most_attempts && bytes <= 2_000, "{lines:?}: {attempts}, {bytes}");
        for line in ["LRANGE q 0 99999", "LRANGE r 0 99999"] {
            assert!(shard.run(line) == alone.run(line), "{line} after {lines:?}");
        }
    }
}

/// Keeps the elements of `q` by their ids, as docs/feed.md tells a consumer to.
fn follow(copy: &mut BTreeMap<i64, String>, changes: Vec<String>) {
    let id = |word: &str| word.parse::<i64>().unwrap();
    for change in changes {
        match change.split(' ').collect::<Vec<_>>()[..] {
            ["q", "lset", at, value] => _ = copy.insert(id(at), value.into()),
            ["q", "lrem", at] => _ = copy.remove(&id(at)),
            ["q", "ltrim", first, last] => copy.retain(|at, _| (id(first)..=id(last)).contains(at)),
            ["q", "del" | "expired" | "set", ..] => copy.clear(),
            _ => {}
        }
    }
}

fn backup_of(shard: &Shard) -> BTreeMap<i64, String> {
    let (mut reader, mut elements) = (StoredKeys::default(), BTreeMap::new());
    for (cell, value) in &shard.cells {
        reader.read(cell, value, &mut |_, change| {
            if let Change::SetElement { id, value } = change {
                elements.insert(id, value.escape_ascii().to_string());
            }
        });
    }
    elements
}

fn random_line(random: &mut SmallRng) -> String {
    let [few, many] = [40, 3_000].map(|most| random.random_range(1..most));
    let elements = String::from_iter((0..many).map(|n| format!(" {}", n % 997)));
    match random.random_range(0..40) {
        0..4 => format!("LPUSH q{elements}"),
        4..8 => format!("RPUSH q{elements}"),
        8..12 => format!("LTRIM q {many} -1"),
        12..16 => format!("LTRIM q {few} -{many}"),
        16..18 => format!("LTRIM q 0 {few}"),
        18..21 => format!("{} q {many}", ["LPOP", "RPOP"][few % 2]),
        21..30 => format!("LREM q {} {}", few as i64 % 7 - 3, many % 997),
        30..34 => format!("LINSERT q BEFORE {} new{few}", many % 997),
        34..36 => format!("LSET q {many} set{few}"),
        36 => "DEL q".into(),
        // This field's name is that of an element.
        37 => "HSET q \x7f field".into(),
        _ => "RPOPLPUSH q q".into(),
    }
}

/// The sweep takes single steps between the commands, so that they meet it at every stage.
#[test]
fn the_feed_a_backup_and_the_sweep_all_agree_with_the_list() {
    for seed in 0..12 {
        let (mut shard, mut copy) = (Shard::default(), BTreeMap::new());
        let mut random = SmallRng::seed_from_u64(seed);
        for round in 0..300 {
            let lines = (0..random.random_range(1..4)).map(|_| random_line(&mut random));
            let lines = Vec::from_iter(lines);
            let request = block(&Vec::from_iter(lines.iter().map(String::as_str)));
            let reply = match seed % 2 {
                0 => shard.submit(&request),
                _ => shard.submit_across(&request, |_| true).0,
            };
            assert!(!reply.is_error(), "seed {seed}, round {round}: {reply:?}");
            for _ in 0..random.random_range(0..4) {
                let step = shard.executor.sweep(Deadlines::Expiries, 0, b"", 1, &shard.cells);
                shard.apply(step.effects);
            }
            follow(&mut copy, std::mem::take(&mut shard.changes));
            if shard.run("TYPE q") == Reply::Status("hash".into()) {
                assert_eq!(shard.run("HLEN q"), Reply::Int(1), "seed {seed}, round {round}");
                shard.run("DEL q");
            }
            let elements = texts(shard.run("LRANGE q 0 -1"));
            assert!(copy.values().eq(&elements), "seed {seed}, round {round}");
            assert!(backup_of(&shard) == copy, "seed {seed}, round {round}");
            if round % 20 == 19 {
                shard.sweep();
                let cells = shard.cells.keys().filter(|cell| [0x10, 0x28].contains(&cell[0]));
                let header = usize::from(!elements.is_empty());
                assert_eq!(cells.count(), header + elements.len(), "seed {seed}, round {round}");
            }
        }
    }
}

#[test]
fn a_hash_that_follows_a_list_is_swept_from_its_first_field() {
    let mut shard = with_list(1_000);
    shard.run("DEL q");
    shard.run("RPUSH q a");
    shard.sweep();
    shard.run("DEL q");
    shard.run(&format!("HSET q{}", String::from_iter((0..1_000).map(|n| format!(" {n} v")))));
    shard.run("DEL q");
    shard.sweep();
    assert!(shard.cells.is_empty());
}

/// The comparison with Redis leaves these out, since they upset Redis 7.0 or have no one answer.
#[test]
fn sort_refuses_numbers_out_of_range_and_gives_a_set_one_order() {
    let mut shard = Shard::default();
    for number in ["1e400", "1e-400"] {
        shard.run(&format!("RPUSH {number} 1 {number}"));
        assert_error(shard.run(&format!("SORT {number}")), "can't be converted into double");
    }
    shard.run("SADD s c a b 3");
    assert_eq!(texts(shard.run("SORT s BY none DESC LIMIT 1 2")), ["b", "a"]);
    shard.run("RPUSH q a b a");
    assert_eq!(shard.run("LPOS q a RANK -9223372036854775808"), Reply::Nil);
}
