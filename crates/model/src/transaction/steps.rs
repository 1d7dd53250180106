//! What coordinators, resolvers and shards may do.

use super::{Attempt, AttemptId, Break, Outcome, Phase, State, Step, TOKEN, TRIES, Transactions};
use crate::{has, members};

impl State {
    pub(super) fn abort_unless_decided(&mut self, id: AttemptId) -> Outcome {
        let attempt = &mut self.attempts[id];
        let outcome = *attempt.record.get_or_insert(Outcome::Aborted);
        attempt.known_aborted |= outcome == Outcome::Aborted;
        outcome
    }
}

impl Transactions {
    pub(super) fn steps_of(&self, state: &State, id: AttemptId, steps: &mut Vec<Step>) {
        let attempt = &state.attempts[id];
        let to_lock = self.shards_to_lock(id);
        let has_failed = |it: &Attempt| {
            it.phase == Phase::Over
                && (!it.known_committed
                    || it.known_aborted && self.breaks(Break::RetryAfterUnknown))
        };
        match attempt.phase {
            Phase::Unborn if id.is_multiple_of(TRIES) || has_failed(&state.attempts[id - 1]) => {
                return steps.push(Step::Begin(id));
            }
            Phase::Unborn => return,
            Phase::Locking if attempt.locked == to_lock => steps.push(Step::SendDecision(id)),
            Phase::Locking => steps.push(Step::GiveUp(id)),
            Phase::Deciding => steps.push(Step::Decide(id)),
            Phase::Over if has_failed(attempt) && self.breaks(Break::RetryKeepsItsId) => {
                steps.push(Step::Begin(id));
            }
            Phase::Over => {}
        }
        if attempt.locked != 0 {
            steps.push(Step::AbortUnlessDecided(id));
        }
        let may_unlock = attempt.known_aborted
            || attempt.phase == Phase::Deciding && self.breaks(Break::UnlockAfterUnknown);
        for shard in members(to_lock) {
            if !has(attempt.locked, shard) || self.breaks(Break::LockSentTwice) {
                steps.push(Step::Lock { attempt: id, shard });
            }
            if attempt.known_committed {
                steps.push(Step::Release { attempt: id, shard, outcome: Outcome::Committed });
            }
            if may_unlock {
                steps.push(Step::Release { attempt: id, shard, outcome: Outcome::Aborted });
            }
        }
        // Anyone may forget a commit that is written back. Only the coordinator knows that a
        // decision can no longer arrive, so only it may forget an abort.
        let may_forget = match attempt.record {
            Some(Outcome::Committed) => {
                attempt.written_back == to_lock || self.breaks(Break::CommitRecordExpires)
            }
            Some(Outcome::Aborted) => {
                attempt.phase == Phase::Over || self.breaks(Break::AbortRecordExpires)
            }
            None => false,
        };
        if may_forget {
            steps.push(Step::Forget(id));
        } else if self.aborts_expire && attempt.record == Some(Outcome::Aborted) {
            steps.push(Step::Expire(id));
        }
    }

    pub(super) fn take(&self, state: &mut State, step: Step) {
        match step {
            Step::Begin(id) => {
                state.attempts[id].phase = Phase::Locking;
                state.attempts[id].locked = 0;
            }
            Step::Lock { attempt, shard } => self.lock(state, attempt, shard),
            Step::SendDecision(id) => state.attempts[id].phase = Phase::Deciding,
            Step::Decide(id) => self.decide(state, id),
            Step::GiveUp(id) => state.attempts[id].fail(),
            Step::AbortUnlessDecided(id) => drop(state.abort_unless_decided(id)),
            Step::Release { attempt, shard, outcome } => {
                self.release(state, attempt, shard, outcome)
            }
            Step::Forget(id) => state.attempts[id].record = None,
            Step::Expire(id) => {
                state.attempts[id].record = None;
                let horizon = &mut state.horizons[self.of(id).deciding_shard];
                *horizon = (id as u8 + 1).max(*horizon);
            }
        }
    }

    fn lock(&self, state: &mut State, id: AttemptId, shard: usize) {
        if state.locks[shard].is_some() {
            return;
        }
        state.locks[shard] = Some(id as u8);
        let attempt = &mut state.attempts[id];
        if attempt.phase == Phase::Locking && !has(attempt.locked, shard) {
            self.keys_on(id, shard).for_each(|key| attempt.values[key] = state.values[key]);
        }
        attempt.locked |= 1 << shard;
    }

    fn decide(&self, state: &mut State, id: AttemptId) {
        let transaction = self.of(id);
        let here = transaction.deciding_shard;
        let attempt = &mut state.attempts[id];
        let ignores_abort = self.breaks(Break::DecideIgnoresAbort)
            || !transaction.writes && self.breaks(Break::ReadOnlyIgnoresAbort);
        let is_aborted =
            (attempt.record.is_some() || id < state.horizons[here].into()) && !ignores_abort;
        // A coordinator that waits and decides again is the same as a decision that arrives later.
        let is_busy = state.locks[here].is_some() && !self.breaks(Break::DecideIgnoresLocks);
        if is_aborted || is_busy {
            return attempt.fail();
        }
        attempt.phase = Phase::Over;
        attempt.known_committed = true;
        self.keys_on(id, here).for_each(|key| attempt.values[key] = state.values[key]);
        let keys = || members(transaction.shards).flat_map(|shard| self.keys_on(id, shard));
        state.decided_on_stale_values |= keys().any(|key| attempt.values[key] != state.truth[key]);

        let is_repeat =
            transaction.once && (attempt.values[TOKEN] != 0 || has(state.stray_tokens, here));
        if !transaction.writes || is_repeat {
            // There is nothing to write back, so no record is needed: an abort will do as well.
            return;
        }
        attempt.record = Some(Outcome::Committed);
        state.applied |= 1 << (id / TRIES);
        for key in keys() {
            attempt.values[key] += 1;
            state.truth[key] += 1;
        }
        self.keys_on(id, here).for_each(|key| state.values[key] = attempt.values[key]);
        if transaction.once && self.breaks(Break::TokenOnDecidingShard) {
            state.stray_tokens |= 1 << here;
        }
    }

    pub(super) fn release(&self, state: &mut State, id: AttemptId, shard: usize, outcome: Outcome) {
        let attempt = &mut state.attempts[id];
        let holds_lock = state.locks[shard] == Some(id as u8);
        if holds_lock {
            state.locks[shard] = None;
        }
        if outcome == Outcome::Committed {
            attempt.written_back |= 1 << shard;
            if holds_lock || self.breaks(Break::WriteBackWithoutLock) {
                self.keys_on(id, shard).for_each(|key| state.values[key] = attempt.values[key]);
            }
        }
    }
}

impl Attempt {
    /// The coordinator knows that this attempt will never commit, so it may unlock without asking.
    fn fail(&mut self) {
        self.phase = Phase::Over;
        self.known_aborted = true;
        self.values = Default::default();
    }
}
