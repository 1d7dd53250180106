//! One player's requests whose order is not yet settled, and the replies that they allow.

use super::{Account, Observation, Tick, Verdict};
use crate::bench::player::Salt;
use crate::bench::workload::PlayerOp;
use crate::resp::Frame;

/// With more changes to a wallet than this in an unknown order, a reply is held only to their
/// range.
const MOST_ENUMERATED: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub op: PlayerOp,
    sent: Tick,
    /// When it was first known to have taken effect: by its own reply, or by one that showed it.
    done: Option<Tick>,
    /// Its reply is still awaited.
    in_flight: bool,
    /// None once a send has failed.
    connection: Option<u32>,
    /// The session or gear that it wrote, or read. A read that saw a version pins the order just as
    /// a write of that version at the same time would.
    record: Option<(Salt, u32)>,
    trade: Option<u64>,
}

impl Entry {
    pub fn new(op: PlayerOp, sent: Tick, connection: Option<usize>, trade: Option<u64>) -> Entry {
        let record = match op {
            PlayerOp::SetSession { version, .. } => Some((Salt::Session, version)),
            PlayerOp::SetGear { version } => Some((Salt::Gear, version)),
            _ => None,
        };
        let connection = connection.map(|connection| connection as u32);
        Entry { op, sent, done: None, in_flight: true, connection, record, trade }
    }

    /// Whether this must take effect before `other`, if they are on the same key.
    fn precedes(&self, other: &Entry) -> bool {
        let pipelined = self.connection.is_some() && self.connection == other.connection;
        self.done.is_some_and(|done| done < other.sent) || pipelined && self.sent < other.sent
    }

    fn version(&self, salt: Salt) -> Option<u32> {
        self.record.filter(|record| record.0 == salt).map(|record| record.1)
    }
}

/// In the order of their first sends.
#[derive(Clone, Default)]
pub(super) struct Recent(Vec<Entry>);

impl Recent {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, entry: Entry) {
        self.0.push(entry);
    }

    fn position(&self, sent: Tick) -> Option<usize> {
        self.0.binary_search_by_key(&sent, |entry| entry.sent).ok()
    }

    fn entry(&mut self, sent: Tick) -> &mut Entry {
        let position = self.position(sent).expect("a request in flight is never settled");
        &mut self.0[position]
    }

    pub fn detach(&mut self, sent: Tick) {
        self.entry(sent).connection = None;
    }

    pub fn give_up(&mut self, sent: Tick, may_apply: bool) {
        self.entry(sent).in_flight = false;
        self.0.retain(|entry| entry.sent != sent || may_apply && entry.op.is_write());
    }

    /// Marks a request as answered, and returns it as of that moment.
    pub fn answer(&mut self, sent: Tick, now: Tick) -> Entry {
        let entry = self.entry(sent);
        entry.in_flight = false;
        entry.done.get_or_insert(now);
        Entry { done: Some(now), ..*entry }
    }

    pub fn has_purchase(&self, item: u32) -> bool {
        self.0
            .iter()
            .any(|entry| matches!(entry.op, PlayerOp::Purchase { version, .. } if version == item))
    }

    /// Checks a balance: it must include every change that precedes `request`, and the request's
    /// own, and otherwise only changes that overlap it. Those that it must include have now taken
    /// effect.
    pub fn observe_gold<B: AsRef<[u8]>>(
        &mut self,
        account: &mut Account,
        request: &Entry,
        reply: &Frame<B>,
    ) -> Result<Observation, String> {
        let seen = reply.int().filter(|&gold| gold >= 0);
        let seen = seen.ok_or_else(|| format!("the wallet holds {reply}"))?;
        let (mut certain, mut overlapping) = (request.op.gold(), Vec::new());
        let mut trades = Vec::new();
        for other in
            self.0.iter_mut().filter(|other| other.op.gold() != 0 && other.sent != request.sent)
        {
            if other.precedes(request) {
                certain += other.op.gold();
                trades.extend(other.trade.map(|trade| (trade, true)));
            } else if !request.precedes(other) {
                overlapping.push(other);
            }
        }
        let Some(settled) = account.gold else {
            account.gold = overlapping.is_empty().then_some(seen - certain);
            return Ok(Observation(trades));
        };
        let unexplained = seen - settled - certain;
        let changes = || overlapping.iter().map(|entry| entry.op.gold());
        let (is_possible, in_all_and_in_any) = if overlapping.len() > MOST_ENUMERATED {
            let (least, most) =
                (changes().map(|c| c.min(0)).sum(), changes().map(|c| c.max(0)).sum());
            ((least..=most).contains(&unexplained), None)
        } else {
            let sum = |subset: usize| -> i64 {
                changes()
                    .enumerate()
                    .filter(|(bit, _)| subset >> bit & 1 == 1)
                    .map(|(_, gold)| gold)
                    .sum()
            };
            let explanations =
                (0..1 << overlapping.len()).filter(|&subset| sum(subset) == unexplained);
            let common =
                explanations.map(|subset| (subset, subset)).reduce(|a, b| (a.0 & b.0, a.1 | b.1));
            (common.is_some(), common)
        };
        if !is_possible {
            let (expected, changes) = (settled + certain, changes().collect::<Vec<_>>());
            return Err(format!("the wallet holds {seen}, not {expected} plus any of {changes:?}"));
        }
        if let Some((in_all, in_any)) = in_all_and_in_any {
            for (bit, entry) in overlapping.into_iter().enumerate() {
                let (is_included, is_lacking) = (in_all >> bit & 1 == 1, in_any >> bit & 1 == 0);
                entry.done = entry.done.or(request.done.filter(|_| is_included));
                trades.extend(
                    entry
                        .trade
                        .filter(|_| is_included || is_lacking)
                        .map(|trade| (trade, is_included)),
                );
            }
        }
        Ok(Observation(trades))
    }

    /// Checks that `read` could have seen this version: no other had certainly replaced it.
    pub fn observe_record(
        &mut self,
        account: &Account,
        read: &Entry,
        salt: Salt,
        version: u32,
    ) -> Verdict {
        let on_key = || self.0.iter().filter(|entry| entry.version(salt).is_some());
        let earlier = || on_key().filter(|entry| entry.precedes(read));
        let settled = if salt == Salt::Session { account.session } else { account.gear };
        let is_possible = version == settled && earlier().next().is_none()
            || on_key().any(|source| {
                source.version(salt) == Some(version)
                    && !read.precedes(source)
                    && !earlier().any(|later| source.precedes(later))
            });
        if !is_possible {
            let recent: Vec<u32> = on_key().flat_map(|entry| entry.version(salt)).collect();
            return Err(format!(
                "{salt:?} is of write {version}, after write {settled} and then {recent:?}"
            ));
        }
        if let Some(position) = self.position(read.sent) {
            self.0[position].record = Some((salt, version));
        }
        Ok(())
    }

    /// Moves into the account whatever precedes all requests in flight, and so all future ones too.
    pub fn settle(&mut self, account: &mut Account) {
        let horizon =
            self.0.iter().find(|entry| entry.in_flight).map_or(Tick::MAX, |entry| entry.sent);
        let is_past =
            |entry: &Entry| !entry.in_flight && entry.done.is_some_and(|done| done < horizon);
        self.0.retain(|entry| {
            // Sums do not depend on order, so changes to the wallet need not wait for each other.
            if entry.record.is_some() || !is_past(entry) {
                return true;
            }
            account.gold = account.gold.map(|gold| gold + entry.op.gold());
            if let PlayerOp::Purchase { version, .. } = entry.op {
                account.items += 1;
                account.item_versions = account.item_versions.wrapping_add(version);
            }
            false
        });
        for (salt, settled) in
            [(Salt::Session, &mut account.session), (Salt::Gear, &mut account.gear)]
        {
            let on_key = |entry: &Entry| entry.version(salt).is_some();
            let Some(&last) = self.0.iter().rfind(|entry| on_key(entry) && is_past(entry)) else {
                continue;
            };
            self.0.retain(|entry| !(on_key(entry) && is_past(entry) && entry.precedes(&last)));
            // The account's version counts as older than every entry, which is wrong for `last`
            // while a write that overlapped it may yet turn out to have come first.
            if self
                .0
                .iter()
                .all(|entry| !on_key(entry) || entry.sent == last.sent || last.precedes(entry))
            {
                *settled = last.version(salt).expect("it is on this key");
                self.0.retain(|entry| entry.sent != last.sent);
            }
        }
    }
}
