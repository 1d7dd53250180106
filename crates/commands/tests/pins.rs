//! Pins commands as witnesses store them, with their replies and the cells that they write.

mod common;

use std::collections::BTreeMap;

use bytes::Bytes;
use common::{Shard, op, ops};
use onetrip_commands::changes::Pending;
use onetrip_commands::flush::Flush;
use onetrip_commands::restore::{Gate, GateState, Inspection};
use onetrip_commands::token::{self, TokenId};
use onetrip_commands::transaction::{Step, StepReply};
use onetrip_commands::{
    COMMANDS, Command, Key, Once, Release, Reply, Scan, ScanPage, Watch, custody, slot_of_tag, turn,
};
use onetrip_pins::{BACKUP, DATA, Pins, WIRE};

/// A longer list of effects is pinned by its hash.
const LONGEST_PINNED_BYTES: usize = 600;

type Story = fn(&mut Shard);

/// Each story begins on an empty shard. A new type of value needs one.
const STORIES: &[(&str, Story)] = &[
    ("strings", |shard| run(shard, &["SET a{tag}z value", "INCRBY n 300", "MGET n m", "DEL n"])),
    ("long-strings", |shard| run(shard, &["SETRANGE k 70000 x", "APPEND k y", "STRLEN k"])),
    ("expiry", |shard| run(shard, &["SET k v PX 5000", "PEXPIRE k 9000", "PERSIST k"])),
    ("errors", |shard| run(shard, &["SET k v", "INCR k", "HGET k f", "GET absent"])),
    ("hashes", |shard| {
        run(shard, &["HSET k f v g w", "HDEL k f"]);
        grow_and_delete(shard, "'HSET', KEYS[1], i, i");
    }),
    ("sets", |shard| {
        run(shard, &["SADD k a b c", "SREM k a", "SPOP k", "RENAME k j", "SMEMBERS j"]);
        grow_and_delete(shard, "'SADD', KEYS[1], i");
    }),
    ("sorted-sets", |shard| {
        run(shard, &["ZADD k 1.5 a -2 b", "ZINCRBY k 1 a", "ZRANGE k 0 -1 WITHSCORES", "ZREM k b"]);
        grow_and_delete(shard, "'ZADD', KEYS[1], i % 7, i");
    }),
    ("lists", |shard| {
        run(shard, &["RPUSH k a b c", "LPUSH k z", "LSET k 1 y", "LINSERT k AFTER y x"]);
        run(shard, &["LREM k 1 b", "LPOP k", "LTRIM k 1 -1", "LRANGE k 0 -1"]);
        grow_and_delete(shard, "'RPUSH', KEYS[1], i");
    }),
    ("streams", |shard| {
        run(shard, &["XADD k * f v", "XADD k * f w", "XADD k * f x", "XGROUP CREATE k g 0"]);
        run(shard, &["XREADGROUP GROUP g c STREAMS k >", "XAUTOCLAIM k g d 0 0 COUNT 1"]);
        run(shard, &["XACK k g 1700000000000-1", "XDEL k 1700000000000-1", "XTRIM k MAXLEN 1"]);
        run(shard, &["XINFO STREAM k FULL", "XGROUP DESTROY k g"]);
        shard.submit(
            &Command::block(&ops(&["XADD k * f v"; 2100]), &[], None, shard.moment()).unwrap(),
        );
        run(shard, &["XTRIM k MAXLEN 5", "DEL k"]);
    }),
    ("scripts", |shard| {
        shard.submit(&Command::store_script(b"return 1").unwrap());
        shard.submit(&Command::keep_script(b"return 2", shard.now_ms).unwrap());
        shard.eval("redis.call('SET', KEYS[1], math.random(1000000)) return {1, 'a', false}");
        shard.eval("return redis.call('SET', KEYS[1], redis.call('TIME')[1])");
    }),
    ("tokens", |shard| {
        let once = |token: &'static str| Some(Once::with_life(token.into(), 600_000));
        let moment = shard.moment();
        let single = Command::single(&op(&["INCR", "k"]), once("one").as_ref(), moment).unwrap();
        let block = Command::block(&ops(&["INCR k", "GET k"]), &[], once("two").as_ref(), moment);
        let refused = Command::single(&op(&["DECR", "k"]), once("three").as_ref(), moment).unwrap();
        let refused = refused.refused_with(&Reply::error("ERR refused")).unwrap();
        for command in [&single, &single, &block.unwrap(), &refused] {
            shard.submit(command);
        }
    }),
    ("loans", |shard| {
        run(shard, &["RPUSH k a", "PEXPIRE k 5000"]);
        let undo = shard.borrow("BLPOP k 0", "token");
        shard.submit(&undo[0]);
    }),
    ("deposits", |shard| {
        shard.lends_as_0_7 = true;
        run(shard, &["RPUSH k a"]);
        let undo = shard.borrow("BLPOP k 0", "token");
        let other = Command::parse(&["INCR", "k"], shard.moment()).unwrap().under(Release::V0_7);
        let receipt =
            custody::receipt(&undo[0].clone().under(Release::V0_7), 1, (2, 3), &Reply::OK);
        for command in [&other, &undo[0], &custody::deposit(&undo), &receipt] {
            shard.submit(command);
        }
    }),
    ("lines", |shard| {
        let (pop, once) = (op(&["BLPOP", "k", "0"]), Once::with_life("token".into(), 1000));
        let attempt = Command::single(&pop, Some(&once), shard.moment()).unwrap();
        let wait = turn::Wait::new(attempt, shard.now_ms);
        shard.submit(&wait.first_try());
        run(shard, &["RPUSH k a"]);
        shard.submit(&turn::pass_over(&Key::user(b"k"), &[wait.id()], shard.now_ms));
    }),
    ("watches", |shard| {
        let Reply::Bulk(mark) = shard.submit(&Command::watch(b"k", shard.moment()).unwrap()) else {
            panic!("WATCH answers a mark")
        };
        let watches = [Watch { key: "k".into(), mark }];
        let block = Command::block(&ops(&["INCR k"]), &watches, None, shard.moment()).unwrap();
        shard.submit(&block);
        shard.submit(&block);
    }),
    ("transactions", |shard| {
        run(shard, &["HSET far f 1", "SET near 1"]);
        let block =
            Command::block(&ops(&["HINCRBY far f 1", "INCR near"]), &[], None, shard.moment());
        shard.submit_across(&block.unwrap(), |key| *key == Key::user(b"far"));
    }),
    ("system", |shard| {
        shard.submit(&Command::system_swap("name", None, b"value"));
        shard.submit(&Command::system_get("name"));
        let reserved = GateState::Reserved { attempt: 300 };
        shard.submit(&Gate::new(0, 1).change(GateState::Unused, reserved));
    }),
    ("versioned", |shard| {
        let once = Once::with_life("token".into(), 600_000);
        let ops = ops(&["INCR k", "EVAL return(7) 0"]);
        let single = Command::single(&ops[0], None, shard.moment()).unwrap();
        let block = Command::block(&ops, &[], Some(&once), shard.moment()).unwrap();
        for command in [single, block] {
            shard.submit(&command.under(onetrip_commands::Release::V0_6));
        }
    }),
    ("flushes", |shard| {
        run(shard, &["SET k v"]);
        shard.submit(&Flush::command(0, 1));
    }),
];

fn run(shard: &mut Shard, lines: &[&str]) {
    lines.iter().for_each(|line| _ = shard.run(line));
}

/// A large value is laid out differently, and its deletion leaves cells for the sweep.
fn grow_and_delete(shard: &mut Shard, call: &str) {
    assert_eq!(shard.eval(&format!("for i = 1, 1500 do redis.call({call}) end")), Reply::Nil);
    run(shard, &["DEL k"]);
    assert!(!shard.eval(&format!("local i = 1 redis.call({call})")).is_error());
}

fn new_shard() -> Shard {
    Shard { now_ms: 1_700_000_000_000, log: Some(Vec::new()), ..Shard::default() }
}

/// Each command of each story, by label.
fn logged() -> Vec<(String, (Command, Bytes, onetrip_commands::Effects))> {
    let mut logged = Vec::new();
    for (name, story) in STORIES {
        let mut shard = new_shard();
        story(&mut shard);
        logged.extend((0..).map(|number| format!("{name}/{number:02}")).zip(shard.log.unwrap()));
    }
    logged
}

#[test]
fn pins_cells() {
    let mut pins = Pins::new("cells", &[BACKUP, DATA, WIRE]);
    for (label, (_, _, effects)) in logged().into_iter().filter(|(_, run)| !run.2.is_empty()) {
        let bytes = postcard::to_stdvec(&effects).unwrap();
        match bytes.len() {
            ..=LONGEST_PINNED_BYTES => pins.bytes("effects", &label, bytes),
            _ => pins.bytes("effects", &label, xxhash_rust::xxh3::xxh3_128(&bytes).to_le_bytes()),
        }
    }
    // The releases' own folders and backups show that their cells are still read.
    pins.released("effects");

    let key =
        Command::single(&op(&["INCR", "k"]), Some(&Once::with_life("t".into(), 1)), <_>::default());
    let mut pack = token::pack_cell(258);
    token::push_record(&mut pack, TokenId::of(key.unwrap().keys.last().unwrap()), b"header");
    pins.constant("token-pack", pack);
    pins.constant("slot", slot_of_tag(b"player").to_be_bytes());
    pins.stored::<GateState>("GateState");
    pins.check();
}

#[test]
fn pins_commands() {
    let mut pins = Pins::new("commands", &[DATA, WIRE]);
    for (number, spec) in COMMANDS.iter().enumerate() {
        pins.line(format!("variant Verb {number} {}", spec.name));
    }
    pins.stored::<Step>("Step");
    pins.stored::<StepReply>("StepReply");
    for (label, (command, reply, _)) in logged() {
        pins.bytes("command", &label, postcard::to_stdvec(&command).unwrap());
        pins.bytes("reply", &label, reply);
    }

    // A write that a release acknowledged may be replayed by this program, to the same reply.
    let mut shards = BTreeMap::new();
    for (sent, reply) in pins.released("command").into_iter().zip(pins.released("reply")) {
        let story = sent.label.split('/').next().unwrap().to_owned();
        let shard = shards.entry((sent.release.clone(), story)).or_insert_with(new_shard);
        let replayed = shard.submit(&postcard::from_bytes(&sent.bytes).unwrap());
        assert_eq!(replayed, Reply::decode(&reply.bytes.into()), "{} {}", sent.release, sent.label);
    }
    pins.check();
}

#[test]
fn pins_reads() {
    let mut pins = Pins::new("reads", &[WIRE]);
    pins.sent::<Scan>("Scan");
    pins.sent::<ScanPage>("ScanPage");
    pins.sent::<onetrip_commands::count::Count>("Count");
    pins.sent::<Pending>("Pending");
    pins.sent::<Inspection>("Inspection");
    pins.check();
}
