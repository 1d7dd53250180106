//! Whatever a node lets in of a forger's commands leaves a shard that can be used and restored.

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::restore::Survey;
use onetrip_commands::transaction::{Step, StepReply, Unfinished};
use onetrip_commands::{
    Cell, Command, Executor, Moment, Outcome, Reply, Version, changes, start_timers,
};
use onetrip_sim::dice::Dice;
use onetrip_sim::forger;
use onetrip_sim::world::EPOCH_MS;

/// The cells of all shards together.
struct Store<'a> {
    cells: BTreeMap<Cell, Bytes>,
    executor: &'a mut Executor,
}

impl Store<'_> {
    /// `None` if it meets a lock.
    fn run(&mut self, command: &Command) -> Option<Bytes> {
        let (reply, mut effects) =
            match self.executor.execute(command, Version::default(), EPOCH_MS, &self.cells) {
                Outcome::Done { reply, effects } => (Some(reply), effects),
                Outcome::Overdue(key) => (None, self.executor.expire(&key, &self.cells).unwrap()),
                Outcome::Locked(_) | Outcome::Lapsed => return None,
            };
        assert!(reply.is_none() || !command.read_only || effects.is_empty());
        start_timers(&mut effects, 0);
        let logged = effects.iter().map(|(cell, value)| (&cell[..], value.as_deref()));
        let check = &mut |_: &[u8], change: changes::Change| {
            if let changes::Change::Set { expires_ms: Some(at_ms), .. } = change {
                assert!(
                    i64::try_from(at_ms).is_ok(),
                    "no reader of the feed could parse this time"
                );
            }
        };
        changes::read(logged, check).unwrap();
        for (cell, value) in effects {
            match value {
                Some(value) => self.cells.insert(cell, value),
                None => self.cells.remove(&cell),
            };
        }
        reply.or_else(|| self.run(command))
    }

    fn step(&mut self, step: Step, keys: Vec<onetrip_commands::Key>) -> StepReply {
        let reply = self.run(&step.on(keys, EPOCH_MS)).expect("a step waits for no lock");
        StepReply::decode(&reply).unwrap_or_else(|| panic!("{step:?} was refused"))
    }

    /// Does what lock resolvers would, and says whether there was anything to do.
    fn resolve(&mut self) -> bool {
        let StepReply::Unfinished(all) = self.step(Step::ScanLedger, Vec::new()) else { panic!() };
        for Unfinished { id, keys } in all.clone() {
            let record = vec![id.key().clone()];
            if let StepReply::Committed(commit) = self.step(Step::Resolve, record.clone()) {
                let keys = commit.write_back.iter().map(|change| change.key.clone()).collect();
                self.step(Step::Release { id, changes: commit.write_back }, keys);
                self.step(Step::Forget, record);
            } else {
                self.step(Step::Release { id, changes: Vec::new() }, keys);
            }
        }
        !all.is_empty()
    }

    /// How many transactions a restore would find halfway.
    fn halfway(&self) -> u64 {
        let mut survey = Survey::default();
        self.cells.iter().for_each(|(cell, value)| survey.note(cell, value).expect("a valid cell"));
        survey.settle().expect("a backup can be restored").transactions
    }
}

#[test]
fn no_forged_step_locks_a_key_for_good_or_spoils_a_backup() {
    let executor = &mut Executor::default();
    for seed in 0..5_000 {
        eprintln!("seed {seed}");
        let (dice, mut store) = (&mut Dice::new(seed), Store { cells: BTreeMap::new(), executor });
        for (_, command) in (0..12).flat_map(|_| forger::commands(dice, 0, EPOCH_MS, 4)) {
            _ = command.screen().map(|()| store.run(&command));
        }
        store.halfway();
        assert!((0..3).any(|_| !store.resolve()), "the ledger never empties");
        assert_eq!(store.halfway(), 0, "a lock or a claim is in no ledger");
        for name in forger::NAMES {
            let set = Command::parse(&["SET", name, "1"], Moment::default()).unwrap();
            assert_eq!(store.run(&set).as_ref().map(Reply::decode), Some(Reply::OK), "{name}");
        }
    }
}
