//! What Redis cannot judge of streams: automatic ids, limits, and the cost of long ones. Also the
//! options that came after Redis 7.0.

mod common;

use common::{Counted, Shard, assert_error, ops};
use onetrip_commands::{Command, Executor, Moment, Op, Outcome, Release, Reply};

fn add(shard: &mut Shard, entries: usize) {
    let block = Command::block(&ops(&["XADD k * f v"; 1_000]), &[], None, shard.moment()).unwrap();
    (0..entries / 1_000).for_each(|_| assert!(!shard.submit(&block).is_error()));
}

#[test]
fn an_automatic_id_has_the_time_of_its_request_unless_that_is_behind() {
    let mut shard = Shard::default();
    for (sent_ms, date_ms, id, is_dated) in [
        (5_000, 5_100, "5000-0", false),
        (4_950, 5_200, "5000-1", false),
        (5_300, 5_200, "5300-0", false),
        (5_400, 9_000, "7000-0", true),
    ] {
        shard.now_ms = date_ms;
        let add =
            Command::parse(&["XADD", "k", "*", "f", "v"], Moment { now_ms: sent_ms, seed: 0 });
        assert_eq!(shard.submit(&add.unwrap()), Reply::bulk(id));
        assert_eq!(shard.executor.went_by_date(), is_dated, "{id}");
    }
}

/// Known issue O8548.
#[test]
#[should_panic(expected = "over the limit")]
fn idle_entries_are_looked_for_among_any_number_of_pending_ones() {
    let mut shard = Shard::default();
    add(&mut shard, 20_000);
    shard.run("XGROUP CREATE k g 0");
    (0..20).for_each(|_| {
        assert!(!shard.run("XREADGROUP GROUP g c COUNT 1000 STREAMS k >").is_error())
    });
    assert_eq!(shard.run("XPENDING k g IDLE 1000 - + 10"), Reply::Array(Vec::new()));
}

#[test]
fn the_ends_of_a_long_stream_take_few_cells() {
    let mut shard = Shard { now_ms: 1, ..Shard::default() };
    add(&mut shard, 140_000);
    shard.run("XGROUP CREATE k g 0");
    for (line, most_read, most_written) in [
        ("XADD k * f v", 2, 3),
        ("XADD k MAXLEN 140000 * f v", 3, 5),
        ("XRANGE k - + COUNT 1", 3, 0),
        ("XREVRANGE k + - COUNT 1", 3, 0),
        ("XREAD STREAMS k 1-139999", 5, 0),
        ("XREADGROUP GROUP g c COUNT 1 STREAMS k >", 9, 4),
        ("XDEL k 1-1", 3, 2),
        ("XDEL k 1-70000", 8, 6),
        ("XTRIM k MAXLEN 50000", 12, 2),
        ("DEL k", 4, 4),
    ] {
        let command = Command::parse(&Vec::from_iter(line.split(' ')), shard.moment()).unwrap();
        let cells = Counted(&shard.cells, 0.into());
        let outcome = shard.executor.execute(&command, <_>::default(), 1, &cells);
        let (Outcome::Done { effects, .. }, read) = (outcome, cells.1.get()) else { panic!() };
        shard.apply(effects);
        assert!(
            read <= most_read && shard.written <= most_written,
            "{line}: {read}, {}",
            shard.written
        );
    }
    shard.sweep();
    assert_eq!(shard.cells.keys().find(|cell| cell[0] == 0x10), None);
}

#[test]
fn a_group_takes_a_long_stream_in_parts_and_goes_at_once() {
    let mut shard = Shard { now_ms: 1, ..Shard::default() };
    add(&mut shard, 60_000);
    shard.run("XGROUP CREATE k g 0");
    let first = |reply| if let Reply::Array(items) = reply { items[0].clone() } else { reply };
    for (consumer, pending) in [("ana", 5_000), ("bo", 10_000), ("bo", 15_000)] {
        shard.run(&format!("XREADGROUP GROUP g {consumer} STREAMS k >"));
        assert_eq!(first(shard.run("XPENDING k g")), Reply::Int(pending));
    }
    assert!(matches!(shard.run("XREADGROUP GROUP g bo STREAMS k 0"), Reply::Keyed(_)));
    assert_eq!(first(shard.run("XAUTOCLAIM k g ana 0 0 COUNT 99999")), Reply::bulk("1-5000"));
    assert!(matches!(shard.run("XRANGE k - +"), Reply::Array(all) if all.len() == 60_000));
    assert_error(shard.run("XGROUP DELCONSUMER k g bo"), "over the limit of 5000");
    assert_eq!(shard.run("XGROUP DELCONSUMER k g ana"), Reply::Int(5_000));
    let before = shard.cells.len();
    assert_eq!((shard.run("XGROUP DESTROY k g"), shard.written), (Reply::Int(1), 5));
    shard.sweep();
    assert!(shard.cells.len() < before - 10_000);
    assert_error(shard.call(&["XADD", "k", "*", "f", &"v".repeat(1 << 20)]), "entry's size");
    assert_error(shard.call(&["XGROUP", "CREATE", "k", &"g".repeat(1_025), "0"]), "name's size");
}

#[test]
fn later_options_answer_as_in_redis_8() {
    let mut shard = Shard::default();
    let list = |items: &[Reply]| Reply::Array(items.into());
    ["ZADD z 1.5 a 2 b", "HSET h f 1", "SET k old"].into_iter().for_each(|it| _ = shard.run(it));
    let syntax_error = Reply::error("ERR syntax error");
    for (line, reply) in [
        ("ZREVRANK z a WITHSCORE", list(&[Reply::Int(1), Reply::Double("1.5".into())])),
        ("ZRANK z none WITHSCORE", Reply::NilArray),
        ("HSCAN h 0 NOVALUES COUNT 5", list(&[Reply::bulk("0"), list(&[Reply::bulk("f")])])),
        ("ZSCAN z 0 NOVALUES", syntax_error.clone()),
        ("SET k new IFEQ other", Reply::Nil),
        ("SET k new IFEQ other GET", Reply::bulk("old")),
        ("SET none new IFEQ old", Reply::Nil),
        ("SET k new IFEQ old NX", syntax_error),
        ("SET k new EX 9 IFEQ old", Reply::OK),
        ("MGET k none", list(&[Reply::bulk("new"), Reply::Nil])),
    ] {
        let command = Command::parse(&Vec::from_iter(line.split(' ')), shard.moment()).unwrap();
        assert_eq!(shard.submit(&command.under(Release::V0_7)), reply, "{line}");
    }
}

#[test]
fn what_earlier_releases_have_refused_is_replayed_with_their_errors() {
    let mut shard = Shard::default();
    shard.run("HSET h f v");
    let call = |words: &'static str| format!("EVAL redis.call({words}) 1 k");
    let builds = "EVAL for\tn=1,300\tdo\tredis.call('GET','{k}'..n)end 1 k";
    for release in [Release::V0_5, Release::V0_6] {
        for (line, error) in [
            ("SET k 1 IFEQ 1".into(), "syntax error"),
            ("HSCAN h 0 NOVALUES".into(), "syntax error"),
            (call("'SET',KEYS[1],1,'IFEQ',1"), "syntax error"),
            (call("'ZRANK',KEYS[1],1,'WITHSCORE'"), "Wrong number"),
            (call("'XADD',KEYS[1],'*','f',1"), "streams"),
            (builds.into(), "256"),
        ] {
            let words = Vec::from_iter(line.split(' '));
            let command = Command::parse(&words, shard.moment()).unwrap();
            assert_error(shard.submit(&command.under(release)), error);
        }
    }
}

#[test]
fn a_wrong_subcommand_is_refused_before_it_is_queued() {
    let parse = |line: &'static str| Op::parse(line.split(' ').map(Into::into).collect());
    for line in ["XGROUP CREATE log", "XGROUP MAKE log", "XINFO CONSUMERS log"] {
        assert!(parse(line).is_err(), "{line}");
    }
    assert!(parse("XGROUP CREATE log all no-id").is_ok());
}

/// Gives a new stream so many entries with these fields and values, and the group `g`.
fn backlog(shard: &mut Shard, key: &str, entries: usize, fields: &[&str]) {
    let add = [&["XADD", key, "*"], fields].concat();
    (0..entries).for_each(|_| assert!(!shard.call(&add).is_error()));
    shard.run(&format!("XGROUP CREATE {key} g 0"));
}

fn entries_in(reply: Reply) -> usize {
    let Reply::Keyed(streams) = reply else { panic!("{reply:?}") };
    streams.iter().map(|(_, it)| if let Reply::Array(it) = it { it.len() } else { 0 }).sum()
}

#[test]
fn a_backlog_of_wide_entries_is_handed_out_in_parts_that_fit_the_steps() {
    let mut shard = Shard { now_ms: 1, ..Shard::default() };
    backlog(&mut shard, "k", 5_000, &["field", "12345678"].repeat(30));
    let mut delivered = 0;
    while delivered < 5_000 {
        delivered += entries_in(shard.run("XREADGROUP GROUP g ana STREAMS k >"));
    }
    assert_eq!(shard.run("XREADGROUP GROUP g ana STREAMS k >"), Reply::NilArray);
    assert!(entries_in(shard.run("XREADGROUP GROUP g ana STREAMS k 0")) > 1_000);
    let claimed = shard.run("XAUTOCLAIM k g bo 0 0 COUNT 5000");
    assert!(!claimed.is_error(), "{claimed:?}");
}

#[test]
fn backlogs_in_other_shards_are_handed_out_in_parts_that_can_travel() {
    for (entries, value) in [(4_500, "v".repeat(1_000)), (120, "v".repeat(50_000))] {
        let mut shard = Shard { now_ms: 1, ..Shard::default() };
        ["a", "b", "c"].iter().for_each(|key| backlog(&mut shard, key, entries, &["f", &value]));
        let read = |shard: &mut Shard, id| {
            let words = ["XREADGROUP", "GROUP", "g", "ana", "STREAMS", "a", "b", "c", id, id, id];
            let read = Command::parse(&words, shard.moment()).unwrap();
            entries_in(shard.submit_across(&read, |_| true).0)
        };
        let mut delivered = 0;
        while delivered < 3 * entries {
            delivered += read(&mut shard, ">");
        }
        assert_eq!(delivered, 3 * entries);
        assert!(read(&mut shard, "0") >= 3);
    }
}

#[test]
fn the_feed_deletes_no_consumer_of_a_group_that_one_block_makes_anew() {
    let mut shard = Shard { now_ms: 1, ..Shard::default() };
    backlog(&mut shard, "k", 1, &["f", "v"]);
    let read = "XREADGROUP GROUP g ana STREAMS k >";
    shard.run(read);
    shard.changes.clear();
    let reset =
        ops(&["XGROUP DELCONSUMER k g ana", "XGROUP DESTROY k g", "XGROUP CREATE k g 0", read]);
    shard.submit(&Command::block(&reset, &[], None, shard.moment()).unwrap());
    let kinds = shard.changes.iter().filter_map(|change| change.split(' ').nth(1));
    assert_eq!(Vec::from_iter(kinds), ["DestroyGroup", "SetGroup", "SetConsumer", "SetPending"]);
}

#[test]
fn many_streams_with_a_large_entry_each_are_handed_out_in_parts() {
    let mut shard = Shard { now_ms: 1, ..Shard::default() };
    let keys = Vec::from_iter((0..200).map(|n| format!("{{q}}{n}")));
    keys.iter().for_each(|key| backlog(&mut shard, key, 1, &["f", &"v".repeat(50_000)]));
    let read = format!("XREADGROUP GROUP g ana STREAMS {}{}", keys.join(" "), " >".repeat(200));
    assert_eq!([(); 3].map(|()| entries_in(shard.run(&read))), [84, 84, 32]);
}

#[test]
fn an_entry_is_not_idle_for_the_time_that_its_delivery_was_on_its_way() {
    for (line, idle_ms) in [
        ("XREADGROUP GROUP g ana STREAMS k >", 0),
        ("XCLAIM k g ana 0 1-0 FORCE", 0),
        // By the time of sending, which the rest of its block or chain goes by, it is 1,000.
        ("XCLAIM k g ana 0 1-0 FORCE IDLE 1000", 2_700),
    ] {
        let mut shard = Shard { now_ms: 1, ..Shard::default() };
        backlog(&mut shard, "k", 1, &["f", "v"]);
        shard.now_ms = 5_000;
        let sent = Moment { now_ms: 3_300, seed: 0 };
        let late = Command::parse(&Vec::from_iter(line.split(' ')), sent).unwrap();
        let run = |it: &mut Executor| it.execute(&late, Default::default(), 5_000, &shard.cells);
        let Outcome::Done { effects, .. } = shard.executor.with_spans_from(5_000, run) else {
            panic!("it has not run")
        };
        shard.apply(effects);
        let pending = [Reply::bulk("1-0"), Reply::bulk("ana"), Reply::Int(idle_ms)];
        let Reply::Array(found) = shard.run("XPENDING k g - + 9") else { panic!("{line}") };
        assert!(
            matches!(&found[..], [Reply::Array(it)] if it[..3] == pending),
            "{line}: {found:?}"
        );
    }
}
