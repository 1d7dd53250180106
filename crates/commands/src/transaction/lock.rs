//! Taking and giving up locks.
//!
//! A lock blocks every command on its key, and expiry. A claim blocks only younger attempts' locks:
//! it keeps the key for the oldest waiter, which would otherwise lose every race to a nearer
//! gateway.

use std::collections::BTreeMap;

use super::rehearsal::Rehearser;
use super::{
    AttemptId, Carried, Change, Run, ShardLock, StepReply, Stop, Wanted, is_too_long, ledger,
    require,
};
use crate::keyspace::{Header, Slot};
use crate::lua::Interpreter;
use crate::meter::Meter;
use crate::{Key, limits};

/// Claims the key for `id`, unless an older attempt has, and keeps in `oldest` the oldest in the
/// way.
pub fn wait_for(
    header: &mut Header,
    id: &AttemptId,
    rival: AttemptId,
    oldest: &mut Option<AttemptId>,
) {
    if header.claimant.as_ref().is_none_or(|claimant| id.is_older_than(claimant)) {
        header.claimant = Some(id.clone());
    }
    if oldest.as_ref().is_none_or(|oldest| rival.is_older_than(oldest)) {
        *oldest = Some(rival);
    }
}

impl Run<'_> {
    pub(super) fn lock(
        &mut self,
        id: &AttemptId,
        wanted: &Wanted,
        spare_busy: bool,
        lua: &mut Interpreter,
    ) -> Result<StepReply, Stop> {
        let is_whole_shard = matches!(self.keys, [key] if ShardLock::is_key(key));
        require(id.is_well_formed() && (is_whole_shard || self.keys.iter().all(Key::is_lockable)))?;
        if is_too_long(id, self.keys) {
            return Ok(StepReply::TooLarge);
        }
        let (meter, mut rehearser) = (Meter::default(), Rehearser::new(wanted, self.cells, lua));
        let (mut slots, mut carried, mut bytes, mut blocker) = (Vec::new(), Vec::new(), 0, None);
        for key in self.keys {
            let mut slot = Slot::load(key, self.cells);
            if self.has_expired(&slot, self.date.now_ms) {
                return Err(Stop::Overdue(key.clone()));
            }
            if spare_busy && slot.header.traffic.is_busy(self.now_ms) {
                return Ok(StepReply::Busy(key.clone()));
            }
            let rival = match &slot.header.holder {
                Some(holder) => Some(holder).filter(|&holder| holder != id),
                None => slot.header.claimant.as_ref().filter(|claimant| claimant.is_older_than(id)),
            };
            if let Some(rival) = rival.cloned() {
                wait_for(&mut slot.header, id, rival, &mut blocker);
            } else {
                slot.header.holder = Some(id.clone());
                slot.header.claimant.take_if(|claimant| claimant == id);
                let Ok(value) = Carried::read(&slot, wanted, &mut rehearser, bytes, &meter) else {
                    return Ok(StepReply::TooLarge);
                };
                bytes += value.size();
                self.awaited.inspect(|it| it.note_line(&slot));
                let waiters = self.waiters(key);
                carried.push(Carried { waiters, ..value.with_times(&slot, wanted, self.date) });
            }
            // The header is written again, with any short string that is in it.
            let is_written = meter.charge_write(slot.header.value.string_bytes()).is_ok();
            if bytes > limits::TRANSACTION_BYTES
                || !is_written
                || meter.charge_store(slot.load_steps()).is_err()
            {
                return Ok(StepReply::TooLarge);
            }
            slots.push(slot);
        }
        self.enter_keys(id, self.keys)?;
        slots.into_iter().for_each(|slot| slot.flush(&mut self.effects));
        if is_whole_shard && ShardLock::is_for_flush(&self.keys[0]) {
            self.note_flush(blocker.is_none());
        }
        if is_whole_shard && blocker.is_none() {
            self.effects.push(ShardLock::effect(&self.keys[0], true, self.cells));
        }
        Ok(blocker.map_or(StepReply::Granted(carried), StepReply::Blocked))
    }

    pub(super) fn release(
        &mut self,
        id: &AttemptId,
        changes: Vec<Change>,
    ) -> Result<StepReply, Stop> {
        let told = changes.iter().filter_map(|change| Some((change.key.clone(), change.told_ms?)));
        let times_ms: BTreeMap<_, _> = told.collect();
        let gone_by_ms = changes.iter().filter_map(|change| change.gone_by_ms).max().unwrap_or(0);
        self.date.note_ended(gone_by_ms, gone_by_ms);
        let named = changes.into_iter().filter(|it| self.keys.binary_search(&it.key).is_ok());
        let mut updates: BTreeMap<_, _> =
            named.filter_map(|change| Some((change.key, change.update?))).collect();
        require(updates.is_empty() || !id.only_reads())?;
        let (mut others_bytes, mut listed) = (0, None);
        let mut given_up = Vec::with_capacity(self.keys.len());
        for key in self.keys {
            let update = updates.remove(key).map(|(header, edits)| {
                let header = header.map_or(Some(Header::default()), |it| Header::decode(&it));
                header.map(|header| (header, edits)).ok_or(Stop::Malformed)
            });
            let update = update.transpose()?;
            // An attempt that was too large names keys that it never took, and reading them all has
            // no bound.
            if others_bytes > limits::TRANSACTION_BYTES
                && listed
                    .get_or_insert_with(|| ledger::keys_of(id, self.cells))
                    .binary_search(key)
                    .is_err()
            {
                continue;
            }
            let mut slot = Slot::load(key, self.cells);
            if ![&slot.header.holder, &slot.header.claimant]
                .iter()
                .any(|attempt| attempt.as_ref() == Some(id))
            {
                others_bytes += slot.header.value.string_bytes();
            }
            given_up.push(key.clone());
            slot.header.claimant.take_if(|claimant| claimant == id);
            if slot.header.holder.take_if(|holder| holder == id).is_some() {
                if ShardLock::is_key(key) {
                    if update.is_some() && ShardLock::is_for_flush(key) {
                        self.awaited.inspect(|it| it.note_flushed());
                    }
                    self.effects.push(ShardLock::effect(key, false, self.cells));
                    self.effects.extend(
                        update.iter().flat_map(|(header, _)| {
                            ShardLock::effects_of_change(header, self.cells)
                        }),
                    );
                } else if let Some((header, edits)) = update {
                    slot.adopt(header, edits);
                }
                if let Some(&told_ms) = times_ms.get(key) {
                    self.date.keep([key], self.date.floor_ms([(key, told_ms)]));
                }
            }
            slot.flush_or_expire(gone_by_ms, &mut self.effects);
        }
        self.strike_keys(id, &given_up);
        self.effects.extend(self.date.take_told_time());
        Ok(StepReply::Done)
    }
}
