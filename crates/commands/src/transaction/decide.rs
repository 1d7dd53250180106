//! The decision, and the record that it leaves.
//!
//! Invariant: an attempt commits only if it has no record, and nobody but its coordinator releases
//! its locks before it has one. So at the commit, all that was carried is still locked and still
//! current.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::stand_in::StandIn;
use super::trial::Trial;
use super::{
    AttemptId, Carried, Change, Commit, Receipt, Run, STEP_BATCH, STEP_REQUESTS, STEP_WORK,
    ShardLock, StepReply, Stop, Wanted, built_keys, can_run, earliest_stamp_ms, encode, hash,
    horizon, is_question, is_record, is_too_long, is_watch, lock, require,
};
use crate::awaited::{self, AwaitedSlot, Overtaken};
use crate::functions::Edition;
use crate::header::Release;
use crate::keyspace::{Slot, Value};
use crate::lua::Interpreter;
use crate::meter::{Meter, cost};
use crate::program::{Call, Program};
use crate::{Command, Key, Reply, Version, blocking, executor, late, limits, token, usage};

/// No further request of a batch is begun once those before it have written and answered this much.
const BATCH_BYTES: usize = 1 << 20;
/// Takes the place of [`STEP_WORK`] for pipelines. Their attempts cannot overlap if they lock the
/// same keys, so this is all that a load into two sorted sets gets done in each round trip.
const PIPELINE_WORK: usize = limits::STEPS / 2;

/// A commit never expires, since a shard that has its locks can be down for any length of time. An
/// abort does, by way of the [`horizon`].
#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Aborted,
    Committed {
        /// Every request of the batch ran.
        in_full: bool,
        write_back: Vec<Change>,
    },
    /// See [`super::staging`], for this and the next. Its changes include those of its own shard.
    Staged {
        receipts: Vec<Receipt>,
        write_back: Vec<Change>,
    },
    ReceiptsUpTo(u64),
}

/// The beginning of a [`Record`], for those who need not decode its changes.
#[derive(Deserialize)]
enum Verdict {
    Aborted,
    Committed { in_full: bool },
    Staged,
}

impl<'a> Run<'a> {
    pub(super) fn record<R: DeserializeOwned>(
        &self,
        id: &Key,
    ) -> Result<(Slot<'a>, Option<R>), Stop> {
        let index =
            self.keys.binary_search(id).ok().filter(|_| is_record(id)).ok_or(Stop::Malformed)?;
        let slot = Slot::load(&self.keys[index], self.cells);
        let record = slot.hidden_string().ok().flatten().map(|bytes| postcard::from_bytes(&bytes));
        Ok((slot, record.transpose().map_err(|_| Stop::Malformed)?))
    }

    fn write_record(&mut self, mut slot: Slot, record: Option<&Record>) {
        slot.header.value = record.map_or(Value::Absent, |record| Value::String(encode(record)));
        let born_ms = AttemptId(slot.key.clone()).born_ms();
        slot.header.expire_at_ms =
            matches!(record, Some(Record::Aborted)).then_some(born_ms + limits::ABORT_RECORD_MS);
        slot.flush(&mut self.effects);
    }

    /// With any `receipts`, the decision is only staged.
    pub(super) fn decide(
        &mut self,
        id: &AttemptId,
        after: &[AttemptId],
        receipts: Vec<Receipt>,
        (requests, carried): (&[Command], &[Carried]),
        lua: &mut Interpreter,
    ) -> Result<StepReply, Stop> {
        require(id.is_well_formed())?;
        let (record_slot, None) = self.record::<Verdict>(&id.0)? else {
            return Ok(StepReply::Aborted);
        };
        if let Some(horizon_ms) = horizon::forbidding(id, self.cells) {
            // The horizon is none of our keys, so a replay might not find it there.
            lua.allowance.insist_on_the_log();
            return Ok(StepReply::TooOld { horizon_ms });
        }
        // A token in another shard was judged by that shard's age, when it was locked.
        let stamp_ms = earliest_stamp_ms(requests, |token| self.keys.binary_search(token).is_ok());
        if late::refuses(stamp_ms, self.cells, &mut lua.allowance) {
            return Ok(StepReply::Late);
        }
        for earlier in BTreeSet::from_iter(after) {
            if !matches!(self.record(&earlier.0)?.1, Some(Verdict::Committed { in_full: true })) {
                return Ok(StepReply::OutOfOrder);
            }
        }

        // Records sort last.
        let own_keys = &self.keys[..self.keys.iter().take_while(|key| !is_record(key)).count()];
        let meter = Meter::default();
        let mut slots = executor::load(own_keys, self.cells, &meter);
        if meter.running().is_err() {
            return Ok(StepReply::TooLarge);
        }
        if let Some(slot) = slots.iter().find(|slot| self.has_expired(slot, self.date.now_ms)) {
            return Err(Stop::Overdue(slot.key.clone()));
        }
        if let Some((0, key)) = Run::first_behind_expiry(requests, slots.iter(), self.date.now_ms) {
            return Err(Stop::Overdue(key));
        }
        let (mut blocker, mut claimed_bytes) = (None, 0);
        for slot in &mut slots {
            // A claim rewrites its key's header, and only keeps a place in a queue, so the rest can
            // do without.
            if let Some(holder) = slot.header.holder.clone().filter(|_| claimed_bytes < BATCH_BYTES)
            {
                claimed_bytes += id.0.as_bytes().len() + slot.header.value.string_bytes();
                lock::wait_for(&mut slot.header, id, holder, &mut blocker);
            }
        }
        if let Some(blocker) = blocker {
            self.enter_keys(id, own_keys)?;
            slots.into_iter().for_each(|slot| slot.flush(&mut self.effects));
            return Ok(StepReply::Blocked(blocker));
        }

        let awaited = carried.iter().filter(|it| it.waiters > 0);
        self.carried_waiters = awaited.map(|it| (it.key.clone(), it.waiters)).collect();
        let stand_ins: Vec<_> =
            carried.iter().map(StandIn::new).collect::<Option<_>>().ok_or(Stop::Malformed)?;
        slots.extend(stand_ins.iter().map(StandIn::slot));
        // Every key must be seen as of now. One that was gone when it was locked still is, but
        // its leader's date may be ahead of ours.
        let expiries_ms = carried.iter().filter_map(|it| it.gone_by_ms);
        let expires_keys = id.is_for_pipelines() && !id.only_reads();
        // To expire a key is to go by the date, and then the leader gives us its own, even if an
        // earlier leader's was ahead. A replay is given the later one.
        let last_expiry_ms = self.awaited.and(self.date.expired_by_ms).filter(|_| expires_keys);
        let now_ms = self.date.now_ms;
        let dates_ms =
            expiries_ms.chain(last_expiry_ms).map(|ms| crate::expiry_date_ms(now_ms, ms));
        let date_ms = dates_ms.fold(now_ms, u64::max);
        self.expires_by_ms = expires_keys.then_some(date_ms);
        let unexpired = || slots.iter().filter(|slot| !self.is_ours_to_expire(slot));
        let end = Run::first_behind_expiry(requests, unexpired(), date_ms).map(|(end, _)| end);
        if end == Some(0) && !expires_keys || unexpired().any(|it| self.has_expired(it, date_ms)) {
            return Err(Stop::Lapsed);
        }
        slots.sort_by_key(|slot| slot.key);
        require(slots.is_sorted_by(|left, right| left.key < right.key))?;
        let due = &requests[..end.unwrap_or(requests.len())];
        let (replies, mut missing) =
            self.run_requests(due, &mut slots, &stand_ins, Some(id), lua)?;
        if let Some(missing) = missing.as_mut().filter(|_| id.is_for_pipelines()) {
            self.look_ahead(&due[replies.len()..], &slots, &stand_ins, missing, lua);
        }

        // The next change of functions may be decided before this one's release comes here.
        if let Some(lock) = slots.first().filter(|slot| ShardLock::is_key(slot.key))
            && let Some(edition) = ShardLock::edition_in(&lock.header)
        {
            self.effects.extend(edition.switch(self.cells));
        }

        let is_staged = !receipts.is_empty();
        require(!is_staged || !is_too_long(id, own_keys))?;
        self.enter_record(id, own_keys, is_staged)?;
        let mut write_back = Vec::with_capacity(carried.len());
        let mut traffic = Vec::new();
        for mut slot in slots {
            require(!(slot.changed && id.only_reads()))?;
            if slot.changed && slot.exists() && slot.key.user_name().is_some() {
                let count = slot.header.traffic.note(self.now_ms);
                traffic.extend((count > 2).then(|| (slot.key.clone(), count)));
            }
            if own_keys.binary_search(slot.key).is_err() {
                write_back.push(Change::of(slot, self.date));
                continue;
            }
            if is_staged {
                write_back.push(Change::of(slot.clone(), self.date));
                slot.reset();
                slot.header.holder = Some(id.clone());
            }
            slot.header.claimant.take_if(|claimant| claimant == id);
            slot.flush(&mut self.effects);
        }
        let in_full = replies.len() == requests.len();
        let commit = Commit { replies, missing, write_back: write_back.clone(), traffic };
        let (record, reply) = match is_staged {
            true => (
                Record::Staged { receipts: receipts.clone(), write_back },
                StepReply::Staged(receipts, commit),
            ),
            false => (Record::Committed { in_full, write_back }, StepReply::Committed(commit)),
        };
        self.write_record(record_slot, Some(&record));
        Ok(reply)
    }

    /// Replaces what the first of `rest` is `missing` by what all of them are, unless it has built
    /// a key.
    fn look_ahead(
        &self,
        rest: &[Command],
        slots: &[Slot],
        stand_ins: &[StandIn],
        missing: &mut Wanted,
        lua: &mut Interpreter,
    ) {
        if !missing.keys_built_by(0).is_empty() {
            return;
        }
        let end = rest.iter().position(|it| !can_run(it)).unwrap_or(rest.len());
        let overtaken = self.overtaken.take();
        let run = self.run_requests(&rest[..end], &mut slots.to_vec(), stand_ins, None, lua);
        self.overtaken.set(overtaken);
        if let Ok((_, Some(all))) = run {
            *missing = all;
        }
    }

    /// `None` if it asks for the size of a value whose cells are not all at hand.
    fn answer_question(&self, slot: &Slot, stand_in: Option<&StandIn>) -> Option<Reply> {
        if slot.key.is_token() {
            return Some(Reply::Int(token::is_spent(slot).into()));
        }
        let has_cells = stand_in.is_none_or(|it| it.carried.whole);
        let cells = stand_in.map_or(self.cells, |stand_in| stand_in);
        (has_cells || !slot.header.value.has_cells()).then(|| usage::answer(slot, cells))
    }

    fn is_ours_to_expire(&self, slot: &Slot) -> bool {
        slot.exists()
            && slot.key.user_name().is_some()
            && self.expires_by_ms.is_some_and(|date_ms| self.has_expired(slot, date_ms))
    }

    /// Deletes a key that is past its time, as a past date would. Among a pipeline's many keys,
    /// another might end during each attempt. The key's own leader is told of the date with the
    /// change. Gives the steps.
    fn expire_if_over(&self, slot: &mut Slot) -> Result<usize, Stop> {
        let meter = Meter::default();
        if let Some(at_ms) = slot.expire_at_ms().filter(|_| self.is_ours_to_expire(slot)) {
            self.date.go_by();
            self.date.note_ended(at_ms + 1, self.now_ms);
            require(slot.expire(&meter).is_ok())?;
        }
        Ok(meter.steps())
    }

    /// Stops before the first request that lacks something, or when the batch has done enough for
    /// one step.
    ///
    /// With no `decision`, which is for reads, what the later ones lack is added too. Otherwise a
    /// pipeline would learn it at one request a round trip.
    pub(super) fn run_requests(
        &self,
        requests: &[Command],
        slots: &mut [Slot],
        stand_ins: &[StandIn],
        decision: Option<&AttemptId>,
        lua: &mut Interpreter,
    ) -> Result<(Vec<Bytes>, Option<Wanted>), Stop> {
        let (mut replies, mut missing, mut steps, mut bytes) = (Vec::new(), None, 0, 0);
        let by_key = BTreeMap::from_iter(stand_ins.iter().map(|it| (it.carried.key(), it)));
        let is_for_pipelines = decision.is_some_and(AttemptId::is_for_pipelines);
        let most_steps = if is_for_pipelines { PIPELINE_WORK } else { STEP_WORK };
        for request in requests.iter().take(STEP_REQUESTS) {
            if steps > most_steps || bytes > BATCH_BYTES {
                break;
            }
            let index_of = |key| {
                slots.binary_search_by_key(&key, |slot| slot.key).map_err(|_| Stop::Malformed)
            };
            let indexes: Vec<_> = request.keys.iter().map(index_of).collect::<Result<_, _>>()?;
            require(indexes.is_sorted_by(|left, right| left < right))?;
            if ShardLock::is_needed_by(request) {
                replies.push(self.change_all_shards(request, slots, decision)?.encode());
                continue;
            }
            for &index in &indexes {
                steps += self.expire_if_over(&mut slots[index])?;
            }
            if let (true, Some(id), &[index]) = (is_watch(request), decision, &indexes[..]) {
                let (client, seq) = (hash(id.0.as_bytes()), replies.len() as u64);
                let writer = Version { client, born_ms: id.born_ms(), seq };
                replies.push(executor::watch(&mut slots[index], writer).encode());
                // The mark must go back to a locked key's shard.
                slots[index].changed = true;
                continue;
            }
            if let (true, &[index]) = (is_question(request), &indexes[..]) {
                require(is_for_pipelines)?;
                let stand_in = by_key.get(slots[index].key).copied();
                let Some(reply) = self.answer_question(&slots[index], stand_in) else { break };
                steps += cost::SEEK;
                replies.push(reply.encode());
                continue;
            }
            let program = Program::decode(&request.program).ok_or(Stop::Malformed)?;
            // A script's time counts from the beginning of the step.
            let is_script = |call: &Call| matches!(call, Call::Run(spec, _) if spec.is_script());
            if steps > STEP_WORK && program.calls.iter().any(is_script) {
                break;
            }
            // A read without locks has peeked at its functions.
            if decision.is_some() && program.functions().next().is_some() {
                lua.functions.load(self.cells);
            }
            // An earlier request may have left another value that is already past its time. Only
            // its leader can expire it, so the rest must wait for another attempt.
            let is_as_found = |slot: &Slot| slot.expire_at_ms() == slot.stored().expire_at_ms;
            let is_kept =
                |slot: &Slot| is_as_found(slot) && awaited::has_waited_for(&program, slot.key);
            let unkept = indexes.iter().map(|&index| &slots[index]).filter(|slot| !is_kept(slot));
            let mut ends_ms = unkept.filter_map(Slot::expire_at_ms);
            if !replies.is_empty()
                && ends_ms.any(|at_ms| self.date.has_reached(at_ms.saturating_add(1), self.now_ms))
            {
                break;
            }

            let originals: Vec<_> = indexes.iter().map(|&index| &slots[index]).collect();
            // Release 0.5.0 looks at all of them, which takes more steps if one lacks something.
            let looked_at = match decision.is_none_or(AttemptId::is_for_pipelines) {
                true => request.keys.iter().filter_map(|key| by_key.get(key).copied()).collect(),
                false => Vec::from_iter(stand_ins),
            };
            let mut trial = Trial::new(&program, &originals, &looked_at, self.date, lua);
            let waiters = |key: &_| self.waiters(key);
            trial.awaited = AwaitedSlot::among(originals.iter().copied(), &program, waiters);
            let (reply, mut copies) = trial.run(&request.program, &mut missing);
            (steps, bytes) = (steps + trial.steps, bytes + trial.bytes);
            // A request that builds a key is within one shard, and was here only to stay behind
            // others. Once they are done, its client sends it as a plain command.
            let has_built_a_key = trial.unnamed_key.is_some();
            // Only a plain command gets a job. One across shards has none either way.
            if trial.wants_job && is_for_pipelines {
                break;
            }
            if has_built_a_key && decision.is_some() && program.release >= Release::V0_5 {
                let first = if is_for_pipelines { replies.len() } else { 0 };
                let rest = &requests[replies.len()..requests.len().min(first + STEP_BATCH)];
                lua.functions.load(self.cells);
                let built = built_keys::foresee(rest, slots, stand_ins, self.date.now_ms, lua);
                missing = Some(built).filter(|it| !it.keys_built_by(0).is_empty());
            }
            if has_built_a_key || missing.is_some() && decision.is_some() {
                break;
            }
            match self.overtaken_by(&program, (&originals, &copies)) {
                None => {}
                Some(Overtaken::Line) => {
                    replies.push(blocking::DEFERRED.encode());
                    continue;
                }
                // As a plain command it waits for them, and holds no lock meanwhile.
                Some(_) if is_for_pipelines => break,
                Some(whom) => {
                    let (sent_ms, now_ms) = (program.moment.now_ms, self.date.now_ms);
                    let held = indexes.iter().filter(|&&index| {
                        whom == Overtaken::Waiters
                            && awaited::hold(&mut slots[index], sent_ms, now_ms)
                    });
                    // The leader can only refuse a whole decision, which must then have done
                    // nothing else.
                    if held.count() > 0 || !replies.is_empty() {
                        break;
                    }
                    self.overtaken.set(Some(whom));
                }
            }
            for copy in copies.iter_mut().filter(|_| !request.read_only) {
                awaited::end_hold(&program, copy, self.date);
            }
            steps += steps_of_copying(request, &copies);
            indexes.into_iter().zip(copies).for_each(|(index, copy)| slots[index] = copy);
            replies.extend(missing.is_none().then_some(reply));
        }
        missing.iter_mut().for_each(Wanted::trim);
        Ok((replies, missing))
    }

    /// Runs a request that has locked every shard. The `slots` are its keys.
    fn change_all_shards(
        &self,
        request: &Command,
        slots: &mut [Slot],
        decision: Option<&AttemptId>,
    ) -> Result<Reply, Stop> {
        require(slots.len() == request.keys.len())?;
        if let Some(edition) = Edition::switched_to_by(request) {
            require(
                decision.map(|id| id.0.tag()) == ShardLock::deciding_key(request).map(Key::tag),
            )?;
            if slots[0].changed || !edition.is_next_in(self.cells) {
                return Ok(Reply::Nil);
            }
            let value = Value::String(edition.encode().into());
            slots.iter_mut().for_each(|slot| slot.header.value = value.clone());
        }
        slots.iter_mut().for_each(|slot| slot.changed = true);
        Ok(Reply::OK)
    }

    pub(super) fn resolve(&mut self) -> Result<StepReply, Stop> {
        match self.record(self.keys.first().ok_or(Stop::Malformed)?)? {
            (_, Some(Record::Committed { write_back, .. })) => {
                Ok(StepReply::Committed(Commit { write_back, ..Commit::default() }))
            }
            (_, Some(Record::Staged { receipts, write_back })) => {
                Ok(StepReply::Staged(receipts, Commit { write_back, ..Commit::default() }))
            }
            (_, Some(Record::ReceiptsUpTo(_))) => Err(Stop::Malformed),
            (slot, _) => {
                self.write_record(slot, Some(&Record::Aborted));
                Ok(StepReply::Aborted)
            }
        }
    }

    pub(super) fn forget(&mut self) -> Result<StepReply, Stop> {
        require(self.keys.len() <= STEP_BATCH && self.keys.iter().all(AttemptId::is_valid_key))?;
        let mut bytes = 0;
        for key in self.keys {
            // The rest stay in the ledger, where a scan finds them, or else they expire.
            if bytes > limits::EFFECT_BYTES {
                break;
            }
            let (slot, record) = self.record(key)?;
            bytes += slot.header.value.string_bytes();
            // An aborted attempt's entry stands for its claims here, and goes when they do.
            if matches!(record, Some(Verdict::Committed { .. } | Verdict::Staged)) {
                self.strike_record(&AttemptId(key.clone()));
            }
            self.write_record(slot, None);
        }
        Ok(StepReply::Done)
    }
}

/// Decoding a request and copying its keys' edits are work too.
pub(super) fn steps_of_copying(request: &Command, copies: &[Slot]) -> usize {
    let copied: usize = copies.iter().map(|copy| copy.edits.len()).sum();
    request.program.len() / 2 + copied * cost::CELL_VISITED
}

#[test]
fn pins_decisions() {
    use onetrip_pins::{BACKUP, DATA, Pins, WIRE};

    let mut pins = Pins::new("decisions", &[BACKUP, DATA, WIRE]);
    pins.stored::<Record>("Record");
    pins.stored::<Vec<super::Unfinished>>("ledger");
    pins.check();
}
