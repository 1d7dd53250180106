//! Counts of what the schedules reached. A check that never meets a hard case proves nothing about
//! it.

use std::fmt;

use onetrip_commands::late;
use onetrip_commands::transaction::StepReply;
use onetrip_protocol::client::Role;
use onetrip_protocol::message::{ClientBody, WriteResult};
use onetrip_protocol::replica::Status;

use crate::world::Kind;

macro_rules! stats {
    ($($stat:ident)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Stat { $($stat),* }

        impl Stat {
            pub const ALL: &[Stat] = &[$(Stat::$stat),*];
        }
    };
}

stats! {
    Events SimulatedMs
    FastWrites OrderedWrites FastReads OrderedReads TryAgains Unknowns
    Scripts Flushes Transactions EarlyLocks GaveWay Unassisted ReadsWithoutLocks Staged
    FunctionChanges StagedVerified StagedLost WritesBeneathLocks StalledReplays
    OnceRepeats LateSendsRefused TokensFoundInUse TokensUsedAgain WatchesFailed
    Crashes GracefulStops ClientDeaths DisksWiped LastBootstrapNodesWiped DisksRolledBack
    RollBacksHidden OldDisksFoundOut DisksTrusted MapChanges Ambushes
    ForwardedToOwners CopiesNotRun LastingFaults Resignations SlowSamples
    RollBacksUnseen RestartsInOutages TermsForRestarts VotersFenced Readmissions StoppedDisksPutBack
    StartsAsLeft
    Elections RecoveryQuestions RecoveredWrites ReplaysCompared RepeatedWrites OrphanOffers
    PreVoteCatchUps HandoffsAccepted Forwarded
    TermsReturned ServedDuringReplay IncomingVotersCounted AbortsExpired DecisionsTooOld
    LeaderConflicts WitnessConflicts WitnessFull LeaderFull HeldForFollowers QuorumChanging
    BeforeBarrier ColdRequests MissedRecords RecordsMoved
    LogsCompacted SnapshotsInstalled SnapshotsFailed Joins VoterChangesSaved ReplicasRetired
    ScriptsHeld ScriptsMissed StoresCompared LocalReads Freezes WaitersServed WaitsTimedOut
    Grants
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    totals: [u64; Stat::ALL.len()],
    /// In how many of the merged schedules each was met.
    schedules_with: [u64; Stat::ALL.len()],
    schedules: u64,
}

impl Default for Coverage {
    fn default() -> Coverage {
        Coverage { totals: [0; _], schedules_with: [0; _], schedules: 0 }
    }
}

impl Coverage {
    pub fn total(&self, stat: Stat) -> u64 {
        self.totals[stat as usize]
    }

    pub fn count(&mut self, stat: Stat) {
        self.add(stat, 1);
    }

    pub fn add(&mut self, stat: Stat, amount: u64) {
        self.totals[stat as usize] += amount;
    }

    pub fn count_message(&mut self, kind: Kind) {
        match kind {
            Kind::ListRecords => self.count(Stat::RecoveryQuestions),
            Kind::Orphans => self.count(Stat::OrphanOffers),
            Kind::Forwarded => self.count(Stat::Forwarded),
            Kind::Forward => self.count(Stat::ForwardedToOwners),
            Kind::Credit => self.count(Stat::Grants),
            Kind::LockNews => self.count(Stat::EarlyLocks),
            Kind::PreVoteCatchUp => self.count(Stat::PreVoteCatchUps),
            _ => {}
        }
    }

    pub fn count_answer(&mut self, answer: &ClientBody) {
        let reply = match answer {
            ClientBody::Script { is_held, .. } => {
                return self.add(if *is_held { Stat::ScriptsHeld } else { Stat::ScriptsMissed }, 1);
            }
            ClientBody::Executed { result, position, .. } => {
                self.add(Stat::CopiesNotRun, (*result == WriteResult::NotRun).into());
                let refusals = [late::REFUSAL, onetrip_protocol::deadline::REFUSAL];
                let is_late =
                    |reply: &[u8]| refusals.iter().any(|it| reply.ends_with(it.as_bytes()));
                let is_late = matches!(result, WriteResult::Reply(reply) if is_late(reply));
                self.add(Stat::LateSendsRefused, is_late.into());
                self.add(Stat::ServedDuringReplay, position.view.is_recovering().into());
                let (Some(Role::Steps), WriteResult::Reply(reply)) =
                    (Role::of_answer(answer), result)
                else {
                    return;
                };
                reply
            }
            ClientBody::ReadValue { result: WriteResult::Reply(reply), .. }
                if Role::of_answer(answer) == Some(Role::Steps) =>
            {
                reply
            }
            _ => return,
        };
        self.count(match StepReply::decode(reply) {
            Some(StepReply::TooOld { .. }) => Stat::DecisionsTooOld,
            Some(StepReply::Staged(..)) => Stat::Staged,
            Some(StepReply::Verified(true)) => Stat::StagedVerified,
            Some(StepReply::Verified(false)) => Stat::StagedLost,
            Some(StepReply::GaveWay) => Stat::GaveWay,
            Some(StepReply::Unassisted) => Stat::Unassisted,
            Some(StepReply::Evaluated { .. }) => Stat::ReadsWithoutLocks,
            _ => return,
        });
    }

    /// Once for each replica, when it stops.
    pub fn add_replica(&mut self, Status { counters, .. }: &Status) {
        self.add(Stat::Elections, counters.elections_won);
        self.add(Stat::HandoffsAccepted, counters.handoffs_accepted);
        self.add(Stat::RecoveredWrites, counters.recovered_writes);
        self.add(Stat::StalledReplays, counters.stalled_replays);
        self.add(Stat::WritesBeneathLocks, counters.writes_beneath_locks);
        self.add(Stat::RepeatedWrites, counters.repeated_writes);
        self.add(Stat::LeaderConflicts, counters.slow_conflict);
        self.add(Stat::WitnessConflicts, counters.witness_conflicts);
        self.add(Stat::WitnessFull, counters.witness_full);
        self.add(Stat::MissedRecords, counters.missed_records);
        self.add(Stat::LeaderFull, counters.refused_full);
        self.add(Stat::HeldForFollowers, counters.held_for_followers);
        self.add(Stat::QuorumChanging, counters.slow_quorum_changing);
        self.add(Stat::BeforeBarrier, counters.slow_new_leader);
        self.add(Stat::ColdRequests, counters.cold_requests);
        self.add(Stat::SnapshotsInstalled, counters.snapshots_installed);
    }

    pub fn add_schedule(&mut self, schedule: &Coverage) {
        self.schedules += 1;
        for (stat, &total) in schedule.totals.iter().enumerate() {
            self.totals[stat] += total;
            self.schedules_with[stat] += u64::from(total > 0);
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<22}{:>14}  in schedules", "", "total")?;
        Stat::ALL.iter().try_for_each(|&stat| {
            let share =
                100.0 * self.schedules_with[stat as usize] as f64 / self.schedules.max(1) as f64;
            writeln!(f, "{:<22}{:>14}  {share:>5.1}%", format!("{stat:?}"), self.total(stat))
        })
    }
}
