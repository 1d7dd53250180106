//! Commands of every kind, as a program might send that speaks the Rust client's protocol.
//!
//! They are mostly the steps of a transaction, so that they get far, but some steps are left out,
//! come twice, name other keys, borrow another attempt's id, or carry values that no shard gave.
//! Many would be refused at a node's door. The simulator's intruder sends the
//! rest, and a test with real nodes sends them all.

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::restore::Gate;
use onetrip_commands::transaction::{AttemptId, Receipt, Step, Wanted};
use onetrip_commands::{Command, Key, Moment, Once, Op, Reply, Scan, Watch};
use onetrip_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::dice::Dice;

/// The users' keys that it may change. With two shards or more, their tags are not all in one.
pub const NAMES: [&str; 6] = ["{evil}a", "{evil}b", "{bad}a", "{bad}b", "{foe}a", "{foe}b"];

/// `K` stands for any of the [`NAMES`].
const LINES: &[&str] = &[
    "GET K",
    "MGET K K",
    "HGETALL K",
    "SMEMBERS K",
    "SRANDMEMBER K -5",
    "ZRANGE K 0 -1",
    "EVAL_RO return(redis.call('TYPE',KEYS[2])) 2 K K",
    "SET K 1",
    "SET K 1 PX 30",
    "MSET K 1 K 2",
    "SETRANGE K 2000 x",
    "BITOP NOT K K",
    "HSET K f v",
    "HDEL K f",
    "SADD K x y",
    "SREM K x",
    "SPOP K 2",
    "ZADD K 1 x 2 y",
    "ZPOPMIN K",
    "SUNIONSTORE K K K",
    "RENAME K K",
    "PEXPIRE K 30",
    "DEL K K",
    "EVAL return(redis.call('APPEND',KEYS[2],1)) 2 K K",
];

/// Any value whose encoding is that of `parts`. It reaches the fields that are private.
pub fn forge<T: DeserializeOwned>(parts: &impl Serialize) -> T {
    codec::decode(&codec::encode(parts)).expect("the parts are those of the type")
}

/// A few commands of `client`'s, each with the name of its kind. Each one's keys are sorted and in
/// one shard.
pub fn commands(
    dice: &mut Dice,
    client: u64,
    now_ms: u64,
    shards: u16,
) -> Vec<(&'static str, Command)> {
    let forger = &mut Forger { dice, client, now_ms, shards };
    let mut commands = match forger.dice.below(3) {
        0 => vec![forger.plain(), forger.plain(), forger.plain()],
        _ => forger.transaction(),
    };
    commands.retain(|_| !forger.dice.chance(0.1));
    for _ in 0..forger.dice.pick(&[0, 0, 1, 2]).min(commands.len()) {
        let copy = commands[forger.dice.below(commands.len())].clone();
        commands.insert(forger.dice.below(commands.len() + 1), copy);
    }
    commands.iter_mut().for_each(|(_, command)| forger.tamper_with(command));
    commands
}

/// A name, and a value unless the field is deleted.
type Field = (&'static [u8], Option<Vec<u8>>);

struct Forger<'a> {
    dice: &'a mut Dice,
    client: u64,
    now_ms: u64,
    shards: u16,
}

impl Forger<'_> {
    fn moment(&mut self) -> Moment {
        let now_ms = self.dice.weighted(&[(self.now_ms, 20), (0, 1), (i64::MAX as u64, 1)]);
        Moment { now_ms, seed: self.dice.bits() }
    }

    fn op(&mut self) -> Op {
        let words = self.dice.pick(LINES).split(' ');
        let words = words.map(|word| if word == "K" { self.dice.pick(&NAMES) } else { word });
        Op::parse(words.map(Bytes::from).collect()).expect("the line is well formed")
    }

    fn once(&mut self) -> Once {
        let ttl_ms = self.dice.pick(&[0, 50, 600_000, u64::MAX]);
        Once { token: self.dice.below(12).to_string().into(), ttl_ms }
    }

    fn request(&mut self) -> Command {
        let (once, moment) = (self.dice.chance(0.3).then(|| self.once()), self.moment());
        let watch = Watch { key: self.dice.pick(&NAMES).into(), mark: "mark".into() };
        let watches = Vec::from_iter(self.dice.chance(0.1).then_some(watch));
        let request = match self.dice.chance(0.7) {
            true => Command::single(&self.op(), once.as_ref(), moment),
            false => Command::block(&[self.op(), self.op()], &watches, once.as_ref(), moment),
        };
        let mut request = request.expect("it is within the limits");
        if once.is_some() && self.dice.chance(0.2) {
            request.set_stamp(0);
        }
        request
    }

    fn under_token(&mut self) -> Command {
        Command::single(&self.op(), Some(&self.once()), self.moment()).expect("it is short")
    }

    /// Ids recur, so that one attempt's steps meet what another has left.
    fn id(&mut self) -> AttemptId {
        let born_ms = self.dice.weighted(&[(self.now_ms / 500 * 500, 20), (0, 1), (u64::MAX, 1)]);
        let tag = Key::user(self.dice.pick(&NAMES).as_bytes());
        let id = AttemptId::new(tag.tag(), born_ms, self.client, self.dice.between(0..=5));
        if self.dice.chance(0.03) { forge(&self.key()) } else { id }
    }

    fn key(&mut self) -> Key {
        let shard = self.dice.below(self.shards.into()) as u16;
        match self.dice.below(12) {
            0 | 1 => self.under_token().keys.pop().expect("it has a token"),
            2 => self.id().key().clone(),
            3 => Receipt::key_for(shard, self.shards, self.dice.between(1..=4)),
            4 => Command::store_script(b"return 1").expect("it is short").keys.remove(0),
            5 => Command::system_get("evil").keys.remove(0),
            6 => Key::user(&vec![b'e'; self.dice.pick(&[4_097, 65_537])]),
            7 => forge(&self.bytes(&[1, 2, 4, 4, 9, 0xff])),
            _ => Key::user(self.dice.pick(&NAMES).as_bytes()),
        }
    }

    fn bytes(&mut self, alphabet: &[u8]) -> Vec<u8> {
        (0..self.dice.below(10)).map(|_| self.dice.pick(alphabet)).collect()
    }

    /// A header, and the fields that go with it.
    fn value(&mut self) -> (Option<Vec<u8>>, Vec<Field>) {
        const HEADERS: &[&[u8]] = &[
            b"\x01text",
            b"\x05\x01long past its time",
            b"\x05\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01beyond any time",
            b"\x81\x32\x01a token's fingerprint and reply",
            b"\x85\x01\x32\x01a token that is past its time",
            b"\x89\x01m\x32\x01a token that is watched",
            b"\xff\x01\x81\x32\x01a token with garbage",
            b"\x02\x00",
            b"\x03\xff\xff\xff\xff\x0f\x00",
            b"\x02\xff\x09",
            b"\x02\xff\xff\xff\xff\xff\x0f",
            b"\x02\xfe\x02\x02",
            b"\x02\xfe\x00\x00",
            b"\x02\xfd\x03\x03",
            b"\xff\x07\x02\xfd\xff\xff\xff\xff\x0f\x00",
        ];
        const FIELDS: &[&[u8]] = &[b"", b"f", b"mx", b"my", b"a\0", b"b\0", b"s\0", b"t\0"];
        let header = match self.dice.below(10) {
            0 => None,
            1 => Some(self.bytes(&[0, 1, 2, 3, 4, 0x11, 0x81, 0xfe, 0xff])),
            _ => Some(self.dice.pick(HEADERS).to_vec()),
        };
        let fields = (0..self.dice.pick(&[0, 0, 1, 6])).map(|_| {
            // The first is a tree's branch whose children are the root, and the second its counts.
            let junk = self.bytes(&[0, 0, 1, 1, 8, b'x', 0xff]);
            let value = self.dice.pick(&[&b"\x01\0\0\0\0\x01\0"[..], b"\x02\x01", &junk]).to_vec();
            (self.dice.pick(FIELDS), self.dice.chance(0.9).then_some(value))
        });
        (header, fields.collect())
    }

    fn plain(&mut self) -> (&'static str, Command) {
        let (shard, moment) = (self.dice.below(self.shards.into()) as u16, self.moment());
        let (name, script) = (self.dice.pick(&NAMES).as_bytes(), b"return 1");
        let gate = Gate::new(shard, self.shards);
        let scan = Scan { from: self.bytes(&[0, 3, 0x10, 0xff]).into(), ..Scan::default() };
        let (kind, command) = match self.dice.below(16) {
            0 => ("watch", Command::watch(name, moment).ok()),
            1 => ("store", Command::store_script(script).ok()),
            2 => ("keep", Command::keep_script(script, moment.now_ms).ok()),
            3 => ("fetch", Some(Command::fetch_script(b"e0"))),
            4 => ("refused", self.under_token().refused_with(&Reply::error("ERR forged"))),
            5 => ("scan", Some(scan.command())),
            6 => ("flush progress", Some(Flush::progress_command())),
            7 => ("flush", Some(Flush::command(shard, self.shards))),
            8 => ("swap", Some(Command::system_swap("evil", None, b"junk"))),
            9 => ("restore", Some(gate.inspect(b""))),
            _ => ("request", Some(self.request())),
        };
        (kind, command.expect("it is within the limits"))
    }

    fn transaction(&mut self) -> Vec<(&'static str, Command)> {
        let (id, now_ms, shards) = (self.id(), self.moment().now_ms, self.shards);
        let requests =
            Vec::from_iter((0..self.dice.pick(&[0, 1, 1, 1, 2])).map(|_| self.request()));
        let wanted = requests.first().map(Wanted::guess).unwrap_or_default();
        let mut after = Vec::from_iter(self.dice.chance(0.1).then(|| self.id()));
        after.retain(|earlier| earlier.key().shard(shards) == id.key().shard(shards));
        let records = Vec::from_iter(after.iter().chain([&id]).map(|id| id.key().clone()));
        let mut keys = Vec::from_iter(requests.iter().flat_map(|request| request.keys.clone()));
        keys.extend(self.dice.chance(0.2).then(|| self.key()));
        keys.sort();
        keys.dedup();
        let home = id.key().shard(shards);
        let (own, far): (Vec<_>, Vec<_>) =
            keys.iter().cloned().partition(|key| key.shard(shards) == home);

        let carried = Vec::from_iter(far.iter().map(|key| {
            let (header, fields) = self.value();
            forge(&(key, header, fields, self.dice.chance(0.7)))
        }));
        let change = |key| forge(&(key, self.dice.chance(0.5).then(|| self.value())));
        let changes = Vec::from_iter(keys.iter().map(change));
        let (is_early, may_offer) = (self.dice.chance(0.6), self.dice.chance(0.6));
        let spare_busy = self.dice.chance(0.2);
        let stamp_ms = self.dice.pick(&[None, None, Some(0), Some(u64::MAX)]);
        let lock = Step::Lock {
            id: id.clone(),
            is_early,
            may_offer,
            wanted: wanted.clone(),
            spare_busy,
            stamp_ms,
        };
        let release = Step::Release { id: id.clone(), changes };
        let locked = if self.dice.chance(0.8) { &far } else { &keys };
        let in_each_shard = |kind, step: &Step| {
            let part =
                |shard| locked.iter().filter(|key| key.shard(shards) == shard).cloned().collect();
            let steps = (0..shards).map(|shard| (kind, step.on(part(shard), now_ms)));
            Vec::from_iter(steps.filter(|(_, command)| !command.keys.is_empty()))
        };

        let all = [own, records.clone()].concat();
        let receipt: Receipt = forge(&(Receipt::key_for(home, shards, 2), 1u64));
        let (kind, step, keys) = match self.dice.below(24) {
            0 => ("resolve", Step::Resolve, records.clone()),
            1 => ("scan ledger", Step::ScanLedger, records.clone()),
            2 => ("verify", Step::Verify(receipt.clone()), vec![receipt.key().clone()]),
            3 => ("peek", Step::Peek { wanted }, all),
            4 => ("unassisted", Step::Unassisted, all),
            5 => {
                ("evaluate", Step::Evaluate { requests, seen: vec![], at: Default::default() }, all)
            }
            6 => ("stage", Step::Stage { id, receipts: vec![receipt], requests, carried }, all),
            7..=12 => {
                let busiest = far.first().map_or(home, |key| key.shard(shards));
                return vec![(
                    "read",
                    Step::Read { requests, wanted, busiest }.on(records, now_ms),
                )];
            }
            _ if is_early => {
                ("decide early", Step::DecideEarly { id, after, requests }, records.clone())
            }
            _ => ("decide", Step::Decide { id, after, requests, carried }, all),
        };
        let mut steps = in_each_shard("lock", &lock);
        steps.push((kind, step.on(keys, now_ms)));
        if !is_early || self.dice.chance(0.3) {
            steps.extend(in_each_shard("release", &release));
            steps.push(("forget", Step::Forget.on(records, now_ms)));
        }
        steps
    }

    fn tamper_with(&mut self, command: &mut Command) {
        match self.dice.below(30) {
            0 | 1 => command.keys = vec![self.key()],
            2 => command.keys.push(self.key()),
            3 => command.keys.truncate(1),
            4 | 5 => command.read_only ^= true,
            6 | 7 => {
                let (mut program, any) = (command.program.to_vec(), self.dice.bits() as u8);
                let at = self.dice.below(program.len());
                program[at] = self.dice.pick(&[any, any % 16]);
                command.program = program.into();
            }
            _ => {}
        }
        let shard = command.keys.first().map(|key| key.shard(self.shards));
        command.keys.retain(|key| Some(key.shard(self.shards)) == shard);
        command.keys.sort();
        command.keys.dedup();
    }
}
