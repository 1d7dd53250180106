//! What follows a decision: writing back, unlocking, and deleting the decision's record.
//!
//! A coordinator does this for its own attempts, but it may die first. So each shard keeps a
//! *ledger* of the attempts that have locks or a record there, and some client's *lock resolver*
//! scans it. For an attempt that has been there too long, the resolver asks the home shard for the
//! outcome, which also aborts the attempt if it is undecided. It then finishes as the coordinator
//! would have. Doing that twice is harmless, and suspecting a live attempt costs it one retry.
//!
//! Invariant: a commit's record is deleted only after all its locks are released. A lock whose
//! record is missing would be taken for an abort.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::transaction::{AttemptId, Change, Commit, Step, StepReply, Unfinished};
use onetrip_commands::{Command, Key};

use super::{Context, Purpose, Serial, Ticket};
use crate::ids::ShardId;
use crate::sabotage::{Break, broken};

/// The pause between two scans of one shard's ledger.
const SCAN_EVERY_US: u64 = 400_000;
/// An attempt that has been in a ledger for this long is suspected. With a scan on either side and
/// three round trips, an abandoned lock then lasts under 5 s.
const ABANDONED_AFTER_US: u64 = 2_200_000;
/// The least that an attempt is given. A lock resolver that has not looked for long, such as a new
/// leader's, can't tell old attempts from young ones, and must not start their time afresh whenever
/// the leader moves.
const GRACE_US: u64 = 700_000;
/// While scans show only parts of a ledger, an attempt that they miss keeps its time for this long.
const UNSEEN_KEPT_US: u64 = 60_000_000;
const FORGET_BATCH: usize = onetrip_commands::transaction::STEP_BATCH;

/// The attempts that one client is cleaning up after, its own and abandoned ones.
pub struct Cleanup {
    shards: u16,
    next_serial: Serial,
    endings: BTreeMap<Serial, Ending>,
    /// Releases that were refused, to be sent again at the next tick.
    refused: Vec<(Serial, ShardId)>,
    /// Records to delete at the next tick, by shard. If that fails, a lock resolver finds the
    /// commits among them.
    forgettable: BTreeMap<ShardId, Vec<Key>>,
    resolvers: BTreeMap<ShardId, LockResolver>,
    /// Suspects whose records are being asked for.
    resolving: BTreeMap<Serial, Unfinished>,
    /// Those whose decisions are staged, and whose locks are being asked about.
    verifying: BTreeMap<Serial, InDoubt>,
}

/// An abandoned attempt whose decision is staged. It has committed only if all its locks were.
struct InDoubt {
    id: AttemptId,
    write_back: Vec<Change>,
    /// How many of its locks are not yet known to be committed.
    unverified: usize,
}

/// An attempt whose outcome is known, and whose locks are being released.
struct Ending {
    /// The releases that are not yet complete.
    releases: BTreeMap<ShardId, Command>,
    /// The commit whose record goes after them.
    commit: Option<AttemptId>,
}

/// Watches one shard's ledger for abandoned attempts.
struct LockResolver {
    scan: Command,
    /// `None` while a ledger scan is under way.
    due_us: Option<u64>,
    /// When the last ledger scan was answered.
    scanned_us: Option<u64>,
    /// When each attempt of the last scan counts as abandoned. Only this machine's own clock
    /// is involved.
    deadlines_us: BTreeMap<AttemptId, u64>,
    /// The suspects that are being finished. The shard that one depends on may be down for long,
    /// and is asked only once.
    in_hand: BTreeMap<AttemptId, Serial>,
}

impl Cleanup {
    pub fn new(shards: u16) -> Cleanup {
        Cleanup {
            shards,
            next_serial: 0,
            endings: BTreeMap::new(),
            refused: Vec::new(),
            forgettable: BTreeMap::new(),
            resolvers: BTreeMap::new(),
            resolving: BTreeMap::new(),
            verifying: BTreeMap::new(),
        }
    }

    pub fn pending(&self) -> usize {
        self.endings.len() + self.resolving.len() + self.verifying.len() + self.forgettable.len()
    }

    /// Writes back an attempt that has a record, and then deletes that. A staged one that failed
    /// has nothing to write.
    pub fn complete<T>(&mut self, cx: &mut Context<T>, id: AttemptId, write_back: Vec<Change>) {
        let serial = self.fresh_serial();
        self.write_back(cx, serial, id, write_back);
    }

    /// Unlocks an attempt that will never commit.
    pub fn cancel<T>(
        &mut self,
        cx: &mut Context<T>,
        id: AttemptId,
        parts: impl Iterator<Item = (ShardId, Vec<Key>)>,
    ) {
        let serial = self.fresh_serial();
        self.unlock(cx, serial, id, parts);
    }

    pub fn forget(&mut self, id: AttemptId) {
        self.forgettable.entry(id.key().shard(self.shards)).or_default().push(id.key().clone());
    }

    fn fresh_serial(&mut self) -> Serial {
        self.next_serial += 1;
        self.next_serial
    }

    fn write_back<T>(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        id: AttemptId,
        write_back: Vec<Change>,
    ) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for change in write_back {
            let change =
                if broken(Break::SkipWriteBack) { change.without_update() } else { change };
            by_shard.entry(change.key.shard(self.shards)).or_default().push(change);
        }
        let release = |(shard, changes): (_, Vec<Change>)| {
            let keys = changes.iter().map(|change| change.key.clone()).collect();
            (shard, Step::Release { id: id.clone(), changes }.on(keys, cx.now.wall_ms))
        };
        let releases = by_shard.into_iter().map(release).collect();
        if broken(Break::ForgetBeforeRelease) {
            self.forget(id.clone());
        }
        self.start(cx, serial, Ending { releases, commit: Some(id) });
    }

    fn unlock<T>(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        id: AttemptId,
        parts: impl Iterator<Item = (ShardId, Vec<Key>)>,
    ) {
        let step = Step::Release { id, changes: Vec::new() };
        self.start(
            cx,
            serial,
            Ending {
                releases: parts
                    .map(|(shard, keys)| (shard, step.on(keys, cx.now.wall_ms)))
                    .collect(),
                commit: None,
            },
        );
    }

    fn start<T>(&mut self, cx: &mut Context<T>, serial: Serial, ending: Ending) {
        for (&shard, release) in &ending.releases {
            cx.send(Purpose::Release(serial), shard, release.clone());
        }
        self.keep_or_close(serial, ending);
    }

    fn keep_or_close(&mut self, serial: Serial, ending: Ending) {
        if !ending.releases.is_empty() {
            self.endings.insert(serial, ending);
        } else if let Some(id) = ending.commit {
            self.forget(id);
        }
    }

    /// `reply` is `None` if the step failed.
    pub fn handle<T>(
        &mut self,
        cx: &mut Context<T>,
        Ticket { purpose, shard }: Ticket,
        reply: Option<StepReply>,
    ) {
        match (purpose, reply) {
            (Purpose::Release(serial), None) => self.refused.push((serial, shard)),
            (Purpose::Release(serial), Some(_)) => {
                let mut ending =
                    self.endings.remove(&serial).expect("it has a release outstanding");
                ending.releases.remove(&shard);
                self.keep_or_close(serial, ending);
            }
            (Purpose::Resolve(serial), reply) => {
                let Unfinished { id, mut keys } =
                    self.resolving.remove(&serial).expect("it was asked about");
                match reply {
                    Some(StepReply::Committed(commit)) if !broken(Break::ResolverIgnoresCommit) => {
                        self.write_back(cx, serial, id, commit.write_back);
                    }
                    Some(StepReply::Staged(receipts, Commit { write_back, .. })) => {
                        self.verifying
                            .insert(serial, InDoubt { id, write_back, unverified: receipts.len() });
                        for receipt in receipts {
                            let key = receipt.key().clone();
                            let shard = key.shard(self.shards);
                            cx.send(
                                Purpose::Verify(serial),
                                shard,
                                Step::Verify(receipt).on(vec![key], cx.now.wall_ms),
                            );
                        }
                    }
                    Some(_) => {
                        keys.retain(|key| key != id.key());
                        let shard = keys.first().map(|key| key.shard(self.shards));
                        self.unlock(cx, serial, id, shard.map(|shard| (shard, keys)).into_iter());
                    }
                    None => {}
                }
            }
            (Purpose::Verify(serial), Some(StepReply::Verified(is_logged))) => {
                let is_logged = (is_logged || broken(Break::ResolverTrustsStaged))
                    && !broken(Break::ResolverUndoesStaged);
                self.handle_verified(cx, serial, is_logged);
            }
            // A later ledger scan finds it again.
            (Purpose::Verify(serial), _) => _ = self.verifying.remove(&serial),
            (Purpose::ScanLedger, Some(StepReply::Unfinished(found))) => {
                self.handle_scan(cx, shard, found)
            }
            (Purpose::ScanLedger, _) => {
                self.resolver(shard).due_us = Some(cx.now.mono_us + SCAN_EVERY_US)
            }
            (
                Purpose::Forget
                | Purpose::Attempt(_)
                | Purpose::Chain(_)
                | Purpose::Refusal(_)
                | Purpose::Plain(_)
                | Purpose::Survey(..),
                _,
            ) => {}
        }
    }

    fn handle_verified<T>(&mut self, cx: &mut Context<T>, serial: Serial, is_logged: bool) {
        let Some(mut doubt) = self.verifying.remove(&serial) else { return };
        doubt.unverified -= 1;
        if !is_logged {
            self.write_back(
                cx,
                serial,
                doubt.id,
                doubt.write_back.into_iter().map(Change::without_update).collect(),
            );
        } else if doubt.unverified == 0 {
            self.write_back(cx, serial, doubt.id, doubt.write_back);
        } else {
            self.verifying.insert(serial, doubt);
        }
    }

    fn resolver(&mut self, shard: ShardId) -> &mut LockResolver {
        self.resolvers.entry(shard).or_insert_with(|| LockResolver {
            scan: Step::scan_ledger(shard, self.shards),
            due_us: Some(0),
            scanned_us: None,
            deadlines_us: BTreeMap::new(),
            in_hand: BTreeMap::new(),
        })
    }

    fn handle_scan<T>(&mut self, cx: &mut Context<T>, shard: ShardId, found: Vec<Unfinished>) {
        let now_us = cx.now.mono_us;
        let mut resolver = self.resolvers.remove(&shard).expect("it sent the ledger scan");
        resolver.due_us = Some(now_us + SCAN_EVERY_US);
        // An attempt that is new to us may have been there ever since the last scan.
        let since_last = |last_us| last_us + SCAN_EVERY_US + ABANDONED_AFTER_US;
        let deadline_us =
            resolver.scanned_us.replace(now_us).map_or(0, since_last).max(now_us + GRACE_US);
        let ids: BTreeSet<_> = found.iter().map(|unfinished| &unfinished.id).collect();
        let is_part = Unfinished::may_be_incomplete(&found);
        resolver
            .deadlines_us
            .retain(|id, at_us| ids.contains(id) || is_part && now_us < *at_us + UNSEEN_KEPT_US);
        // One that has just been dealt with may still be in this scan, so its time starts
        // again.
        for (id, _) in resolver.in_hand.extract_if(.., |_, serial| {
            !self.resolving.contains_key(serial)
                && !self.verifying.contains_key(serial)
                && !self.endings.contains_key(serial)
        }) {
            resolver.deadlines_us.remove(&id);
        }
        for unfinished in found {
            let id = unfinished.id.clone();
            let deadline_us = *resolver.deadlines_us.entry(id.clone()).or_insert(deadline_us);
            if now_us < deadline_us || resolver.in_hand.contains_key(&id) {
                continue;
            }
            let serial = self.fresh_serial();
            resolver.in_hand.insert(id.clone(), serial);
            if broken(Break::UnlockWithoutAborting) && !unfinished.keys.is_empty() {
                self.unlock(cx, serial, id, [(shard, unfinished.keys)].into_iter());
                continue;
            }
            cx.send(
                Purpose::Resolve(serial),
                id.key().shard(self.shards),
                Step::Resolve.on(vec![id.key().clone()], cx.now.wall_ms),
            );
            self.resolving.insert(serial, unfinished);
        }
        self.resolvers.insert(shard, resolver);
    }

    pub fn tick<T>(&mut self, cx: &mut Context<T>, resolves: &dyn Fn(ShardId) -> bool) {
        for (serial, shard) in std::mem::take(&mut self.refused) {
            cx.send(
                Purpose::Release(serial),
                shard,
                self.endings[&serial].releases[&shard].clone(),
            );
        }
        for (shard, records) in std::mem::take(&mut self.forgettable) {
            records.chunks(FORGET_BATCH).for_each(|keys| {
                cx.send(Purpose::Forget, shard, Step::Forget.on(keys.into(), cx.now.wall_ms))
            });
        }
        for shard in (0..self.shards).filter(|&shard| resolves(shard)) {
            let resolver = self.resolver(shard);
            if resolver.due_us.take_if(|due_us| *due_us <= cx.now.mono_us).is_some() {
                cx.send(Purpose::ScanLedger, shard, resolver.scan.clone());
            }
        }
    }
}
