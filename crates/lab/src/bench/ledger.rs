//! What each player's keys must hold, and the check of every reply against that.
//!
//! A player's requests in flight all share one connection, so on each key they take effect in the
//! order of their replies, and each reply has one right value. A write whose outcome is unknown may
//! land at any later time or never: from then on, it widens what is accepted for that player.

use std::collections::HashMap;

use super::player::{ITEM_BYTES, PlayerId, RECORD_BYTES, STARTING_GOLD, Salt, Stamp};
use super::workload::PlayerOp;
use crate::resp::Frame;

/// Why a reply is wrong.
pub(super) type Verdict = Result<(), String>;

#[derive(Clone, Copy, Default)]
struct Account {
    /// None for a preloaded player, until the first reply that shows it.
    gold: Option<i64>,
    /// The version of the last acknowledged write to each. 0 is whatever was there before the run.
    session: u32,
    gear: u32,
    /// How many items were bought, and the sum of their versions.
    items: u32,
    item_versions: u32,
}

/// The possible effects of one player's writes that got no definite answer.
#[derive(Default)]
struct Doubt {
    /// The wallet may hold this much less, or more, than the account says.
    less: i64,
    more: i64,
    /// Sessions and gear of these versions may turn up.
    versions: Vec<u32>,
    /// As may items of these.
    items: Vec<u32>,
    /// Writes whose repeat has been answered, and which `settle` has yet to take out of doubt.
    repeated: Vec<PlayerOp>,
}

pub(super) struct Ledger {
    run: u32,
    accounts: Vec<Account>,
    doubts: HashMap<usize, Doubt>,
}

impl PlayerOp {
    fn gold(self) -> i64 {
        match self {
            PlayerOp::Purchase { price, .. } => -i64::from(price),
            PlayerOp::Credit { amount } => amount.into(),
            _ => 0,
        }
    }
}

impl Ledger {
    /// `fresh` tells for each player whether this run created it.
    pub fn new(run: u32, fresh: impl Iterator<Item = bool>) -> Ledger {
        let accounts =
            fresh.map(|fresh| Account { gold: fresh.then_some(STARTING_GOLD), ..Account::default() });
        Ledger { run, accounts: accounts.collect(), doubts: HashMap::new() }
    }

    /// Whether anything is known that the final state could contradict.
    pub fn knows(&self, player: usize) -> bool {
        let account = &self.accounts[player];
        account.gold.is_some() || account.session > 0 || account.gear > 0
    }

    /// Takes the reply to a request that was sent once.
    pub fn confirm<B: AsRef<[u8]>>(
        &mut self,
        player: usize,
        id: PlayerId,
        op: PlayerOp,
        reply: &Frame<B>,
    ) -> Verdict {
        self.book(player, op);
        match op {
            PlayerOp::Purchase { .. } | PlayerOp::Credit { .. } | PlayerOp::GetWallet => {
                if self.accounts[player].gold.is_none() {
                    self.learn_gold(player, reply.int());
                }
                self.check_gold(player, reply)
            }
            PlayerOp::GetSession => self.check_record(player, id, Salt::Session, reply),
            PlayerOp::GetGear => self.check_record(player, id, Salt::Gear, reply),
            PlayerOp::SetSession { .. } | PlayerOp::SetGear { .. } => check_shape(op, reply),
        }
    }

    /// Notes a write that may take effect at any time from now on, or never.
    pub fn doubt(&mut self, player: usize, op: PlayerOp) {
        let doubt = self.doubts.entry(player).or_default();
        doubt.less += (-op.gold()).max(0);
        doubt.more += op.gold().max(0);
        match op {
            PlayerOp::Purchase { version, .. } => doubt.items.push(version),
            PlayerOp::SetSession { version, .. } | PlayerOp::SetGear { version } => {
                doubt.versions.push(version)
            }
            _ => {}
        }
    }

    /// Takes the reply to a repeat of a doubted write: it has now been applied exactly once.
    pub fn resolve<B: AsRef<[u8]>>(&mut self, player: usize, op: PlayerOp, reply: &Frame<B>) -> Verdict {
        self.doubts.get_mut(&player).expect("a write is doubted before it is repeated").repeated.push(op);
        check_shape(op, reply)
    }

    /// Takes resolved writes out of doubt. Call it only while the player has nothing in flight: a
    /// repeat travels on another connection, so it may be answered ahead of requests that ran before it.
    pub fn settle(&mut self, player: usize) {
        while let Some(doubt) = self.doubts.get_mut(&player)
            && let Some(op) = doubt.repeated.pop()
        {
            doubt.less -= (-op.gold()).max(0);
            doubt.more -= op.gold().max(0);
            if let PlayerOp::Purchase { version, .. } = op {
                doubt.items.retain(|&item| item != version);
            }
            // Sums do not depend on order. Which session or gear came last stays unknown.
            if op.gold() != 0 {
                self.book(player, op);
            }
        }
    }

    /// Checks the final state: the replies to MGET of wallet and session, and HGETALL of the inventory.
    pub fn audit<B: AsRef<[u8]>>(&self, player: usize, id: PlayerId, replies: &[Frame<B>]) -> Verdict {
        let [Frame::Array(strings), Frame::Array(fields)] = replies else {
            return Err("not two arrays".into());
        };
        let [wallet, session] = &strings[..] else {
            return Err("MGET of two keys gave another count".into());
        };
        self.check_gold(player, wallet)?;
        self.check_record(player, id, Salt::Session, session)?;

        let doubted = self.doubts.get(&player).map_or(&[][..], |doubt| &doubt.items);
        let (mut gear, mut items, mut item_versions) = (&Frame::Nil, 0, 0u32);
        for pair in fields.chunks_exact(2) {
            if pair[0].bytes() == Some(b"gear") {
                gear = &pair[1];
                continue;
            }
            let stamp = pair[1].bytes().and_then(|bytes| id.stamp_of::<ITEM_BYTES>(bytes, Salt::Item));
            let stamp = stamp.filter(|stamp| pair[0].bytes() == Some(stamp.item_field().as_bytes()));
            let stamp = stamp.ok_or_else(|| format!("the item {} is damaged", pair[0]))?;
            if stamp.run == self.run && !doubted.contains(&stamp.version) {
                items += 1;
                item_versions = item_versions.wrapping_add(stamp.version);
            }
        }
        let account = &self.accounts[player];
        if (items, item_versions) != (account.items, account.item_versions) {
            return Err(format!(
                "the inventory's {items} items are not the {} that were bought",
                account.items
            ));
        }
        self.check_record(player, id, Salt::Gear, gear)
    }

    fn book(&mut self, player: usize, op: PlayerOp) {
        let account = &mut self.accounts[player];
        account.gold = account.gold.map(|gold| gold + op.gold());
        match op {
            PlayerOp::Purchase { version, .. } => {
                account.items += 1;
                account.item_versions = account.item_versions.wrapping_add(version);
            }
            PlayerOp::SetSession { version, .. } => account.session = version,
            PlayerOp::SetGear { version } => account.gear = version,
            _ => {}
        }
    }

    fn learn_gold(&mut self, player: usize, gold: Option<i64>) {
        self.accounts[player].gold = gold;
        // Each doubted write may or may not be in what we just saw.
        if let Some(doubt) = self.doubts.get_mut(&player) {
            let spread = doubt.less + doubt.more;
            (doubt.less, doubt.more) = (spread, spread);
        }
    }

    fn check_gold<B: AsRef<[u8]>>(&self, player: usize, reply: &Frame<B>) -> Verdict {
        let (less, more) = self.doubts.get(&player).map_or((0, 0), |doubt| (doubt.less, doubt.more));
        let allowed = self.accounts[player].gold.map_or(0..=i64::MAX, |gold| gold - less..=gold + more);
        match reply.int() {
            Some(gold) if allowed.contains(&gold) => Ok(()),
            _ => Err(format!("the wallet holds {reply}, not {allowed:?}")),
        }
    }

    fn check_record<B: AsRef<[u8]>>(
        &self,
        player: usize,
        id: PlayerId,
        salt: Salt,
        reply: &Frame<B>,
    ) -> Verdict {
        let account = &self.accounts[player];
        let expected = if salt == Salt::Session { account.session } else { account.gear };
        let stamp = reply.bytes().and_then(|bytes| id.stamp_of::<RECORD_BYTES>(bytes, salt));
        let Stamp { run, version } =
            stamp.ok_or_else(|| format!("{salt:?} is missing or damaged: {reply}"))?;
        let version = if run == self.run { version } else { 0 };
        let doubted = || self.doubts.get(&player).is_some_and(|doubt| doubt.versions.contains(&version));
        if version == expected || doubted() {
            Ok(())
        } else {
            Err(format!("{salt:?} is of write {version}, not {expected}"))
        }
    }
}

fn check_shape<B: AsRef<[u8]>>(op: PlayerOp, reply: &Frame<B>) -> Verdict {
    let fits = match op {
        PlayerOp::SetSession { .. } => reply.is_ok(),
        PlayerOp::SetGear { .. } => matches!(reply, Frame::Int(0)),
        _ => matches!(reply, Frame::Int(0..)),
    };
    if fits { Ok(()) } else { Err(format!("the reply was {reply}")) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resp::Value;

    const RUN: u32 = 7;
    const ID: PlayerId = PlayerId { space: RUN, region: 0, visitor: false, index: 0 };
    const BUY: PlayerOp = PlayerOp::Purchase { version: 1, price: 10 };

    fn gold(change: i64) -> Value {
        Frame::Int(STARTING_GOLD + change)
    }

    fn record(version: u32, salt: Salt) -> Value {
        Frame::Bulk(ID.value::<RECORD_BYTES>(Stamp { run: RUN, version }, salt).to_vec())
    }

    fn state(change: i64, items: &[u32]) -> [Value; 2] {
        let mut fields = vec![Frame::Bulk(b"gear".to_vec()), record(0, Salt::Gear)];
        for stamp in items.iter().map(|&version| Stamp { run: RUN, version }) {
            fields.push(Frame::Bulk(stamp.item_field().into()));
            fields.push(Frame::Bulk(ID.value::<ITEM_BYTES>(stamp, Salt::Item).to_vec()));
        }
        [Frame::Array(vec![gold(change), record(0, Salt::Session)]), Frame::Array(fields)]
    }

    fn ledger() -> Ledger {
        Ledger::new(RUN, [true].into_iter())
    }

    #[test]
    fn a_lost_or_doubled_purchase_is_caught() {
        let mut ledger = ledger();
        ledger.confirm(0, ID, BUY, &gold(-10)).unwrap();
        ledger.audit(0, ID, &state(-10, &[1])).unwrap();
        for wrong in [state(0, &[]), state(-20, &[1]), state(-10, &[]), state(-10, &[2])] {
            ledger.audit(0, ID, &wrong).unwrap_err();
        }
    }

    #[test]
    fn an_unknown_purchase_may_go_either_way_until_its_repeat_is_answered() {
        let mut ledger = ledger();
        ledger.doubt(0, BUY);
        ledger.audit(0, ID, &state(0, &[])).unwrap();
        ledger.audit(0, ID, &state(-10, &[1])).unwrap();
        ledger.audit(0, ID, &state(-20, &[1])).unwrap_err();
        ledger.resolve(0, BUY, &gold(-10)).unwrap();
        // A read that was in flight all along may still show the wallet from before.
        ledger.confirm(0, ID, PlayerOp::GetWallet, &gold(0)).unwrap();
        ledger.settle(0);
        ledger.confirm(0, ID, PlayerOp::GetWallet, &gold(0)).unwrap_err();
        ledger.audit(0, ID, &state(0, &[])).unwrap_err();
        ledger.audit(0, ID, &state(-10, &[1])).unwrap();
    }

    #[test]
    fn a_stale_or_misplaced_read_is_caught() {
        let mut ledger = ledger();
        let set = PlayerOp::SetSession { version: 1, expires: true };
        ledger.confirm(0, ID, set, &Frame::Simple(b"OK")).unwrap();
        ledger.confirm(0, ID, PlayerOp::GetSession, &record(1, Salt::Session)).unwrap();
        for wrong in [record(0, Salt::Session), record(1, Salt::Gear), Frame::Nil] {
            ledger.confirm(0, ID, PlayerOp::GetSession, &wrong).unwrap_err();
        }
    }
}
