//! One start of a node: it opens its disk, checks what it finds, and works until it dies.

use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use onetrip_storage::{Disk, DiskSettings, StorageError};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::machine::Machine;
use crate::model::{self, Wrong};
use crate::stream::Stream;
use crate::unfinished::Unfinished;
use crate::workload::{Expected, TIGHT, Workload, small_disk};

#[derive(Clone, Copy)]
pub struct Life {
    pub seed: u64,
    pub log_bytes: u64,
    pub large_share: f64,
    /// It dies after this many, unless a fault comes first.
    pub steps: u32,
    /// Rounds of erasure come among them.
    pub erases: bool,
    /// So do large copies, backups, compactions and spells of a tight disk.
    pub is_strained: bool,
    /// After its steps, it erases all that is needless.
    pub leaves_no_trace: bool,
    pub is_damaged: bool,
    /// The last batch may be lost unnoticed: see `Run::damage`.
    pub may_lose_last_batch: bool,
    /// The machine's fault is one for the start alone.
    pub fails_only_at_start: bool,
}

impl Life {
    /// Kills the machine, and returns what its next start may find.
    pub fn live(self, machine: &Arc<Machine>, mut expected: Expected) -> Result<Expected, Wrong> {
        let ((tell, heard), machine) = (mpsc::channel(), machine.clone());
        // A thread that meets damage may never return. And raft-engine's threads remember the last
        // batch that they read, whichever folder it came from.
        std::thread::spawn(move || {
            let run = AssertUnwindSafe(|| self.run(&machine, &mut expected, tell.clone()));
            let outcome = panic::catch_unwind(run).unwrap_or_else(|panic| {
                Err(match panic.downcast::<String>().map_or(String::new(), |why| *why) {
                    // A node takes this one for damage too.
                    why if why.contains("has a hole") => StorageError::Corrupt(why).into(),
                    why => Wrong::Silently(format!("a panic: {why}")),
                })
            });
            machine.kill();
            let outcome = machine.exited_with().map_or(outcome, |error| Err(error.into()));
            _ = tell.send(outcome.map(|()| expected));
        });
        let hangs = |_| Err(Wrong::Silently("it hangs".into()));
        heard.recv_timeout(Duration::from_secs(300)).unwrap_or_else(hangs)
    }

    fn run(
        self,
        machine: &Arc<Machine>,
        expected: &mut Expected,
        tell: mpsc::Sender<Result<Expected, Wrong>>,
    ) -> Result<(), Wrong> {
        let dying = machine.clone();
        let on_failure = move |error: StorageError| {
            dying.kill();
            _ = tell.send(Err(error.into()));
            panic::resume_unwind(Box::new(()))
        };
        let store = match self.is_strained {
            // Tables move down once they are a second old.
            true => DiskSettings { erase_within: Duration::from_secs(8), ..small_disk() },
            false => DiskSettings::new(8 << 20),
        };
        let purges = self.steps > 0 || self.leaves_no_trace;
        let settings = DiskSettings {
            log_bytes: self.log_bytes,
            purge_every: Duration::from_millis(if purges { 1 } else { 1_000_000 }),
            ..store
        };
        machine.set_room((self.is_strained && self.seed.is_multiple_of(2)).then_some(TIGHT));
        let disk = Disk::open(machine.root(), settings, Arc::new(on_failure))?;
        let (found, stores) = model::read(&disk)?;
        if self.fails_only_at_start {
            machine.call_off_the_fault();
        }
        let is_allowed = found == expected.confirmed
            || expected.unconfirmed.as_ref() == Some(&found)
            || expected.waiting.as_ref() == Some(&found)
            || self.may_lose_last_batch && found == expected.earlier;
        if !is_allowed {
            let (found, confirmed) = (found.outline(), expected.confirmed.outline());
            return Err(Wrong::Silently(format!("the log has{found}\nbut confirmed{confirmed}")));
        }
        for (shard, (cells, stored)) in &stores {
            let (Some(stored), replica) = (stored, &found.replicas[shard]) else { continue };
            let first =
                replica.entries.front().map_or(replica.hard_state.commit + 1, |it| it.index);
            let why = format!("shard {shard} is stored only to {}", stored.durable);
            // A replica refuses to open if its log does not reach back to its store.
            if stored.durable + 1 < first {
                return Err(StorageError::Corrupt(why).into());
            }
            if !self.is_damaged
                && expected.durable.get(cells).is_some_and(|&it| stored.durable < it)
            {
                return Err(Wrong::Silently(why));
            }
        }
        let copies = Unfinished::resume_all(&disk, expected)?;
        if machine.is_dead() {
            return Ok(());
        }
        // The node acts on what it found, so it may never again find less.
        if found != expected.confirmed {
            expected.earlier = std::mem::replace(&mut expected.confirmed, found);
        }
        (expected.unconfirmed, expected.waiting) = (None, None);
        expected.resumed += copies.len();
        let (random, log_bytes) = (SmallRng::seed_from_u64(self.seed), self.log_bytes as usize);
        let mut workload = Workload {
            disk: &disk,
            machine,
            random,
            log_bytes,
            large_share: self.large_share,
            may_lack_room: self.is_strained,
            stream: Stream::new(self.seed, &expected.confirmed),
            expected,
            stores,
            applied: Default::default(),
            copies,
            backup: None,
        };
        for step in 0..self.steps {
            let is_alive = (!self.erases || step % 10 != 0 || disk.erase(step.into()).is_ok())
                && workload.step().is_some()
                && (!self.is_strained || step % 4 != 0 || workload.strain().is_some());
            if !is_alive {
                break;
            }
            if step % 50 == 49 {
                workload.check()?;
            }
        }
        if self.leaves_no_trace {
            workload.erase_all()?;
        }
        // Before the disk is closed, which a node never does.
        machine.kill();
        Ok(())
    }
}
