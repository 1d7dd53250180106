//! Deliberate breaks of the safety rules, to show that the checks would notice.
//!
//! They exist only with debug assertions: in a release build [`broken`] is the constant `false`, and
//! there is nothing to switch.

macro_rules! breaks {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Break { $($(#[$doc])* $name,)* }

        impl Break {
            pub const ALL: &[Break] = &[$(Break::$name,)*];
        }
    };
}

breaks! {
    /// A witness accepts before its record is on disk.
    AcceptBeforeSync,
    /// A witness accepts a repeat at once, though the first copy may not be on disk.
    AcceptRepeatBeforeSync,
    /// A full witness evicts a record.
    EvictWhenFull,
    /// A witness accepts a record that conflicts with one it holds.
    WitnessIgnoresConflicts,
    /// The leader gives a fast verdict despite an uncommitted conflict.
    VerdictIgnoresConflicts,
    /// The leader gives fast verdicts before its barrier is committed.
    VerdictBeforeBarrier,
    /// While a tag's rule is changing, the new rule alone is enough.
    VerdictDuringRuleChange,
    /// A repeat gets a fast verdict.
    RepeatIsFast,
    /// A long script gets a fast verdict, though no successor would replay it.
    LongScriptIsFast,
    /// A write that changed nothing gets no log entry.
    SkipLoggingNoOps,
    /// The client counts accepts of any term.
    MixTerms,
    /// A plain majority stands in for the superquorum.
    MajorityForSuperquorum,
    /// The client counts direct acknowledgements of any term.
    DirectAckAnyTerm,
    /// A follower reports its last index instead of the index that matches.
    DirectAckLastIndex,
    /// A follower acknowledges to clients before its disk has the entries.
    DirectAckBeforeSync,
    /// The client believes a commit index of any term.
    CommittedAnyTerm,
    /// Any majority stands in for a tag's named witnesses.
    AnyMajorityForNamed,
    /// The leader runs a request before those it follows.
    IgnoreFollows,
    /// A request completes before those it follows.
    CompleteBeforeFollowed,
    /// A pipelined read gets no shadow, so its retry may see a later write.
    NoShadowRead,
    /// A read that passes a shadow counts on it all the same, to have waited for conflicts.
    PassedShadowHidesConflict,
    /// A new leader asks no witnesses.
    SkipRecovery,
    /// A new leader asks for the records of the term before its own, not of its last barrier.
    SkipBarrier,
    /// A candidate asks for the records of its last committed barrier's term, though its log has a later one.
    AskEarlyForCommittedBarrier,
    /// A new leader hears only its own witness.
    RecoverFromMinority,
    /// A new leader replays all that any witness holds.
    ReplayAnyRecord,
    /// A new leader takes a silent witness to hold nothing.
    SilenceIsAbsence,
    /// A new leader replays a request without those it follows.
    ReplayIgnoresFollows,
    /// A new leader replays each session backwards.
    ReplayOutOfOrder,
    /// A new leader runs a request before it has replayed the backlog on its keys.
    ServeBeforeReplay,
    /// It replays the backlog on one key without what lies before that on other keys.
    ReplayOneKeyAlone,
    /// It logs that a session's writes are complete, though some are yet to be replayed.
    CompletedPassesBacklog,
    /// It moves a home before its barrier.
    MoveHomeBeforeBarrier,
    /// A voter passes on entries that the current term's leader may not have had.
    SponsorWithOlderLog,
    /// A new leader takes each voter's log to match its own, as far as it goes.
    TrustAnyLogEnd,
    /// A new leader skips a record whose holder has gone quiet.
    SkipMissingBody,
    /// A witness answers recovery before the new term is on its disk.
    ListBeforeNewTerm,
    /// A witness drops a record once the request is appended.
    DropOnAppend,
    /// A witness drops its records when the term changes.
    DropOnNewTerm,
    /// A witness drops old records instead of offering them to the leader.
    DropOnTimer,
    /// A witness forgets its records when it restarts.
    DropOnRestart,
    /// A read completes without a majority's term.
    ReadWithoutQuorum,
    /// A read is confirmed by replicas of any term.
    ProbeAnyTerm,
    /// A read returns an uncommitted write at once.
    ReadUncommitted,
    /// The leader runs a logged request again.
    NoDeduplication,
    /// A forgotten session looks new.
    NoHorizon,
    /// A write that has timed out is reported as not applied.
    TimeoutIsTryAgain,
    /// An expiry conflicts with nothing.
    ExpiryWithoutConflict,
    /// A founder with an empty disk takes up its old replica ids.
    ReuseReplicaId,
    /// A founder keeps no note that its cluster has added nodes, so once emptied it may found a second.
    ForgetGrowth,
    /// Peers vouch for an old copy of a disk.
    TrustOldDisk,
    /// While a voter is replaced, clients do without its twin's answers.
    OldVoterCountsAlone,
    /// While a voter is replaced, its twin's answers are enough.
    TwinCountsAlone,
    /// A new leader asks a twin for records that clients did not wait for it to have.
    RecoverFromAnyTwin,
    /// A leader goes on serving until it hears from its heir.
    ServeAfterBequest,
    /// An heir that restarts takes up the term again.
    InheritAfterRestart,
    /// The client counts answers from replicas that are not the view's voters.
    CountAnyReplica,
    /// A committed transaction unlocks its other shards without writing to them.
    SkipWriteBack,
    /// A commit's record is deleted before its locks are released.
    ForgetBeforeRelease,
    /// A patrol unlocks an old transaction without first forbidding its commit.
    UnlockWithoutAborting,
    /// A patrol unlocks a committed transaction as if it had aborted.
    PatrolIgnoresCommit,
    /// An abort's record expires, and nothing takes its place.
    NoAbortHorizon,
    /// A pipelined transaction commits even if the one before it did not.
    DecideOutOfTurn,
    /// A transaction starts before its stream's earlier commands on its keys are complete.
    TransactionOvertakes,
}

#[cfg(debug_assertions)]
thread_local!(static ACTIVE: std::cell::Cell<Option<Break>> = named_by_environment().into());

/// This is how `scripts/break-real-cluster` reaches every thread of a server built with `--profile sim`.
#[cfg(debug_assertions)]
fn named_by_environment() -> Option<Break> {
    let name = std::env::var("ONETRIP_BREAK").ok()?;
    let rule = Break::ALL.iter().find(|rule| format!("{rule:?}") == name);
    Some(*rule.expect("ONETRIP_BREAK names no rule"))
}

/// Switches one break on for this thread.
#[cfg(debug_assertions)]
pub fn set(rule: Option<Break>) {
    ACTIVE.set(rule);
}

#[cfg(debug_assertions)]
pub fn broken(rule: Break) -> bool {
    ACTIVE.get() == Some(rule)
}

#[cfg(not(debug_assertions))]
pub const fn broken(_: Break) -> bool {
    false
}
