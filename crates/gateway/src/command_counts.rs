//! How often this gateway has been sent each command, for INFO commandstats.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use onetrip_commands::COMMANDS;
use parking_lot::Mutex;

use crate::session::VERBS;

/// A place in [`COMMANDS`], or after those in [`VERBS`].
#[derive(Clone, Copy)]
pub struct CommandNumber(pub usize);

impl CommandNumber {
    pub fn name(self) -> Option<&'static str> {
        let of_verb = || Some(VERBS.get(self.0 - COMMANDS.len())?.1.name);
        COMMANDS.get(self.0).map(|spec| spec.name).or_else(of_verb)
    }
}

/// Each network thread counts apart, so that none waits for another's cache.
#[derive(Default)]
pub struct CommandCounts(Mutex<Vec<ThreadCounts>>);

#[derive(Clone)]
pub struct ThreadCounts(Arc<[AtomicU64]>);

impl ThreadCounts {
    pub fn note(&self, command: CommandNumber) {
        self.0[command.0].fetch_add(1, Relaxed);
    }
}

impl CommandCounts {
    pub fn add_thread(&self) -> ThreadCounts {
        let counts = (0..COMMANDS.len() + VERBS.len()).map(|_| AtomicU64::new(0)).collect();
        self.0.lock().push_mut(ThreadCounts(counts)).clone()
    }

    /// Of the commands that have been sent at all.
    pub fn totals(&self) -> Vec<(&'static str, u64)> {
        let threads = self.0.lock();
        let total = |at: usize| threads.iter().map(|counts| counts.0[at].load(Relaxed)).sum();
        let all = (0..).map_while(|at| Some((CommandNumber(at).name()?, total(at))));
        all.filter(|&(_, calls)| calls > 0).collect()
    }
}
