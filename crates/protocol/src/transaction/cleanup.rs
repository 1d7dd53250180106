//! What follows a decision: writing back, unlocking, and deleting the record.
//!
//! A coordinator does this for its own attempts. A *patrol* does it for those that have been in a shard's
//! ledger for too long, after making sure that they can no longer commit. Doing it twice is harmless, and a
//! patrol that suspects a live attempt costs it one retry.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::transaction::{AttemptId, Change, Step, StepReply, Unfinished};
use onetrip_commands::{Command, Key};

use super::{Context, Purpose, Serial, Ticket};
use crate::ids::ShardId;
use crate::sabotage::{Break, broken};

const SURVEY_EVERY_US: u64 = 400_000;
/// With a survey on either side of it and three round trips, this keeps an abandoned lock under 5 s.
const ABANDONED_AFTER_US: u64 = 2_200_000;
/// The least that an attempt is given. A patrol that has not looked for long, such as a new leader's, can't
/// tell old attempts from young ones, and must not start their time afresh whenever the leader moves.
const GRACE_US: u64 = 700_000;
const FORGET_BATCH: usize = 256;

pub struct Cleanup {
    shards: u16,
    next_serial: Serial,
    endings: BTreeMap<Serial, Ending>,
    /// Releases that were refused, to be sent again at the next tick.
    refused: Vec<(Serial, ShardId)>,
    /// Records to delete at the next tick, by shard. If that fails, a patrol finds the commits among them.
    forgettable: BTreeMap<ShardId, Vec<Key>>,
    patrols: BTreeMap<ShardId, Patrol>,
    /// Suspects whose records are being asked for.
    resolving: BTreeMap<Serial, Unfinished>,
}

struct Ending {
    /// The releases that are not yet complete.
    releases: BTreeMap<ShardId, Command>,
    /// The commit whose record goes after them.
    commit: Option<AttemptId>,
}

struct Patrol {
    survey: Command,
    /// `None` while a survey is under way.
    due_us: Option<u64>,
    /// When the last survey was answered.
    surveyed_us: Option<u64>,
    /// When each attempt of the last survey counts as abandoned. Only this machine's own clock is involved.
    deadlines_us: BTreeMap<AttemptId, u64>,
    /// Those being dealt with. The shard that they depend on may be down for long, and is asked only once.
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
            patrols: BTreeMap::new(),
            resolving: BTreeMap::new(),
        }
    }

    pub fn pending(&self) -> usize {
        self.endings.len() + self.resolving.len() + self.forgettable.len()
    }

    /// Writes back a committed attempt.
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

    fn write_back<T>(&mut self, cx: &mut Context<T>, serial: Serial, id: AttemptId, write_back: Vec<Change>) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for change in write_back {
            let change = if broken(Break::SkipWriteBack) { change.without_update() } else { change };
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
                releases: parts.map(|(shard, keys)| (shard, step.on(keys, cx.now.wall_ms))).collect(),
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
                let mut ending = self.endings.remove(&serial).expect("it has a release outstanding");
                ending.releases.remove(&shard);
                self.keep_or_close(serial, ending);
            }
            (Purpose::Resolve(serial), reply) => {
                let Unfinished { id, keys } = self.resolving.remove(&serial).expect("it was asked about");
                match reply {
                    Some(StepReply::Committed { write_back, .. }) if !broken(Break::PatrolIgnoresCommit) => {
                        self.write_back(cx, serial, id, write_back);
                    }
                    Some(_) => {
                        let shard = keys.first().map(|key| key.shard(self.shards));
                        self.unlock(cx, serial, id, shard.map(|shard| (shard, keys)).into_iter());
                    }
                    None => {}
                }
            }
            (Purpose::Survey, Some(StepReply::Unfinished(found))) => self.handle_survey(cx, shard, found),
            (Purpose::Survey, _) => self.patrol(shard).due_us = Some(cx.now.mono_us + SURVEY_EVERY_US),
            (Purpose::Forget | Purpose::Attempt(_), _) => {}
        }
    }

    fn patrol(&mut self, shard: ShardId) -> &mut Patrol {
        self.patrols.entry(shard).or_insert_with(|| Patrol {
            survey: Step::survey(shard, self.shards),
            due_us: Some(0),
            surveyed_us: None,
            deadlines_us: BTreeMap::new(),
            in_hand: BTreeMap::new(),
        })
    }

    fn handle_survey<T>(&mut self, cx: &mut Context<T>, shard: ShardId, found: Vec<Unfinished>) {
        let now_us = cx.now.mono_us;
        let mut patrol = self.patrols.remove(&shard).expect("it sent the survey");
        patrol.due_us = Some(now_us + SURVEY_EVERY_US);
        // A newcomer may have been there ever since the last survey.
        let since_last = |last_us| last_us + SURVEY_EVERY_US + ABANDONED_AFTER_US;
        let deadline_us = patrol.surveyed_us.replace(now_us).map_or(0, since_last).max(now_us + GRACE_US);
        let ids: BTreeSet<_> = found.iter().map(|unfinished| &unfinished.id).collect();
        patrol.deadlines_us.retain(|id, _| ids.contains(id));
        // One that has just been dealt with may still be in this survey, so its time starts again.
        for (id, _) in patrol.in_hand.extract_if(.., |_, serial| {
            !self.resolving.contains_key(serial) && !self.endings.contains_key(serial)
        }) {
            patrol.deadlines_us.remove(&id);
        }
        for unfinished in found {
            let id = unfinished.id.clone();
            let deadline_us = *patrol.deadlines_us.entry(id.clone()).or_insert(deadline_us);
            if now_us < deadline_us || patrol.in_hand.contains_key(&id) {
                continue;
            }
            let serial = self.fresh_serial();
            patrol.in_hand.insert(id.clone(), serial);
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
        self.patrols.insert(shard, patrol);
    }

    pub fn tick<T>(&mut self, cx: &mut Context<T>, patrols: &dyn Fn(ShardId) -> bool) {
        for (serial, shard) in std::mem::take(&mut self.refused) {
            cx.send(Purpose::Release(serial), shard, self.endings[&serial].releases[&shard].clone());
        }
        for (shard, records) in std::mem::take(&mut self.forgettable) {
            records.chunks(FORGET_BATCH).for_each(|keys| {
                cx.send(Purpose::Forget, shard, Step::Forget.on(keys.into(), cx.now.wall_ms))
            });
        }
        for shard in (0..self.shards).filter(|&shard| patrols(shard)) {
            let patrol = self.patrol(shard);
            if patrol.due_us.take_if(|due_us| *due_us <= cx.now.mono_us).is_some() {
                cx.send(Purpose::Survey, shard, patrol.survey.clone());
            }
        }
    }
}
