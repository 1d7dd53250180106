//! Floats, ranges, bits, copies and walks over hashes, compared with a real redis-server 7.0.
//!
//! `against_redis.rs` gives every command random words, which mostly finds mistakes in the errors.
//! These commands have most of their cases among well-formed calls, so here the calls come from
//! templates.

mod common;

use std::collections::HashSet;

use common::Shard;
use common::redis::Redis;
use onetrip_commands::Reply;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const FLOATS: &str = "0 -0 1 0.1 0.2 -0.3 10.50 5.0e3 +.5 7. 1E-17 5e-18 15e-18 -1e-30 \
    3.14159265358979323846 1e17 9223372036854775807 -18446744073709551616.5 1e300 -1e300 1.1e4932 \
    -1.1e4932 1e4933 1e-4940 1e-4960 0e99999 1e-99999999999999999999 0x1f 0X.8p1 0x1p-70 inf \
    -Infinity nan . 1e 1e+ e1 1.2.3 --1 0x 1x _1 1_";

fn word(template: &str, random: &mut SmallRng) -> String {
    let draw: usize = random.random_range(0..1 << 30);
    let pick = |words: &str| {
        words.split(' ').nth(draw % words.split(' ').count()).unwrap().replace('_', " ")
    };
    match template {
        "K" => pick("a b c"),
        "F" => pick("f g h"),
        "B" => pick("0 1 0 1 0 1 2 x"),
        "D" => pick("0 1 2 5 -1 -6"),
        "UNIT" => pick("BIT byte BIT BYTE BITS"),
        "OP" => pick("AND or XOR AND NOT NAND"),
        "MODE" => pick("WRAP sat FAIL SAT FAIL NONE"),
        "TYPE" => pick("u1 i1 u4 i5 u8 i8 u13 i32 u63 i63 i64 i64 u64 I8 U8 x8 i0"),
        "N" => pick(
            "0 1 -1 7 15 -16 127 -128 255 256 9223372036854775807 -9223372036854775808 \
             4611686018427387904 x",
        ),
        "X" if random.random() => pick(FLOATS),
        "X" => {
            format!(
                "{}.{}e{}",
                random.random::<i32>(),
                random.random::<u64>(),
                random.random_range(-30..20)
            )
        }
        "O" if random.random_ratio(1, 12) => word("FAR", random),
        "O" => random.random_range(0..200).to_string(),
        "FAR" => pick("-1 9000 4294967296 #-1 #0 #3 #9 x"),
        "I" if random.random_ratio(1, 12) => word("N", random),
        "I" => (random.random_range(-250..250) >> random.random_range(0..7)).to_string(),
        "V" => (0..random.random_range(0..200) >> random.random_range(0..6))
            .map(|_| word("C", random))
            .collect(),
        "C" => pick("a a b c \0 \x7f"),
        _ => template.into(),
    }
}

/// Runs the templates in a random order. After each, some key is read back.
fn compare(templates: &[&str]) {
    let (mut redis, mut shard, mut random) =
        (Redis::start(), Shard::default(), SmallRng::seed_from_u64(5));
    shard.now_ms = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for _ in 0..12_000 {
        let template = templates.choose(&mut random).unwrap();
        let words: Vec<_> =
            template.split(' ').map(|template| word(template, &mut random)).collect();
        let call: Vec<_> = words.iter().map(String::as_str).collect();
        assert_eq!(shard.call(&call), redis.call(&call), "{call:?}");
        let key = if random.random_ratio(3, 4) { words[1].clone() } else { word("K", &mut random) };
        for look in [
            &["GET", &key][..],
            &["HMGET", &key, "f", "g", "h"],
            &["HLEN", &key],
            &["SMISMEMBER", &key, "f", "g", "h"],
            &["ZMSCORE", &key, "f", "g", "h"],
            &["PEXPIRETIME", &key],
        ] {
            assert_eq!(shard.call(look), redis.call(look), "{look:?} after {call:?}");
        }
    }
}

const EXPIRE: &str = "PEXPIREAT K 9000000000000";

/// Redis's own digits depend on its processor. Ours are those of x86-64 everywhere.
#[cfg(target_arch = "x86_64")]
#[test]
fn float_increments_agree() {
    compare(&[
        "INCRBYFLOAT K X",
        "INCRBYFLOAT K X",
        "HINCRBYFLOAT K F X",
        "SET a X",
        "HSET b F X",
        "DEL K",
        EXPIRE,
    ]);
}

#[test]
fn ranges_agree() {
    compare(&[
        "GETRANGE K I I",
        "SUBSTR K I I",
        "SETRANGE K O V",
        "SET K V",
        "HSET c F V",
        "DEL K",
        EXPIRE,
    ]);
}

#[test]
fn bits_agree() {
    compare(&[
        "SETBIT K O B",
        "GETBIT K O",
        "BITCOUNT K",
        "BITCOUNT K I",
        "BITCOUNT K I I",
        "BITCOUNT K I I UNIT",
        "BITPOS K B",
        "BITPOS K B I",
        "BITPOS K B I I",
        "BITPOS K B I I UNIT",
        "BITPOS K B I I UNIT 1",
        "BITOP OP K K",
        "BITOP OP K K K K",
        "BITOP NOT K K",
        "SET K V",
        "HSET c F V",
        "DEL K",
        EXPIRE,
    ]);
}

#[test]
fn bit_fields_agree() {
    compare(&[
        "BITFIELD K",
        "BITFIELD K GET TYPE O",
        "BITFIELD K SET TYPE O N GET TYPE O",
        "BITFIELD K INCRBY TYPE 0 N",
        "BITFIELD K OVERFLOW MODE INCRBY TYPE 0 N",
        "BITFIELD K OVERFLOW MODE SET TYPE 0 N INCRBY TYPE O N",
        "BITFIELD K GET TYPE",
        "BITFIELD_RO K GET TYPE O GET TYPE O",
        "BITFIELD_RO K OVERFLOW MODE SET TYPE O N",
        "SET K V",
        "HSET c F V",
        "DEL K",
        EXPIRE,
    ]);
}

#[test]
fn common_subsequences_agree() {
    compare(&[
        "LCS K K",
        "LCS K K LEN",
        "LCS K K IDX",
        "LCS K K IDX MINMATCHLEN I WITHMATCHLEN",
        "LCS K K IDX LEN",
        "LCS K K MINMATCHLEN",
        "SET K V",
        "SET K V",
        "APPEND K V",
        "HSET c F V",
        "DEL K",
    ]);
}

#[test]
fn renames_and_copies_agree() {
    compare(&[
        "RENAME K K",
        "RENAMENX K K",
        "COPY K K",
        "COPY K K REPLACE",
        "COPY K K DB 0 REPLACE",
        "COPY K K DB",
        "COPY K K DB N",
        "TOUCH K K",
        "SET K V",
        "SETRANGE K 2000 V",
        "HSET K F V F V",
        "HSET K F V",
        "HDEL K F",
        "SADD K F V",
        "ZADD K 1.5 F",
        "DEL K",
        EXPIRE,
    ]);
}

#[test]
fn a_string_grows_only_to_our_limit() {
    let mut shard = Shard::default();
    assert_eq!(shard.run("SETBIT k 8388607 1"), Reply::Int(0));
    for line in
        ["SETBIT k 8388608 1", "SETRANGE k 1048576 x", "BITFIELD k SET u8 #1048576 1", "LCS k k"]
    {
        common::assert_error(shard.run(line), "over the limit");
    }
    assert_eq!(shard.run("BITPOS k 1"), Reply::Int(8388607));
}

/// The items of a reply of any depth, in order.
fn flatten(reply: Reply) -> Vec<Reply> {
    match reply {
        Reply::Array(items) => items.into_iter().flat_map(flatten).collect(),
        Reply::Pairs(pairs) | Reply::Map(pairs) => {
            pairs.into_iter().flat_map(<[_; 2]>::from).collect()
        }
        other => vec![other],
    }
}

/// Redis promises no order of fields, and draws others than we do. So a reply must have the same
/// error or length as Redis's, and must otherwise be made of the hash's own fields, with their
/// values.
#[test]
fn scans_and_draws_of_small_hashes_agree() {
    let (mut redis, mut shard, mut random) =
        (Redis::start(), Shard::default(), SmallRng::seed_from_u64(5));
    let templates = "HSET K F F F F|HDEL K F|SET c V|HRANDFIELD K|HRANDFIELD K D|\
        HRANDFIELD K D withvalues|HRANDFIELD K D F|HRANDFIELD K x|\
        HRANDFIELD K -9223372036854775808|HRANDFIELD K 4611686018427387904 WITHVALUES|HSCAN K 0|\
        HSCAN K x|HSCAN K 0 MATCH [fg] COUNT N|HSCAN K 0 COUNT|HSCAN K 0 TYPE hash";
    let templates: Vec<_> = templates.split('|').collect();
    for _ in 0..6_000 {
        let words: Vec<_> = templates
            .choose(&mut random)
            .unwrap()
            .split(' ')
            .map(|it| word(it, &mut random))
            .collect();
        let call: Vec<_> = words.iter().map(String::as_str).collect();
        let (ours, theirs) = (flatten(shard.call(&call)), flatten(redis.call(&call)));
        assert_eq!(ours.len(), theirs.len(), "{call:?}");
        if matches!(theirs[..], [Reply::Error(_) | Reply::Nil | Reply::Int(_) | Reply::Status(_)]) {
            assert_eq!(ours, theirs, "{call:?}");
            continue;
        }
        let (is_scan, hash) = (call[0] == "HSCAN", flatten(redis.call(&["HGETALL", call[1]])));
        let items: Vec<_> =
            ours[is_scan.into()..].chunks(if is_scan || call.len() == 4 { 2 } else { 1 }).collect();
        assert!(
            items.iter().all(|item| hash.chunks(2).any(|pair| pair.starts_with(item))),
            "{call:?}: {ours:?}"
        );
        let may_repeat = call.get(2).is_some_and(|count| count.starts_with('-'));
        assert!(
            may_repeat || items.iter().collect::<HashSet<_>>().len() == items.len(),
            "{call:?}: {ours:?}"
        );
        assert!(
            !is_scan || ours[0] == theirs[0] && ours.iter().all(|item| theirs.contains(item)),
            "{call:?}"
        );
    }
}

#[test]
fn a_scan_meets_each_lasting_field_once_while_others_come_and_go() {
    let mut shard = Shard::default();
    let large = "v".repeat(1 << 20);
    for (fields, value) in [(3_000, "v"), (20, &large)] {
        shard.run("DEL k");
        (0..fields).for_each(|n| _ = shard.run(&format!("HSET k lasting{n} {value} passing{n} v")));
        let (mut cursor, mut seen, mut pages) = ("0".to_owned(), Vec::new(), 0);
        while pages == 0 || cursor != "0" {
            let page = flatten(shard.run(&format!("HSCAN k {cursor} MATCH lasting*")));
            let Reply::Bulk(next) = &page[0] else { panic!("{page:?}") };
            cursor = String::from_utf8(next.to_vec()).unwrap();
            seen.extend(page[1..].iter().step_by(2).cloned());
            pages += 1;
            (50 * pages..50 * pages + 50)
                .for_each(|n| _ = shard.run(&format!("HDEL k passing{n}")));
            shard.run(&format!("HSET k new{pages} v"));
        }
        assert!((2..=40).contains(&pages), "{pages} pages");
        assert_eq!((seen.len(), seen.iter().collect::<HashSet<_>>().len()), (fields, fields));
    }
}

#[test]
fn every_field_can_be_drawn() {
    let mut shard = Shard::default();
    (0..300).for_each(|n| _ = shard.run(&format!("HSET k {n} v")));
    assert_eq!(flatten(shard.run("HRANDFIELD k -9000")).iter().collect::<HashSet<_>>().len(), 300);
}
