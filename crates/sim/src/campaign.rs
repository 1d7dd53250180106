//! Many seeds, on many threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use indicatif::ProgressBar;
use onetrip_commands::Executor;
use parking_lot::Mutex;

use crate::check::Violation;
use crate::coverage::Coverage;
use crate::fingerprint::Fingerprint;
use crate::schedule::{self, Options};

#[derive(Default)]
pub struct Findings {
    pub schedules: u64,
    /// By seed.
    pub failures: BTreeMap<u64, Violation>,
    pub coverage: Coverage,
    /// By seed, if the options ask for them.
    pub fingerprints: BTreeMap<u64, Fingerprint>,
}

pub struct Campaign<'a> {
    pub seeds: Range<u64>,
    pub options: Options,
    pub threads: usize,
    /// Runs first on each thread.
    pub prepare: &'a (dyn Fn() + Sync),
    /// No further seed is begun once this holds.
    pub is_enough: &'a (dyn Fn(&Findings) -> bool + Sync),
    pub progress: ProgressBar,
}

impl Campaign<'_> {
    /// Seeds are begun in order, so the lowest that fails does not depend on the number of threads.
    pub fn run(&self) -> Findings {
        let next_seed = AtomicU64::new(self.seeds.start);
        let findings = Mutex::new(Findings::default());
        let work = || {
            (self.prepare)();
            let mut executor = Executor::default();
            let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
            for seed in seeds.take_while(|seed| self.seeds.contains(seed)) {
                let report = schedule::run(seed, &mut executor, self.options);
                self.progress.inc(1);
                let mut findings = findings.lock();
                findings.schedules += 1;
                findings.coverage.add_schedule(&report.coverage);
                findings.fingerprints.extend(report.fingerprint.map(|it| (seed, it)));
                if let Err(violation) = report.verdict {
                    findings.failures.insert(seed, violation);
                }
                if (self.is_enough)(&findings) {
                    break;
                }
            }
        };
        std::thread::scope(|scope| (0..self.threads).for_each(|_| _ = scope.spawn(work)));
        self.progress.finish_and_clear();
        findings.into_inner()
    }
}
