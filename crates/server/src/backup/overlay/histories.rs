//! Compares backups, restore points and salvages with a live shard, after random histories.

use onetrip_commands::changes::{Change, StoredKeys};
use onetrip_commands::flush::Flush;
use onetrip_commands::job::Job;
use onetrip_commands::token::TokenId;
use onetrip_commands::{
    Cell, Command, Deadlines, Effects, Executor, Moment, Outcome, Version, start_timers,
};
use onetrip_protocol::tokens::{OpenPeriod, Periods, TokenOp};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

type AllCells = BTreeMap<Cell, Bytes>;

const KEYS: u32 = 6;

/// A shard, with the little that its leader does.
#[derive(Default)]
struct Live {
    cells: AllCells,
    periods: Periods,
    now_ms: u64,
    executor: Executor,
    job: Option<(Job, Command)>,
    log: Vec<EntryChanges>,
}

impl Live {
    fn log(&mut self, ops: Vec<TokenOp>, mut effects: Effects) {
        start_timers(&mut effects, self.now_ms);
        for op in &ops {
            if let TokenOp::Keep { id, header } = op {
                let open = self.cells.entry(token::pack_cell(self.periods.open_pack)).or_default();
                let mut records = open.to_vec();
                token::push_record(&mut records, *id, header);
                *open = records.into();
            }
            self.periods.apply(op);
        }
        (0..self.periods.first_pack)
            .for_each(|pack| _ = self.cells.remove(&token::pack_cell(pack)));
        let logged = effects.iter().map(|(cell, value)| (cell.clone().into(), value.clone()));
        self.log.push(EntryChanges::new(ops, logged));
        write(&mut self.cells, effects);
    }

    fn run(&mut self, command: Command, job: Option<Job>) {
        self.job = None;
        if let Some(flush) = Flush::under_way(&self.cells) {
            self.log(Vec::new(), flush.clear(&command.keys, usize::MAX, &self.cells).effects);
        }
        let (cells, now_ms) = (&self.cells, self.now_ms);
        let run = |it: &mut Executor| it.execute(&command, Version::default(), now_ms, cells);
        let outcome = match &job {
            Some(job) => self.executor.finish_job(job, run),
            None => run(&mut self.executor),
        };
        match outcome {
            Outcome::Done { .. } if self.executor.wants_job() => {
                self.job = Some((self.executor.job_for(&command), command));
            }
            Outcome::Done { effects, .. } => self.log(Vec::new(), effects),
            Outcome::Overdue(key) => {
                self.log(Vec::new(), self.executor.expire(&key, &self.cells).unwrap());
            }
            other => panic!("{other:?}"),
        }
    }

    fn random_command(&self, random: &mut StdRng) -> Command {
        let (key, other) = (random.random_range(0..KEYS), random.random_range(0..KEYS));
        let many = || (0..600).map(|member| format!(" {member}")).collect::<String>();
        let line = match random.random_range(0..9) {
            0 => format!("RPUSH k{key}{}", many()),
            1 => format!("HSET k{key}{}", many()),
            2 => format!("SADD k{key}{}", many()),
            3 => format!("COPY k{other} k{key} REPLACE"),
            4 => format!("PEXPIRE k{key} 20"),
            5 => format!("DEL k{key}"),
            _ => format!("SET k{key} {}", self.now_ms),
        };
        let moment = Moment { now_ms: self.now_ms, seed: 0 };
        let mut command = Command::parse(&Vec::from_iter(line.split(' ')), moment).unwrap();
        command.allow_jobs();
        command
    }

    fn random_token_ops(&self, random: &mut StdRng) -> Vec<TokenOp> {
        let open = TokenOp::OpenPeriod(OpenPeriod { began_ms: 0, life_ms: 60_000 });
        let mut keep =
            || TokenOp::Keep { id: TokenId(random.random()), header: Default::default() };
        let (first, last) = ([open.clone(), keep()], [open, keep()]);
        let between = match random.random_range(0..12) {
            0 => vec![TokenOp::SealPack, TokenOp::DropAll],
            1..4 => vec![TokenOp::SealPack, TokenOp::EndPeriod { until_ms: 60_000 }],
            4..6 => vec![TokenOp::SealPack],
            6..9 if self.periods.oldest().is_some() => vec![TokenOp::DropPeriod],
            _ => Vec::new(),
        };
        [&first[..], &between, &last].concat()
    }

    fn step(&mut self, random: &mut StdRng) {
        self.now_ms += 1;
        match (random.random_range(0..20), Flush::under_way(&self.cells), self.job.take()) {
            (0, ..) => self.run(Flush::command(0, 1), None),
            (1, Some(flush), None) => {
                let (sweep, _) = flush.advance(&mut self.executor, 2, &self.cells);
                self.log(Vec::new(), sweep.effects);
            }
            (2..5, _, None) => {
                let sweep =
                    self.executor.sweep(Deadlines::Expiries, self.now_ms, &[], 1, &self.cells);
                self.log(Vec::new(), sweep.effects);
            }
            (5..10, _, None) => self.log(self.random_token_ops(random), Vec::new()),
            (.., Some((job, command))) if job.is_done() => self.run(command, Some(job)),
            (.., Some((mut job, command))) => {
                self.log(Vec::new(), job.step(1_000, &self.cells).effects);
                self.job = Some((job, command));
            }
            _ => self.run(self.random_command(random), None),
        }
    }

    /// As a stopped node has them.
    fn stored(&self) -> AllCells {
        let periods = (PERIODS_CELL.to_vec(), codec::encode(&self.periods));
        self.cells.clone().into_iter().chain([periods]).collect()
    }

    fn backup(&self) -> AllCells {
        collect(|write| {
            let mut write = without_flushed(|cell| Ok(self.cells.get(cell)), write)?;
            give(&self.stored(), &mut write)
        })
    }

    /// What clients see, which is what is left once the flush has deleted its keys.
    fn served(&mut self) -> Vec<String> {
        let mut cells = self.cells.clone();
        while let Some(flush) = Flush::under_way(&cells) {
            let (sweep, _) = flush.advance(&mut self.executor, 100, &cells);
            write(&mut cells, sweep.effects);
        }
        keys_and_tokens(&cells)
    }
}

fn write(cells: &mut AllCells, effects: Effects) {
    for (cell, value) in effects {
        cells.remove(&cell);
        cells.extend(value.map(|value| (cell, value)));
    }
}

fn give(cells: &AllCells, write: Write) -> Result<()> {
    cells.iter().try_for_each(|(name, value)| write(name, value))
}

fn collect(give: impl FnOnce(Write) -> Result<()>) -> AllCells {
    let mut cells = AllCells::new();
    let given = give(&mut |name, value| {
        cells.insert(name.into(), Bytes::copy_from_slice(value));
        Ok(())
    });
    given.map(|()| cells).unwrap()
}

fn keys_and_tokens(cells: &AllCells) -> Vec<String> {
    let (mut keys, mut lines) = (StoredKeys::default(), Vec::new());
    for (name, value) in cells {
        if token::pack_number(name).is_some() {
            lines.extend(token::records(value).map(|record| format!("{record:?}")));
        }
        keys.read(name, value, &mut |key, change| {
            lines.extend(
                (!matches!(change, Change::Staged(_))).then(|| format!("{key:?} {change:?}")),
            );
        });
    }
    lines
}

#[test]
fn backups_points_and_salvages_hold_what_the_shard_serves() {
    let overlay = Overlay::new().unwrap();
    for seed in 0..60u16 {
        let (mut random, mut live) = (StdRng::seed_from_u64(seed.into()), Live::default());
        live.executor.prefer_jobs(true);
        (0..40).for_each(|_| live.step(&mut random));
        let bases = [(2 * seed, "point", live.backup()), (2 * seed + 1, "salvage", live.stored())];
        for (shard, _, base) in &bases {
            overlay.begin((*shard, 0), |write| give(base, write)).unwrap();
        }
        for round in 0..15 {
            live.log.clear();
            (0..4).for_each(|_| live.step(&mut random));
            let served = live.served();
            assert!(keys_and_tokens(&live.backup()) == served, "backup {round} of seed {seed}");
            for &(shard, kind, ref base) in &bases {
                overlay.apply((shard, 0), live.log.clone()).unwrap();
                let all = (shard, (&[][..], AFTER_CELLS));
                let cells = collect(|write| overlay.merge(all, |write| give(base, write), write));
                assert!(keys_and_tokens(&cells) == served, "{kind} {round} of seed {seed}");
            }
        }
    }
}
