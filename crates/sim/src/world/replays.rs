//! Checks that a replay gives the reply and the effects of the first run.
//!
//! Clients would notice only some differences, and only if the right request came afterwards. This
//! notices every one, for each write that its client could have acknowledged by the fast path,
//! whether or not the answers ever reached that client. Other writes have promised nothing, and may
//! be replayed to another end.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use onetrip_commands::token::{Keep, TokenId};
use onetrip_commands::transaction::{Carried, Step, StepReply, is_ledger, without_locks};
use onetrip_commands::{GARBAGE_INDEX, Reply};
use onetrip_protocol::ids::{ClientId, Index, Regions, ReplicaId, RequestId, ShardId, Term};
use onetrip_protocol::message::{ClientBody, CommitRule, FastPath, ToClient};
use onetrip_protocol::replica::Run;

use crate::check::{Promise, Violation};

/// A write in one term.
type Attempt = (ShardId, RequestId, Term);

#[derive(Default)]
pub struct Replays {
    /// The runs that were allowed the fast path.
    first_runs: BTreeMap<Attempt, Run>,
    /// The witnesses' word that they have a write on disk.
    recorded: BTreeSet<(Attempt, ReplicaId)>,
    /// How far each term's log is committed, by the word of its leaders.
    committed: BTreeMap<(ShardId, Term), Index>,
    replays: Vec<(ShardId, Run)>,
    /// Every run that was not a replay.
    fresh_runs: Vec<Attempt>,
}

impl Replays {
    pub fn note_run(&mut self, shard: ShardId, run: Run) {
        let attempt = (shard, run.request.id, run.view.version.term);
        self.fresh_runs.extend(run.commit_rule.map(|_| attempt));
        match run.commit_rule {
            Some(commit_rule) if commit_rule.fast_path().is_some() => {
                _ = self.first_runs.insert(attempt, run)
            }
            Some(_) => {}
            None => self.replays.push((shard, run)),
        }
    }

    pub fn note_answer(&mut self, shard: ShardId, client: ClientId, answer: &ToClient) {
        match answer.body {
            ClientBody::Recorded { id, count, term } => {
                for seq in (id.seq..=u64::MAX).take(count.into()) {
                    let id = RequestId { seq, ..id.of(client) };
                    self.recorded.insert(((shard, id, term), answer.from));
                }
            }
            ClientBody::Committed { term, index } => {
                let known = self.committed.entry((shard, term)).or_default();
                *known = index.max(*known);
            }
            _ => {}
        }
    }

    /// Returns how many replays it has compared.
    pub fn check(&self) -> Result<u64, Violation> {
        self.check_none_was_dropped()?;
        let mut compared = 0;
        for (shard, replay) in &self.replays {
            let id = replay.request.id;
            let earlier =
                self.first_runs.range((*shard, id, 0)..(*shard, id, replay.view.version.term));
            for (_, first) in earlier.filter(|(attempt, _)| self.could_be_acknowledged(**attempt)) {
                compared += 1;
                // Unrelated transactions share the ledger's cells, so those depend on what else has
                // run. A plain command may run beneath a lock, and is replayed when that has been
                // released.
                let is_step = Step::is_step(&replay.request.command);
                // A claimed token's timer starts when the claim ends, which may be before the
                // replay.
                let is_claimed =
                    !is_step && [first, replay].into_iter().any(writes_a_claimed_token);
                let is_token_timer =
                    |effect: &_| matches!(Keep::of(effect), Some(Keep::Timed { .. }));
                let own = |run: &Run| {
                    let mut effects = run.effects.clone();
                    effects.retain(|effect| {
                        !(is_ledger(&effect.0) || is_claimed && is_token_timer(effect))
                    });
                    for (cell, value) in effects.iter_mut().filter(|_| !is_step) {
                        *value = without_locks(cell, value.take());
                    }
                    // Both must file a key's garbage, but how far the sweep has got with it is lost
                    // with the sweep's steps.
                    for (_, place) in effects.iter_mut().filter(|it| it.0[0] == GARBAGE_INDEX) {
                        place.iter_mut().for_each(Bytes::clear);
                    }
                    effects
                };
                if undated(&first.reply) != undated(&replay.reply) || own(first) != own(replay) {
                    let [first, replay] = [(first, replay), (replay, first)].map(|(run, other)| {
                        let (mut effects, others) = (own(run), own(other));
                        effects.retain(|effect| !others.contains(effect));
                        let effects = effects.into_iter().map(|(cell, to)| (Bytes::from(cell), to));
                        (Reply::decode(&run.reply), Vec::from_iter(effects))
                    });
                    let detail =
                        format!("{id:?} in s{shard} gave {first:?}, and its replay {replay:?}");
                    return Err(Promise::ReplayAgrees.broken(detail));
                }
            }
        }
        Ok(compared)
    }

    /// A write that a recovery has dropped runs afresh when its client repeats it. That hides the
    /// loss from the client, unless it had been told a reply or another write came between.
    fn check_none_was_dropped(&self) -> Result<(), Violation> {
        for &(shard, id, term) in &self.fresh_runs {
            let mut earlier = self.first_runs.range((shard, id, 0)..(shard, id, term));
            if earlier.any(|(attempt, _)| self.could_be_acknowledged(*attempt)) {
                let detail = format!("{id:?} in s{shard} was dropped, and ran anew in term {term}");
                return Err(Promise::Durable.broken(detail));
            }
        }
        Ok(())
    }

    /// The client's rule: enough witnesses of the leader's view and term, and the same for all that
    /// it follows.
    ///
    /// Each write is visited once. In a pipeline on several keys, the paths back from the last
    /// write to the first are exponentially many.
    fn could_be_acknowledged(&self, (shard, id, term): Attempt) -> bool {
        let mut unvisited = BTreeSet::from([id.seq]);
        let mut visited = BTreeSet::new();
        while let Some(seq) = unvisited.pop_last() {
            let attempt = (shard, RequestId { seq, ..id }, term);
            let Some(run) = self.first_runs.get(&attempt) else { return false };
            if !self.meets_commit_rule(attempt, run) {
                return false;
            }
            visited.insert(seq);
            unvisited.extend(run.request.follows.iter().filter(|seq| !visited.contains(seq)));
        }
        true
    }

    fn meets_commit_rule(&self, attempt @ (shard, _, term): Attempt, run: &Run) -> bool {
        let Run { commit_rule, view, .. } = run;
        let FastPath { quorum, conflict } =
            commit_rule.and_then(CommitRule::fast_path).expect("only such runs are kept");
        let has = |replica| self.recorded.contains(&(attempt, replica));
        let incoming_has = |region| {
            view.incoming.is_none_or(|incoming| {
                !incoming.counts || incoming.id.region() != region || has(incoming.id)
            })
        };
        let witnesses =
            view.voters.iter().filter(|&&voter| has(voter) && incoming_has(voter.region()));
        quorum
            .is_met_by(witnesses.fold(Regions::NONE, |regions, voter| regions.with(voter.region())))
            && conflict <= self.committed.get(&(shard, term)).copied()
    }
}

fn writes_a_claimed_token(run: &Run) -> bool {
    let mut tokens = run.effects.iter().filter(|(cell, _)| TokenId::of_loose_cell(cell).is_some());
    tokens.any(|(cell, header)| without_locks(cell, header.clone()) != *header)
}

/// A lock's reply also bounds when its absent keys expired. Each run's bound holds.
fn undated(reply: &Bytes) -> Bytes {
    match StepReply::decode(reply) {
        Some(StepReply::Granted(values)) if !values.is_empty() => {
            StepReply::Granted(values.into_iter().map(Carried::undated).collect()).encode()
        }
        _ => reply.clone(),
    }
}
