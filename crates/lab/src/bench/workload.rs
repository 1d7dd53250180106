//! What the players do: the operations, how often each is drawn, and the command for each.

use std::sync::LazyLock;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use super::options::{Mix, Values};
use super::player::{ITEM_BYTES, PlayerId, RECORD_BYTES, STARTING_GOLD, Salt, Stamp};
use crate::resp;
use crate::topology::Topology;

/// Checks the wallet, debits it, adds the item, and returns the gold that is left.
pub const PURCHASE: &str = "\
if tonumber(redis.call('GET', KEYS[1]) or 0) < tonumber(ARGV[1]) then return -1 end
redis.call('HSET', KEYS[2], ARGV[2], ARGV[3])
return redis.call('DECRBY', KEYS[1], ARGV[1])";

/// KEYS: the buyer's wallet and inventory, then the seller's. ARGV: as for a purchase. Returns both
/// balances.
pub(super) const TRADE: &str = "\
if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return -1 end
if redis.call('HEXISTS', KEYS[4], 'gear') == 0 then return -2 end
redis.call('HSET', KEYS[2], ARGV[2], ARGV[3])
return {redis.call('DECRBY', KEYS[1], ARGV[1]), redis.call('INCRBY', KEYS[3], ARGV[1])}";

/// Does nothing the second time, so that a repeat which arrives late cannot undo newer writes.
pub(super) const CREATE: &str = "\
if redis.call('SETNX', KEYS[1], ARGV[1]) == 0 then return 0 end
redis.call('SET', KEYS[2], ARGV[2], 'EX', ARGV[4])
return redis.call('HSET', KEYS[3], 'gear', ARGV[3])";

/// Long enough that no session expires during a run, or between a preload and its runs.
const SESSION_TTL_S: &[u8] = b"604800";
pub(super) const GUILDS: usize = 100;
/// The bank of `--hot-rate`, which comes after the others.
pub(super) const HOT_GUILD: usize = GUILDS;

/// Each region's share of the players.
pub(super) fn region_shares(topology: &Topology) -> Vec<f64> {
    const REFERENCE: [(&str, f64); 5] =
        [("us-east", 30.0), ("us-west", 15.0), ("eu", 25.0), ("asia", 22.0), ("sa", 8.0)];
    let weight = |(index, region): (usize, &String)| {
        REFERENCE.iter().find(|(name, _)| name == region).unwrap_or(&REFERENCE[index % 5]).1
    };
    let weights: Vec<f64> = topology.regions.iter().enumerate().map(weight).collect();
    weights.iter().map(|weight| weight / weights.iter().sum::<f64>()).collect()
}

/// Draws one of `count` players. Activity falls as 1/(rank + count/140), which makes the busiest 28
/// times the mean at any scale: four writes a second, with seven players for each write a second.
pub(super) fn draw_rank(count: usize, rng: &mut impl Rng) -> usize {
    const SKEW: f64 = 140.0;
    let position = ((SKEW + 1.0).powf(rng.random()) - 1.0) / SKEW;
    ((position * count as f64) as usize).min(count - 1)
}

pub(super) fn draw_guild(rng: &mut impl Rng) -> usize {
    static ZIPF: LazyLock<WeightedIndex<f64>> = LazyLock::new(|| {
        WeightedIndex::new((1..=GUILDS).map(|rank| 1.0 / rank as f64))
            .expect("weights are positive")
    });
    rng.sample(&*ZIPF)
}

impl Mix {
    /// The share of all writes that go to guild banks.
    pub(super) fn guild_share(self) -> f64 {
        if self == Mix::Reference { 0.01 } else { 0.0 }
    }
}

/// An operation on one player's keys. A write's `version` counts that player's writes in this run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PlayerOp {
    Purchase {
        version: u32,
        price: i32,
    },
    Credit {
        amount: i32,
    },
    SetSession {
        version: u32,
        expires: bool,
    },
    SetGear {
        version: u32,
    },
    /// A second device asks for the session if it is free, which it never is.
    TryLogin,
    GetWallet,
    GetSession,
    GetGear,
    /// The wallet, the session and the saves of a player who has so many keys.
    GetStrings {
        keys: u32,
    },
    GetInventory,
}

impl PlayerOp {
    pub fn draw_write(mix: Mix, version: u32, rng: &mut impl Rng) -> PlayerOp {
        // Out of 99, since the last write in a hundred goes to a guild.
        match (mix, rng.random_range(0..99)) {
            (Mix::Set, _) => PlayerOp::SetSession { version, expires: false },
            (_, 0..35) => PlayerOp::Purchase { version, price: rng.random_range(1..=100) },
            (_, 35..60) => PlayerOp::Credit { amount: rng.random_range(1..=100) },
            (_, 60..80) => PlayerOp::SetSession { version, expires: true },
            _ => PlayerOp::SetGear { version },
        }
    }

    pub fn draw_read(mix: Mix, rng: &mut impl Rng) -> PlayerOp {
        match (mix, rng.random_range(0..3)) {
            (Mix::Set, _) | (_, 0) => PlayerOp::GetSession,
            (_, 1) => PlayerOp::GetWallet,
            _ => PlayerOp::GetGear,
        }
    }

    /// What it adds to the wallet.
    pub fn gold(self) -> i64 {
        match self {
            PlayerOp::Purchase { price, .. } => -i64::from(price),
            PlayerOp::Credit { amount } => amount.into(),
            _ => 0,
        }
    }

    pub fn is_write(self) -> bool {
        use PlayerOp::*;
        !matches!(self, GetWallet | GetSession | GetGear | GetStrings { .. } | GetInventory)
    }
}

/// An operation on a guild bank. `seen` is a balance that was returned before it was sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct GuildOp {
    pub guild: usize,
    pub deposit: bool,
    pub seen: i64,
}

/// Turns operations into commands.
#[derive(Clone)]
pub(super) struct Commands {
    pub run: u32,
    pub values: Values,
    pub purchase_sha: Vec<u8>,
    pub create_sha: Vec<u8>,
    pub trade_sha: Vec<u8>,
}

fn emit(out: &mut Vec<u8>, token: Option<u128>, command: &[&[u8]]) {
    match token {
        Some(token) => {
            resp::encode(out, &[&[&b"ONCE"[..], &token.to_le_bytes()[..]], command].concat())
        }
        None => resp::encode(out, command),
    }
}

impl Commands {
    pub fn create(&self, out: &mut Vec<u8>, token: Option<u128>, id: PlayerId) {
        let stamp = Stamp { run: self.run, version: 0 };
        let [session, gear] = [Salt::Session, Salt::Gear]
            .map(|salt| id.value::<RECORD_BYTES>(stamp, salt, self.values));
        let text = [id.wallet(), id.session(), id.inventory(), STARTING_GOLD.to_string()];
        let [wallet, session_key, inventory, gold] = text.each_ref().map(String::as_bytes);
        let sha = &self.create_sha;
        emit(
            out,
            token,
            &[
                b"EVALSHA",
                sha,
                b"3",
                wallet,
                session_key,
                inventory,
                gold,
                &session,
                &gear,
                SESSION_TTL_S,
            ],
        );
    }

    /// With a `token`, the command goes under ONCE.
    pub fn player(&self, out: &mut Vec<u8>, token: Option<u128>, id: PlayerId, op: PlayerOp) {
        let stamp = |version| Stamp { run: self.run, version };
        let mut number = itoa::Buffer::new();
        let mut emit = |command: &[&[u8]]| emit(out, token, command);
        match op {
            PlayerOp::Purchase { version, price } => emit(&[
                b"EVALSHA",
                &self.purchase_sha,
                b"2",
                id.wallet().as_bytes(),
                id.inventory().as_bytes(),
                number.format(price).as_bytes(),
                stamp(version).item_field().as_bytes(),
                &id.value::<ITEM_BYTES>(stamp(version), Salt::Item, self.values),
            ]),
            PlayerOp::Credit { amount } => {
                emit(&[b"INCRBY", id.wallet().as_bytes(), number.format(amount).as_bytes()])
            }
            PlayerOp::SetSession { version, expires } => {
                let (key, value) = (
                    id.session(),
                    id.value::<RECORD_BYTES>(stamp(version), Salt::Session, self.values),
                );
                emit(
                    &[b"SET", key.as_bytes(), &value, b"EX", SESSION_TTL_S]
                        [..if expires { 5 } else { 3 }],
                );
            }
            PlayerOp::SetGear { version } => {
                let value = id.value::<RECORD_BYTES>(stamp(version), Salt::Gear, self.values);
                emit(&[b"HSET", id.inventory().as_bytes(), b"gear", &value]);
            }
            PlayerOp::TryLogin => emit(&[
                b"SET",
                id.session().as_bytes(),
                b"second device",
                b"NX",
                b"EX",
                SESSION_TTL_S,
            ]),
            PlayerOp::GetWallet => emit(&[b"GET", id.wallet().as_bytes()]),
            PlayerOp::GetSession => emit(&[b"GET", id.session().as_bytes()]),
            PlayerOp::GetGear => emit(&[b"HGET", id.inventory().as_bytes(), b"gear"]),
            PlayerOp::GetStrings { keys } => {
                let saves = id.saves(keys).map(|number| id.save_key(number));
                let words = ["MGET".into(), id.wallet(), id.session()].into_iter().chain(saves);
                resp::encode(out, &Vec::from_iter(words));
            }
            PlayerOp::GetInventory => emit(&[b"HGETALL", id.inventory().as_bytes()]),
        }
    }

    /// A purchase by the first player from the second, or else a read of both wallets.
    pub fn pair(
        &self,
        out: &mut Vec<u8>,
        token: Option<u128>,
        [first, second]: [PlayerId; 2],
        op: PlayerOp,
    ) {
        let PlayerOp::Purchase { version, price } = op else {
            return resp::encode(out, &["MGET", &first.wallet(), &second.wallet()]);
        };
        let stamp = Stamp { run: self.run, version };
        let text = [
            first.wallet(),
            first.inventory(),
            second.wallet(),
            second.inventory(),
            price.to_string(),
            stamp.item_field(),
        ];
        let item = first.value::<ITEM_BYTES>(stamp, Salt::Item, self.values);
        let script: [&[u8]; 3] = [b"EVALSHA", &self.trade_sha, b"4"];
        emit(out, token, &[&script[..], &text.each_ref().map(String::as_bytes), &[&item]].concat());
    }

    pub fn bank(&self, guild: usize) -> String {
        format!("{{g:{:08x}:{guild}}}:bank", self.run)
    }

    /// Every deposit is of one coin, so a bank's replies must be exactly 1, 2, 3...
    pub fn guild(&self, out: &mut Vec<u8>, token: Option<u128>, op: GuildOp) {
        let bank = self.bank(op.guild);
        match op.deposit {
            true => emit(out, token, &[b"INCRBY", bank.as_bytes(), b"1"]),
            false => emit(out, None, &[b"GET", bank.as_bytes()]),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_busiest_players_write_several_times_a_second() {
        let (rate, seconds) = (1000, 1000);
        let mut writes = vec![0; 7 * rate];
        let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
        (0..rate * seconds).for_each(|_| writes[draw_rank(7 * rate, &mut rng)] += 1);
        assert!((3 * seconds..5 * seconds).contains(&writes[0]));
        assert!(writes.iter().all(|&count| count > 0));
    }
}
