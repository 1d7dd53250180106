//! What each player's keys must hold, and the check of every reply against that.
//!
//! One thread sends all of a player's requests, so it knows which were answered before another was
//! sent. Those are summed up in an `Account`. Requests that overlap, through different gateways,
//! may take effect in either order, so they stay in the player's `Recent` until the order no longer
//! matters.

mod recent;
#[cfg(test)]
mod tests;

use foldhash::HashMap;

use super::player::{ITEM_BYTES, PLAYED_KEYS, PlayerId, RECORD_BYTES, STARTING_GOLD, Salt, Stamp};
use super::workload::PlayerOp;
use crate::resp::Frame;
use recent::{Entry, Recent};

/// Why a reply is wrong.
pub(super) type Verdict = Result<(), String>;

/// A reading of the ledger's logical clock, which ticks at every send and every reply. The tick at
/// which a request was first sent also identifies it.
pub(super) type Tick = u64;

/// The unsettled trades that one balance certainly includes (true), or certainly lacks.
#[derive(Clone, Debug, Default)]
pub(super) struct Observation(Vec<(u64, bool)>);

impl Observation {
    /// Two balances that were read at once must both include a trade between them, or both lack it.
    pub fn agrees_with(&self, other: &Observation) -> Verdict {
        match self.0.iter().find(|&&(trade, is_included)| other.0.contains(&(trade, !is_included)))
        {
            Some((trade, _)) => Err(format!("trade {trade} shows in one of the two wallets only")),
            None => Ok(()),
        }
    }
}

/// The effect of the writes that precede every request in flight.
#[derive(Clone, Copy, Default)]
struct Account {
    /// None for a preloaded player, until a reply shows it.
    gold: Option<i64>,
    /// The version of the last write to each. 0 is whatever was there before the run.
    session: u32,
    gear: u32,
    /// How many items were bought, and the sum of their versions.
    items: u32,
    item_versions: u32,
}

pub(super) struct Ledger {
    run: u32,
    clock: Tick,
    accounts: Vec<Account>,
    /// Only for players who have requests in flight, or writes whose order or outcome is unknown.
    recent: HashMap<usize, Recent>,
}

impl Ledger {
    /// `fresh` tells for each player whether this run created it.
    pub fn new(run: u32, fresh: impl Iterator<Item = bool>) -> Ledger {
        let accounts = fresh
            .map(|fresh| Account { gold: fresh.then_some(STARTING_GOLD), ..Account::default() });
        Ledger { run, clock: 0, accounts: accounts.collect(), recent: HashMap::default() }
    }

    /// The run has created the player since it began.
    pub fn note_created(&mut self, player: usize) {
        self.accounts[player].gold = Some(STARTING_GOLD);
    }

    /// Whether anything is known that the final state could contradict.
    pub fn knows(&self, player: usize) -> bool {
        let account = &self.accounts[player];
        account.gold.is_some() || account.session > 0 || account.gear > 0
    }

    /// Notes a request's first send. Requests on one `connection` must take effect in order.
    /// If it is one side of a `trade`, the other player's ledger is given the same number.
    pub fn begin(
        &mut self,
        player: usize,
        op: PlayerOp,
        connection: Option<usize>,
        trade: Option<u64>,
    ) -> Tick {
        self.clock += 1;
        self.recent.entry(player).or_default().push(Entry::new(op, self.clock, connection, trade));
        self.clock
    }

    /// Notes that a send failed, so that the request no longer has a place on its connection.
    pub fn detach(&mut self, player: usize, sent: Tick) {
        self.recent.get_mut(&player).expect("the request is in flight").detach(sent);
    }

    /// Notes that a request will never be answered. If it `may_apply`, it can do so at any later
    /// time.
    pub fn give_up(&mut self, player: usize, sent: Tick, may_apply: bool) {
        self.recent.get_mut(&player).expect("the request is in flight").give_up(sent, may_apply);
        self.settle(player);
    }

    /// Checks the reply to a request, or to any repeat of it under ONCE.
    pub fn confirm<B: AsRef<[u8]>>(
        &mut self,
        player: usize,
        id: PlayerId,
        sent: Tick,
        reply: &Frame<B>,
    ) -> Verdict {
        self.clock += 1;
        let recent = self.recent.get_mut(&player).expect("the request is in flight");
        let (account, request) = (&mut self.accounts[player], recent.answer(sent, self.clock));
        let shape = |fits: bool| if fits { Ok(()) } else { Err(format!("the reply was {reply}")) };
        let verdict = match request.op {
            PlayerOp::Purchase { .. } | PlayerOp::Credit { .. } | PlayerOp::GetWallet => {
                recent.observe_gold(account, &request, reply).map(drop)
            }
            PlayerOp::GetSession => {
                version_of(self.run, id, Salt::Session, reply).and_then(|version| {
                    recent.observe_record(account, &request, Salt::Session, version)
                })
            }
            PlayerOp::GetGear => version_of(self.run, id, Salt::Gear, reply)
                .and_then(|version| recent.observe_record(account, &request, Salt::Gear, version)),
            PlayerOp::GetStrings { keys } => {
                observe_strings(self.run, id, keys, (account, recent), &request, reply)
            }
            PlayerOp::GetInventory => open_inventory(self.run, id, reply)
                .and_then(|(gear, _)| recent.observe_record(account, &request, Salt::Gear, gear)),
            PlayerOp::TryLogin => shape(matches!(reply, Frame::Nil)),
            PlayerOp::SetSession { .. } => shape(reply.is_ok()),
            PlayerOp::SetGear { .. } => shape(matches!(reply, Frame::Int(0))),
        };
        self.settle(player);
        verdict
    }

    /// As `confirm`, for one player's balance in the reply to a request on two.
    pub fn confirm_balance<B: AsRef<[u8]>>(
        &mut self,
        player: usize,
        sent: Tick,
        balance: &Frame<B>,
    ) -> Result<Observation, String> {
        self.clock += 1;
        let recent = self.recent.get_mut(&player).expect("the request is in flight");
        let request = recent.answer(sent, self.clock);
        let seen = recent.observe_gold(&mut self.accounts[player], &request, balance);
        self.settle(player);
        seen
    }

    fn settle(&mut self, player: usize) {
        let recent = self.recent.get_mut(&player).expect("a request has just ended");
        recent.settle(&mut self.accounts[player]);
        if recent.is_empty() {
            self.recent.remove(&player);
        }
    }

    /// Checks the final state: the replies to MGET of wallet and session, and HGETALL of the
    /// inventory.
    pub fn audit<B: AsRef<[u8]>>(
        &self,
        player: usize,
        id: PlayerId,
        replies: &[Frame<B>],
    ) -> Verdict {
        let [strings, inventory] = replies else { return Err("not two replies".into()) };
        let (mut account, mut recent) =
            (self.accounts[player], self.recent.get(&player).cloned().unwrap_or_default());
        let read = Entry::new(PlayerOp::GetWallet, self.clock + 1, None, None);
        observe_strings(self.run, id, PLAYED_KEYS, (&mut account, &mut recent), &read, strings)?;
        let (gear, mut bought) = open_inventory(self.run, id, inventory)?;
        bought.retain(|&version| !recent.has_purchase(version));
        let items = bought.len() as u32;
        let item_versions = bought.into_iter().fold(0, u32::wrapping_add);
        if (items, item_versions) != (account.items, account.item_versions) {
            return Err(format!(
                "the inventory's {items} items are not the {} that were bought",
                account.items
            ));
        }
        recent.observe_record(&account, &read, Salt::Gear, gear)
    }
}

/// Checks the reply to [`PlayerOp::GetStrings`].
fn observe_strings<B: AsRef<[u8]>>(
    run: u32,
    id: PlayerId,
    keys: u32,
    (account, recent): (&mut Account, &mut Recent),
    read: &Entry,
    reply: &Frame<B>,
) -> Verdict {
    let values = reply.items().filter(|values| values.len() == 2 + id.saves(keys).len());
    let Some([wallet, session, saves @ ..]) = values else {
        return Err(format!("the strings were {reply}"));
    };
    recent.observe_gold(account, read, wallet)?;
    let version = version_of(run, id, Salt::Session, session)?;
    recent.observe_record(account, read, Salt::Session, version)?;
    for (version, save) in id.saves(keys).zip(saves) {
        let stamp = save.bytes().and_then(|bytes| id.stamp_of::<RECORD_BYTES>(bytes, Salt::Save));
        if stamp != Some(Stamp { run: id.space, version }) {
            return Err(format!("{} is not as it was loaded", id.save_key(version)));
        }
    }
    Ok(())
}

/// The version of an inventory's gear, and those of the items that this run has bought.
fn open_inventory<B: AsRef<[u8]>>(
    run: u32,
    id: PlayerId,
    reply: &Frame<B>,
) -> Result<(u32, Vec<u32>), String> {
    let fields = reply.items().ok_or_else(|| format!("the inventory was {reply}"))?;
    let (mut gear, mut bought) = (&Frame::Nil, Vec::new());
    for pair in fields.chunks_exact(2) {
        if pair[0].bytes() == Some(b"gear") {
            gear = &pair[1];
            continue;
        }
        let stamp = pair[1].bytes().and_then(|bytes| id.stamp_of::<ITEM_BYTES>(bytes, Salt::Item));
        let stamp = stamp.filter(|stamp| pair[0].bytes() == Some(stamp.item_field().as_bytes()));
        let stamp = stamp.ok_or_else(|| format!("the item {} is damaged", pair[0]))?;
        bought.extend((stamp.run == run).then_some(stamp.version));
    }
    Ok((version_of(run, id, Salt::Gear, gear)?, bought))
}

/// Which of this run's writes a session or gear came from. 0 if it is from before them.
fn version_of<B: AsRef<[u8]>>(
    run: u32,
    id: PlayerId,
    salt: Salt,
    reply: &Frame<B>,
) -> Result<u32, String> {
    match reply.bytes().and_then(|bytes| id.stamp_of::<RECORD_BYTES>(bytes, salt)) {
        Some(Stamp { run: written_in, version }) => Ok(if written_in == run { version } else { 0 }),
        None => Err(format!("{salt:?} is missing or damaged: {reply}")),
    }
}
