//! The players' keys, the scripts that move gold between them, and the sums that must hold.

use anyhow::{Context, Result, bail, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Options, Workload};
use crate::resp::{Client, Frame};

const STARTING_GOLD: i64 = 10_000;
const PIPELINE: usize = 2_000;

/// KEYS: a wallet, the bank. ARGV: the amount, negative to withdraw; the squad. Answers what the
/// bank gained.
const DEPOSIT: &str = "local amount = tonumber(ARGV[1])
if tonumber(redis.call('GET', KEYS[1])) < amount then return 0 end
if tonumber(redis.call('HGET', KEYS[2], 'gold') or 0) < -amount then return 0 end
redis.call('DECRBY', KEYS[1], amount)
redis.call('HINCRBY', KEYS[2], 'gold', amount)
redis.call('HINCRBY', KEYS[2], ARGV[2], amount)
return amount";

/// KEYS: two wallets, two inventories. ARGV: the price, the item. Whoever has it sells it. Answers
/// the price.
const TRADE: &str = "local seller = redis.call('HEXISTS', KEYS[3], ARGV[2]) == 1 and 1 or 2
local buyer = 3 - seller
if tonumber(redis.call('GET', KEYS[buyer])) < tonumber(ARGV[1]) then return 0 end
redis.call('HSET', KEYS[buyer + 2], ARGV[2], redis.call('HGET', KEYS[seller + 2], ARGV[2]))
redis.call('HDEL', KEYS[seller + 2], ARGV[2])
redis.call('DECRBY', KEYS[buyer], ARGV[1])
redis.call('INCRBY', KEYS[seller], ARGV[1])
return tonumber(ARGV[1])";

/// KEYS: the bank, a squad's wallets. ARGV: the squad.
const SNAPSHOT: &str = "local squad = tonumber(redis.call('HGET', KEYS[1], ARGV[1]) or 0)
for i = 2, #KEYS do squad = squad + redis.call('GET', KEYS[i]) end
return {squad, tonumber(redis.call('HGET', KEYS[1], 'gold') or 0)}";

pub struct Economy {
    /// Generators that start together share the bank, and each has players of its own.
    run: u32,
    generator: u32,
    pub(super) workload: Workload,
    pub(super) squads: usize,
    /// Even, since players trade in pairs.
    squad: usize,
}

fn words<const N: usize>(words: [&str; N]) -> Vec<String> {
    words.map(String::from).into()
}

/// Calls `check` with each command's position and reply.
fn pipeline(
    client: &mut Client,
    commands: impl Iterator<Item = Vec<String>>,
    mut check: impl FnMut(usize, Frame<Vec<u8>>) -> Result<()>,
) -> Result<()> {
    for (number, chunk) in commands.collect::<Vec<_>>().chunks(PIPELINE).enumerate() {
        chunk.iter().for_each(|command| client.send(command));
        for (offset, command) in chunk.iter().enumerate() {
            let mut reply = client.receive()?;
            // All of these may be repeated.
            for _ in 0..10 {
                if !reply.is_error("TRYAGAIN") && !reply.is_error("UNKNOWN") {
                    break;
                }
                std::thread::sleep(std::time::Duration::from_millis(200));
                reply = Client::connect(&client.address()?.to_string())?.call(command)?;
            }
            ensure!(!reply.is_error(""), "{} was answered {reply}", command[0]);
            check(number * PIPELINE + offset, reply)?;
        }
    }
    Ok(())
}

impl Economy {
    pub(super) fn new(options: &Options, players: u32) -> Economy {
        let squad = options.squad.next_multiple_of(2) as usize;
        Economy {
            run: options.share.run(),
            generator: options.share.own_seed() as u32,
            workload: options.workload,
            squads: (players as usize).div_ceil(squad),
            squad,
        }
    }

    pub(super) fn players(&self) -> usize {
        self.squads * self.squad
    }

    fn key(&self, player: usize, what: &str) -> String {
        format!("{{m:{:08x}:{player}}}:{what}", self.generator)
    }

    /// The bank's field for the squad's share.
    fn field(&self, squad: usize) -> String {
        format!("{:08x}:{squad}", self.generator)
    }

    fn bank(&self) -> String {
        format!("{{m:{:08x}:guild}}:bank", self.run)
    }

    pub(super) fn create(&self, client: &mut Client) -> Result<()> {
        let mut rng = SmallRng::seed_from_u64(self.generator.into());
        let gold = STARTING_GOLD.to_string();
        let wallets =
            (0..self.players()).map(|player| words(["SET", &self.key(player, "wallet"), &gold]));
        let items =
            (0..self.players()).filter(|_| self.workload == Workload::Trades).map(|player| {
                let item: String = Alphanumeric.sample_string(&mut rng, 200);
                words([
                    "HSET",
                    &self.key(player, "items"),
                    if player % 2 == 0 { "sword" } else { "shield" },
                    &item,
                ])
            });
        pipeline(client, wallets.chain(items), |_, _| Ok(()))
    }

    /// Players take turns, so nobody is in two at once unless there are few. Gives the player who
    /// acts.
    pub(super) fn transaction(&self, turn: usize, rng: &mut impl Rng) -> (usize, Vec<String>) {
        if self.workload == Workload::Deposits {
            let player = turn % self.players();
            // Withdrawals are a little larger, so the bank is often short.
            let amount =
                if rng.random() { rng.random_range(1..=100) } else { -rng.random_range(1..=110) };
            let (wallet, squad) = (self.key(player, "wallet"), self.field(player / self.squad));
            return (
                player,
                words(["EVAL", DEPOSIT, "2", &wallet, &self.bank(), &amount.to_string(), &squad]),
            );
        }
        let first = 2 * turn % self.players();
        let mut command = words(["EVAL", TRADE, "4"]);
        command.extend(
            ["wallet", "items"]
                .iter()
                .flat_map(|what| [first, first + 1].map(|at| self.key(at, what))),
        );
        command.extend([rng.random_range(1..=100).to_string(), "sword".into()]);
        (first, command)
    }

    pub(super) fn snapshot(&self, squad: usize) -> Vec<String> {
        let mut command = words(["EVAL_RO", SNAPSHOT, &(self.squad + 1).to_string(), &self.bank()]);
        command.extend(
            (squad * self.squad..).take(self.squad).map(|player| self.key(player, "wallet")),
        );
        command.push(self.field(squad));
        command
    }

    pub(super) fn check_snapshot(&self, reply: &Frame<&[u8]>) -> Result<()> {
        let expected = STARTING_GOLD * self.squad as i64;
        match reply {
            Frame::Array(sums)
                if matches!(sums[..], [Frame::Int(gold), Frame::Int(0..)]
                    if gold == expected) =>
            {
                Ok(())
            }
            _ => bail!(
                "a snapshot gave {reply} for a squad's gold and the bank's; a squad has {expected}"
            ),
        }
    }

    /// Reads every wallet by itself, so it returns only once each has been unlocked.
    pub fn read_wallets(&self, client: &mut Client) -> Result<Vec<i64>> {
        let mut wallets = Vec::new();
        pipeline(
            client,
            (0..self.players()).map(|player| words(["GET", &self.key(player, "wallet")])),
            |_, reply| {
                wallets.push(
                    reply
                        .int()
                        .filter(|&gold| gold >= 0)
                        .with_context(|| format!("a wallet holds {reply}"))?,
                );
                Ok(())
            },
        )?;
        Ok(wallets)
    }

    /// Checks the final state, and gives our squads' gold in the bank. Unless `whole`, other
    /// generators have some there too.
    pub(super) fn audit(&self, client: &mut Client, whole: bool) -> Result<i64> {
        let wallets = self.read_wallets(client)?;
        let fields = (0..self.squads).map(|squad| self.field(squad)).chain(["gold".into()]);
        let mut shares = Vec::new();
        pipeline(client, fields.map(|field| words(["HGET", &self.bank(), &field])), |_, reply| {
            shares.push(reply.int().unwrap_or(0));
            Ok(())
        })?;
        let bank = shares.pop().expect("the gold was read last");
        let ours = shares.iter().sum();
        ensure!(
            bank >= 0 && (bank == ours || !whole),
            "the bank's {bank} is not the sum of its shares"
        );
        for (squad, (wallets, share)) in wallets.chunks(self.squad).zip(shares).enumerate() {
            let gained = wallets.iter().map(|gold| gold - STARTING_GOLD).sum::<i64>() + share;
            ensure!(gained == 0, "squad {squad} has gained {gained} gold from nowhere");
        }
        let players = (0..self.players()).filter(|_| self.workload == Workload::Trades);
        let mut swords = 0;
        pipeline(
            client,
            players.map(|player| words(["HEXISTS", &self.key(player, "items"), "sword"])),
            |player, reply| {
                swords += reply.int().unwrap_or(0) as usize;
                ensure!(
                    player % 2 == 0 || 2 * swords == player + 1,
                    "player {player}'s pair has not exactly one sword"
                );
                Ok(())
            },
        )?;
        Ok(ours)
    }
}
