//! The decision, and the record that it leaves.
//!
//! Invariant: an attempt commits only if it has no record, and nobody but its coordinator releases its
//! locks before it has one. So at the commit, all that was carried is still locked and still current.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::carried::StandIn;
use super::{
    AttemptId, Carried, Change, Run, StepReply, Stop, Wanted, encode, horizon, is_record, lock, require,
};
use crate::keyspace::{Slot, Value};
use crate::lua::Interpreter;
use crate::meter::Meter;
use crate::ops::Scope;
use crate::program::Program;
use crate::{Command, Key, executor, limits, request};

/// No further request of a batch is begun once those before it have written and answered this much.
const BATCH_BYTES: usize = 1 << 20;

/// A commit never expires, since a shard that has its locks can be down for any length of time. An abort
/// does, by way of the [`horizon`].
#[derive(Serialize, Deserialize)]
enum Record {
    Aborted,
    Committed {
        /// Every request of the batch ran.
        in_full: bool,
        write_back: Vec<Change>,
    },
}

impl<'a> Run<'a> {
    fn record(&self, id: &Key) -> Result<(Slot<'a>, Option<Record>), Stop> {
        let index = self.keys.binary_search(id).ok().filter(|_| is_record(id)).ok_or(Stop::Malformed)?;
        let slot = Slot::load(&self.keys[index], self.cells);
        let record = slot.string().ok().flatten().map(|bytes| postcard::from_bytes(&bytes));
        Ok((slot, record.transpose().map_err(|_| Stop::Malformed)?))
    }

    fn write_record(&mut self, mut slot: Slot, record: Option<&Record>) {
        slot.header.value = record.map_or(Value::Absent, |record| Value::String(encode(record)));
        let born_ms = AttemptId(slot.key.clone()).born_ms();
        slot.header.expire_at_ms =
            matches!(record, Some(Record::Aborted)).then_some(born_ms + limits::ABORT_RECORD_MS);
        slot.flush(&mut self.effects);
    }

    pub(super) fn decide(
        &mut self,
        id: &AttemptId,
        after: &[AttemptId],
        requests: &[Command],
        carried: &[Carried],
        lua: &mut Interpreter,
    ) -> Result<StepReply, Stop> {
        let (record_slot, None) = self.record(&id.0)? else { return Ok(StepReply::Aborted) };
        if let Some(horizon_ms) = horizon::forbidding(id, self.cells) {
            // The horizon is none of our keys, so a replay might not find it there.
            lua.allowance.insist_on_the_log();
            return Ok(StepReply::TooOld { horizon_ms });
        }
        for earlier in after {
            if !matches!(self.record(&earlier.0)?.1, Some(Record::Committed { in_full: true, .. })) {
                return Ok(StepReply::OutOfTurn);
            }
        }

        // Records sort last.
        let own_keys = &self.keys[..self.keys.iter().take_while(|key| !is_record(key)).count()];
        let meter = Meter::default();
        let mut slots = executor::load(own_keys, self.cells, &meter);
        if meter.running().is_err() {
            return Ok(StepReply::TooLarge);
        }
        if let Some(slot) = slots.iter().find(|slot| slot.header.is_overdue(self.leader_now_ms)) {
            return Err(Stop::Overdue(slot.key.clone()));
        }
        let mut blocker = None;
        for slot in &mut slots {
            if let Some(holder) = slot.header.holder.clone() {
                lock::wait_for(&mut slot.header, id, holder, &mut blocker);
            }
        }
        if let Some(blocker) = blocker {
            self.enter(id, Some(own_keys.to_vec()));
            slots.into_iter().for_each(|slot| slot.flush(&mut self.effects));
            return Ok(StepReply::Blocked(blocker));
        }

        let stand_ins: Vec<_> =
            carried.iter().map(StandIn::new).collect::<Option<_>>().ok_or(Stop::Malformed)?;
        slots.extend(stand_ins.iter().map(|stand_in| Slot::load(&stand_in.carried.key, stand_in)));
        slots.sort_by_key(|slot| slot.key);
        require(slots.is_sorted_by(|left, right| left.key < right.key))?;
        let (replies, missing) = self.run_requests(requests, &mut slots, &stand_ins, lua)?;

        self.enter(id, Some(Vec::new()));
        let mut write_back = Vec::with_capacity(carried.len());
        for mut slot in slots {
            if own_keys.binary_search(slot.key).is_err() {
                write_back.push(Change::of(slot));
                continue;
            }
            slot.header.claimant.take_if(|claimant| claimant == id);
            if slot.changed && slot.exists() && slot.key.user_name().is_some() {
                slot.header.traffic.note(self.now_ms);
            }
            slot.flush(&mut self.effects);
        }
        let record =
            Record::Committed { in_full: replies.len() == requests.len(), write_back: write_back.clone() };
        self.write_record(record_slot, Some(&record));
        Ok(StepReply::Committed { replies, missing, write_back })
    }

    /// Stops before the first request that lacks something, or when the batch has done enough for one step.
    fn run_requests(
        &self,
        requests: &[Command],
        slots: &mut [Slot],
        stand_ins: &[StandIn],
        lua: &mut Interpreter,
    ) -> Result<(Vec<Bytes>, Option<Wanted>), Stop> {
        let (mut replies, mut missing, mut steps, mut bytes) = (Vec::new(), None, 0, 0);
        for request in requests {
            if steps > limits::STEPS / 2 || bytes > BATCH_BYTES {
                break;
            }
            let program = Program::decode(&request.program).ok_or(Stop::Malformed)?;
            let index_of =
                |key| slots.binary_search_by_key(&key, |slot| slot.key).map_err(|_| Stop::Malformed);
            let indexes: Vec<_> = request.keys.iter().map(index_of).collect::<Result<_, _>>()?;
            require(indexes.is_sorted_by(|left, right| left < right))?;
            // An earlier request, which had queued for long, may have left a value that is already past its
            // time. Only the leader can expire it, so the rest must wait for another attempt.
            if !replies.is_empty() && indexes.iter().any(|&index| slots[index].header.is_overdue(self.now_ms))
            {
                break;
            }

            // It works on copies, which are kept only if it had all that it needed.
            let originals = || indexes.iter().map(|&index| slots[index].clone()).collect::<Vec<_>>();
            let (mut copies, meter) = (originals(), Meter::default());
            let mut scope = Scope { slots: &mut copies, meter: &meter, moment: program.moment };
            let undo = |copies: &mut [_]| copies.clone_from_slice(&originals());
            let reply = request::run(&program, &mut scope, lua, self.leader_now_ms, undo);
            stand_ins.iter().for_each(|stand_in| stand_in.report(&mut missing));
            if missing.is_some() {
                break;
            }
            indexes.into_iter().zip(copies).for_each(|(index, copy)| slots[index] = copy);
            steps += meter.steps().min(limits::STEPS);
            bytes += meter.written_bytes() + reply.len();
            replies.push(reply);
        }
        Ok((replies, missing))
    }

    pub(super) fn resolve(&mut self) -> Result<StepReply, Stop> {
        match self.record(self.keys.first().ok_or(Stop::Malformed)?)? {
            (_, Some(Record::Committed { write_back, .. })) => {
                Ok(StepReply::Committed { replies: Vec::new(), missing: None, write_back })
            }
            (slot, _) => {
                self.write_record(slot, Some(&Record::Aborted));
                Ok(StepReply::Aborted)
            }
        }
    }

    pub(super) fn forget(&mut self) -> Result<StepReply, Stop> {
        for key in self.keys {
            let (slot, record) = self.record(key)?;
            // An aborted attempt's entry stands for its claims here, and goes when they do.
            if matches!(record, Some(Record::Committed { .. })) {
                self.enter(&AttemptId(key.clone()), None);
            }
            self.write_record(slot, None);
        }
        Ok(StepReply::Done)
    }
}
