//! The harshest load on transactions: in a healthy cluster, every request contends.
//!
//! Clients in different regions trade among three wallets and one item, in four shards, as fast as
//! they are answered. One call in five is a pipeline of two trades, and one in three is sent again
//! under its ONCE token, through another gateway, if it has no answer after 1.5 s.

use bytes::Bytes;
use onetrip_commands::{Command, Executor, Key, Moment, Once, Op, Reply};

use crate::dice::Dice;
use crate::setup::Setup;
use crate::world::{Notice, World};

const SHARDS: u16 = 8;
const BEGIN_US: u64 = 4_000_000;
const END_US: u64 = 34_000_000;
const REPEAT_AFTER_US: u64 = 1_500_000;
const TRADE: &str = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end return 1";

struct Send {
    client: usize,
    at_us: u64,
    is_answered: bool,
}

struct Run<'a> {
    world: World<'a>,
    dice: Dice,
    /// Three wallets and the item.
    keys: Vec<String>,
    /// By ticket.
    sends: Vec<Send>,
    /// Each with when it is due, and the ticket of the first send.
    repeats: Vec<(u64, usize, Command)>,
}

/// How long each send took to be answered, in microseconds. It panics if one fails.
pub fn run(seed: u64, clients: usize, executor: &mut Executor) -> Vec<u64> {
    let setup = Setup { shards: SHARDS, ..Setup::calm(5) };
    let mut dice = Dice::new(seed);
    let mut keys: Vec<String> = Vec::new();
    while keys.len() < 4 {
        let (name, shard) = (format!("key{}", dice.below(1_000)), |name: &str| {
            Key::user(name.as_bytes()).shard(SHARDS)
        });
        keys.extend(keys.iter().all(|known| shard(known) != shard(&name)).then_some(name));
    }
    let world = World::new(&setup, dice.fork(), executor, false);
    let mut run = Run { world, dice, keys, sends: Vec::new(), repeats: Vec::new() };
    run.world.run_until(BEGIN_US);
    let first_client = run.dice.below(5);
    (first_client..first_client + clients).for_each(|client| run.call(client));

    let mut times_us = Vec::new();
    while times_us.len() < run.sends.len() {
        run.world.run_until(run.repeats.first().map_or(u64::MAX, |repeat| repeat.0));
        let now_us = run.world.env.now_us;
        for notice in std::mem::take(&mut run.world.env.notices) {
            let Notice::Answered(ticket, result) = notice else { continue };
            assert_eq!(
                result.map(|done| Reply::decode(&done.reply)),
                Ok(Reply::Int(1)),
                "seed {seed}"
            );
            run.sends[ticket].is_answered = true;
            let Send { client, at_us, .. } = run.sends[ticket];
            times_us.push(now_us - at_us);
            if now_us < END_US
                && run.sends.iter().all(|send| send.client != client || send.is_answered)
            {
                run.call(client);
            }
        }
        for (_, first, command) in
            run.repeats.extract_if(.., |repeat| repeat.0 <= now_us).collect::<Vec<_>>()
        {
            if let Send { client, is_answered: false, .. } = run.sends[first] {
                let gateway = run.dice.below(5);
                run.send(client, gateway, run.sends.len() as u64 + 100, command);
            }
        }
    }
    times_us
}

impl Run<'_> {
    fn call(&mut self, client: usize) {
        let is_impatient = self.dice.chance(1.0 / 3.0);
        for _ in 0..self.dice.weighted(&[(1, 4), (2, 1)]) {
            let buyer = self.dice.below(3);
            let seller = (buyer + 1 + self.dice.below(2)) % 3;
            let item = self.dice.chance(0.5).then_some(3);
            let keys: Vec<_> =
                [buyer, seller].into_iter().chain(item).map(|key| &*self.keys[key]).collect();
            let count = keys.len().to_string();
            let words = ["EVAL", TRADE, &count].into_iter().chain(keys);
            let op = Op::parse(words.map(|word| Bytes::copy_from_slice(word.as_bytes())).collect());
            let once = Once { token: self.sends.len().to_string().into(), ttl_ms: 600_000 };
            let moment = Moment { now_ms: self.world.gateway_clock_ms(client % 5), seed: 0 };
            let command =
                op.and_then(|op| Command::single(&op, Some(&once), moment)).expect("it is valid");
            if is_impatient {
                self.repeats.push((
                    self.world.env.now_us + REPEAT_AFTER_US,
                    self.sends.len(),
                    command.clone(),
                ));
            }
            self.send(client, client % 5, client as u64, command);
        }
    }

    fn send(&mut self, client: usize, gateway: usize, stream: u64, command: Command) {
        self.world.submit(gateway, stream, command, self.sends.len());
        self.sends.push(Send { client, at_us: self.world.env.now_us, is_answered: false });
    }
}
