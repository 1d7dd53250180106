//! The steps of a read that takes no lock. It is for the leaders to see that all the peeks show one
//! instant.

use serde::{Deserialize, Serialize};

use super::decide::Record;
use super::rehearsal::Rehearser;
use super::stand_in::StandIn;
use super::{
    AttemptId, Carried, Change, Receipt, Run, StepReply, Stop, Wanted, is_record, require,
};
use crate::date::Date;
use crate::functions::{self, Callables};
use crate::keyspace::{Header, Slot};
use crate::lua::Interpreter;
use crate::meter::Meter;
use crate::{Command, Effects, Key, limits};

/// One shard's keys, as a peek found them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    values: Vec<Carried>,
    /// The keys that are locked, each with its holder.
    locks: Vec<(Key, AttemptId)>,
    /// What the records among the keys say has been committed.
    commits: Vec<(AttemptId, Change)>,
    /// The locks on which the staged ones among those depend.
    receipts: Vec<Receipt>,
    /// What the records of receipts among the keys say.
    receipts_up_to: Vec<(Key, u64)>,
    /// The date by which none of the values had expired.
    date_ms: u64,
}

/// Names the instant that a read has seen, by the peek that was taken then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastPeek {
    pub shard: u16,
    /// Tells the shard's leaders apart.
    pub leader: (u64, u64),
    pub number: u64,
}

impl LastPeek {
    /// False if they cannot be compared, since only one leader's peeks are numbered in order.
    pub fn is_after(&self, other: &LastPeek) -> bool {
        (self.shard, self.leader) == (other.shard, other.leader) && self.number > other.number
    }
}

impl Seen {
    /// The records that say what the locked keys' values are.
    pub fn records_needed(&self) -> impl Iterator<Item = &Key> {
        let holders = self.locks.iter().map(|(_, holder)| holder);
        holders
            .filter(|holder| !holder.only_reads())
            .map(AttemptId::key)
            .chain(self.receipts.iter().map(Receipt::key))
    }

    /// Whether some staged decision was seen, but not that all its locks are in their logs. Either
    /// one was lost, or its shard was looked at too early, so nothing can be said of the keys that
    /// it holds.
    pub fn is_in_doubt<'a>(all: impl Iterator<Item = &'a Seen> + Clone) -> bool {
        let records = || all.clone().flat_map(|shard| &shard.receipts_up_to);
        let is_logged =
            |receipt: &Receipt| records().any(|(key, index)| receipt.is_within(key, *index));
        all.clone().flat_map(|shard| &shard.receipts).any(|receipt| !is_logged(receipt))
    }

    /// The values, if that attempt has locked them all.
    pub fn into_values_held_by(self, id: &AttemptId) -> Option<Vec<Carried>> {
        let held = self.locks.iter().filter(|(_, holder)| holder == id).count();
        (held == self.values.len()).then_some(self.values)
    }

    /// What counts against [`limits::TRANSACTION_BYTES`].
    pub fn size(&self) -> usize {
        let commits =
            self.commits.iter().map(|(id, change)| id.key().as_bytes().len() + change.size());
        self.values.iter().map(Carried::size).chain(commits).sum()
    }
}

impl Run<'_> {
    pub(super) fn peek(&self, wanted: &Wanted, lua: &mut Interpreter) -> Result<StepReply, Stop> {
        let (mut seen, mut bytes, meter) = (Seen::default(), 0, Meter::default());
        seen.date_ms = self.date.now_ms;
        if self.keys.iter().any(functions::is_key) {
            lua.functions.load(self.cells);
        }
        let callables = lua.functions.current.clone();
        let mut rehearser = Rehearser::new(wanted, self.cells, lua);
        for key in self.keys {
            if is_record(key) {
                let (slot, record) = self.record(key)?;
                bytes += slot.header.value.string_bytes();
                let id = AttemptId(key.clone());
                let (receipts, write_back) = match record {
                    Some(Record::Committed { write_back, .. }) => (Vec::new(), write_back),
                    Some(Record::Staged { receipts, write_back }) => (receipts, write_back),
                    Some(Record::ReceiptsUpTo(index)) => {
                        seen.receipts_up_to.push((key.clone(), index));
                        Default::default()
                    }
                    Some(Record::Aborted) | None => Default::default(),
                };
                seen.receipts.extend(receipts);
                seen.commits.extend(write_back.into_iter().map(|change| (id.clone(), change)));
            } else if functions::is_key(key) {
                let value = Carried::of_function(key, callables.shown_for(key));
                bytes += value.size();
                seen.values.push(value);
            } else {
                let slot = Slot::load(key, self.cells);
                if slot.header.is_overdue(self.date.now_ms) {
                    return Err(Stop::Overdue(key.clone()));
                }
                let value = meter
                    .charge_store(slot.load_steps())
                    .and_then(|()| Carried::read(&slot, wanted, &mut rehearser, bytes, &meter));
                let Ok(value) = value else { return Ok(StepReply::TooLarge) };
                bytes += value.size();
                seen.values.push(value.with_times(&slot, wanted, self.date));
                seen.locks.extend(slot.header.holder.map(|holder| (key.clone(), holder)));
            }
            if bytes > limits::TRANSACTION_BYTES {
                return Ok(StepReply::TooLarge);
            }
        }
        Ok(StepReply::Seen(seen))
    }

    pub(super) fn evaluate(
        &self,
        requests: &[Command],
        seen: &[Seen],
        at: LastPeek,
        lua: &mut Interpreter,
    ) -> Result<StepReply, Stop> {
        require(requests.iter().all(|request| request.read_only))?;
        let (shown, values): (Vec<_>, Vec<_>) =
            seen.iter().flat_map(|shard| &shard.values).partition(|it| functions::is_key(&it.key));
        let shown = shown.into_iter().filter_map(|it| it.header.clone());
        lua.functions.current = Callables::from_shown(shown).into();
        let stand_ins = values.into_iter().map(StandIn::new);
        let stand_ins: Vec<_> = stand_ins.collect::<Option<_>>().ok_or(Stop::Malformed)?;
        let mut slots: Vec<_> = stand_ins.iter().map(StandIn::slot).collect();
        slots.sort_by_key(|slot| slot.key);
        require(slots.is_sorted_by(|left, right| left.key < right.key))?;

        let commits = seen.iter().flat_map(|shard| &shard.commits);
        let commits: foldhash::HashMap<_, _> =
            commits.map(|(id, change)| ((&change.key, id), change)).collect();
        for (key, holder) in seen.iter().flat_map(|shard| &shard.locks) {
            let index =
                slots.binary_search_by_key(&key, |slot| slot.key).map_err(|_| Stop::Malformed)?;
            if let Some((header, edits)) =
                commits.get(&(key, holder)).and_then(|change| change.update.clone())
            {
                let header =
                    header.map_or(Some(Header::default()), |header| Header::decode(&header));
                slots[index].adopt(header.ok_or(Stop::Malformed)?, edits);
            }
        }
        // A lock has kept it from expiring, or it has expired since its peek, perhaps before a
        // later peek found another key gone. Only its own leader may say that it has.
        let date_ms = seen.iter().map(|shard| shard.date_ms).max().unwrap_or(0);
        let ends_ms = commits.values().filter_map(|change| change.gone_by_ms);
        let expiry_ms =
            ends_ms.map(|ms| crate::expiry_date_ms(date_ms, ms)).fold(date_ms, u64::max);
        if slots.iter().any(|slot| slot.header.is_overdue(expiry_ms)) {
            return Ok(StepReply::Unassisted);
        }
        // The requests run as of that instant, and not of this later one.
        let then = Run {
            date: &Date::new(date_ms, None),
            effects: Effects::new(),
            overtaken: None.into(),
            carried_waiters: Default::default(),
            ..*self
        };
        let (replies, missing) = then.run_requests(requests, &mut slots, &stand_ins, None, lua)?;
        Ok(StepReply::Evaluated { replies, missing, at })
    }
}
