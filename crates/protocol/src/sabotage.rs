//! Deliberate breaks of the safety rules, to show that the checks would notice.
//!
//! They exist only with debug assertions: in a release build [`broken`] is the constant `false`,
//! and there is nothing to switch.

macro_rules! breaks {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A safety rule that can be broken. Each is described by what then goes wrong.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Break { $($(#[$doc])* $name,)* }

        impl Break {
            /// Every break there is.
            pub const ALL: &[Break] = &[$(Break::$name,)*];
        }
    };
}

breaks! {
    /// A witness accepts before its record is on disk.
    AcceptBeforeSync,
    /// A witness accepts a repeat at once, though the first copy may not be on disk.
    AcceptRepeatBeforeSync,
    /// A witness lets the disk drop the stream up to its newest records.
    StreamKeepsOnlyNewRecords,
    /// After a restart, the disk keeps the stream only for the replicas that have asked for it.
    StreamForgetsLoadedRecords,
    /// A record that is moved out of the stream is saved without its term.
    MovedRecordLosesItsTerm,
    /// A full witness evicts a record.
    EvictWhenFull,
    /// A witness accepts a record that conflicts with one it holds.
    WitnessIgnoresConflicts,
    /// The leader allows the fast path despite an uncommitted conflict.
    LeaderIgnoresConflicts,
    /// The client takes the fast path without waiting for the commit of the conflict that the
    /// commit rule names.
    ConflictNeedNotCommit,
    /// The leader allows the fast path before its barrier is committed.
    FastBeforeBarrier,
    /// A new leader tells where its log ends before it has replayed the complete writes.
    LogEndBeforeBarrier,
    /// While a tag's quorum is changing, the new quorum alone is enough.
    NewQuorumAlone,
    /// While a home's witnesses are changing, the new ones alone are enough.
    NewWitnessesAlone,
    /// A repeat may take the fast path.
    RepeatIsFast,
    /// The leader runs a write after its deadline.
    OverdueWriteRuns,
    /// A replica that has lost an election, and is handed the term, runs what was sent for it then.
    TransfereeRunsAdvanceCopy,
    /// A new leader replays a write whose deadline the log's cutoff has reached.
    ReplayIgnoresCutoff,
    /// A write takes the fast path though the cutoff has reached its deadline.
    FastBehindCutoff,
    /// A read takes the fast path though no committed cutoff lies ahead.
    ReadWithoutCutoff,
    /// A new leader replays a write that an earlier one, which served its keys, had done without.
    BacklogGrows,
    /// A new leader replays two conflicting writes, neither of which had completed.
    RivalIsReplayedToo,
    /// A transaction's decision is sent without a deadline.
    DecisionHasNoDeadline,
    /// An attempt is decided after the end of the life that its locks have stated.
    DecisionOutlivesLocks,
    /// A lock is logged under a cutoff that its attempt may outlive.
    LockOutlivesCutoff,
    /// A term's first cutoff takes no account of the locks that its leader has inherited.
    InheritedLockOutlivesCutoff,
    /// An owner gives a forwarded write a new deadline.
    OwnerRenewsDeadline,
    /// A write gets back the time for which its machine was frozen.
    FreezeRenewsDeadline,
    /// A transferee counts on from the time in the handoff entry, however long that was on its way.
    HandoffSetsClockBack,
    /// A witness records a write whose deadline is of another term.
    RecordAnyDeadline,
    /// A write takes the fast path with a later deadline than its records have.
    ExtendedDeadlineIsFast,
    /// A send under ONCE runs, however long after its token was dropped.
    LateSendRuns,
    /// The drop of a loose token makes no send late.
    LooseDropUnnoted,
    /// A send is late by the shard's present age, so a completed write may be late in its replay.
    LateByPresentAge,
    /// A lock does not ask whether the requests whose tokens it takes are late.
    LockIgnoresStamps,
    /// A send that waited for word of the shard's age is stamped as if it were made then.
    StampIgnoresWait,
    /// A leader tells clients an age that is not committed, and that its successor may fall behind.
    UncommittedAgeTold,
    /// A job goes on though one of its keys has changed.
    JobOutlivesChange,
    /// The sweep deletes what a job has staged while that job is under way.
    SweepTakesStaged,
    /// A long script may take the fast path, though no successor would replay it.
    LongScriptIsFast,
    /// So may a script that has built a key, of which the witnesses know nothing.
    BuiltKeyIsFast,
    /// A write on a built key is no conflict for its session's later writes.
    BuiltKeyIsFollowed,
    /// A script that reads a built key has no conflict with its session's uncommitted writes.
    BuiltKeyIsReadEarly,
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
    /// A connection's commands stay in order only if they share a key, and not just a tag.
    OrderByKeyAlone,
    /// A chain goes on while one of its commands is under way as a plain one.
    ChainPassesPlainCommand,
    /// A chain's command runs though the one that it depends on has failed.
    ChainGoesOnAfterFailure,
    /// A forwarded request is fast behind an uncommitted write that only its origin follows.
    FastBehindOtherCopy,
    /// A new leader replays a write ahead of one on another key that it follows.
    ReplayPassesFollowed,
    /// It drops a write that follows one which waits for a lock.
    ReplayDropsBehindStalled,
    /// A pipelined read gets no logged read, so its retry may see a later write.
    PipelinedReadNotLogged,
    /// Joined reads that have met a limit are sent again, though a write has followed them.
    JoinedReadsPartBehindWrite,
    /// A logged read hides its own conflict from the requests of its session that pass it.
    PassedLoggedReadHidesConflict,
    /// A new leader asks no witnesses.
    SkipRecovery,
    /// A new leader asks for the records of the term before its own, not of its last barrier.
    SkipBarrier,
    /// A candidate asks for the records of its last committed barrier's term, though its log has a
    /// later one.
    AskEarlyForCommittedBarrier,
    /// A new leader hears only its own witness.
    RecoverFromMinority,
    /// A new leader replays all that any witness holds.
    ReplayAnyRecord,
    /// A new leader takes a silent witness to hold nothing.
    SilenceIsAbsence,
    /// A new leader fetches only the records that could meet the quorum of a voting region.
    OnlyVotersAreHomes,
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
    CatchUpFromOlderLog,
    /// A new leader takes each voter's log to match its own, as far as it goes.
    TrustAnyLogEnd,
    /// A new leader skips a record whose holder has gone quiet.
    SkipMissingBody,
    /// A witness answers recovery before the new term is on its disk.
    ListBeforeNewTerm,
    /// A witness drops a record once the request is appended.
    DropOnAppend,
    /// A follower takes an abridged entry unchecked, though it lacks a record that it refers to.
    MissingRecordMadeUp,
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
    /// The answer to a probe confirms reads that began after the probe was sent.
    ProbeConfirmsLaterReads,
    /// A witness's answer for a run of writes takes in those between that it has not recorded.
    RecordedRunSpansGaps,
    /// A read returns an uncommitted write at once.
    ReadUncommitted,
    /// The leader runs a logged request again.
    NoDeduplication,
    /// A write whose reply has left the state for a cell looks new.
    StoredReplyLooksNew,
    /// The leader runs a second copy of a forwarded write.
    OriginNotRemembered,
    /// The leader runs a forwarded request ahead of those that its origin follows.
    OriginOrderIgnored,
    /// A forwarded write counts as run because its origin's watermark has passed it.
    WatermarkSatisfiesFollows,
    /// A new leader moves an origin's watermark before it has replayed everything.
    WatermarkBeforeBarrier,
    /// A gateway passes on an owner's refusal of a write that it has since taken back.
    LateRefusalIsFinal,
    /// A forwarded read is not logged when a command is pipelined behind it.
    ForwardedReadNotLogged,
    /// A leader runs the plain copy of a forwarded read after its logged copy.
    PlainReadRunsLate,
    /// A gateway forwards a command although its own session has an earlier one of that connection.
    ForwardOvertakesLocal,
    /// A leader takes orphans while it recovers, and so may close a session that it must replay.
    OrphansBeforeBarrier,
    /// A forgotten session looks new.
    NoHorizon,
    /// A write that has timed out is reported as not applied.
    TimeoutIsTryAgain,
    /// An expiry conflicts with nothing.
    ExpiryWithoutConflict,
    /// The deletion of a flushed key conflicts with nothing.
    FlushWithoutConflict,
    /// A new leader runs a flush before it has replayed the backlog.
    FlushBeforeReplay,
    /// A flush runs while transactions hold locks.
    FlushIgnoresLocks,
    /// A lock that is refused for its sake may complete by the fast path.
    FlushRefusalIsFast,
    /// A new leader does not take up the flush that its log has begun.
    FlushForgotten,
    /// Commands run in a shard that a flush has locked.
    ShardLockIgnored,
    /// A write takes the fast path though the release of that lock is uncommitted.
    FastBehindShardLock,
    /// A new leader replays requests in a shard that a flush has locked.
    ReplayBeneathShardLock,
    /// A read without locks takes no notice that a flush has locked a shard since its peek.
    SnapshotMissesShardLock,
    /// A function is called in a locked shard, if its request names no user's key there.
    CallIgnoresShardLock,
    /// In a cluster of one shard, a call may be fast behind an uncommitted change of functions.
    FastBehindSwitch,
    /// A replica under a lease runs a function whose change is not committed.
    LocalReadIgnoresSwitch,
    /// A new leader shuts a restore's gate before it has replayed the backlog.
    GateBeforeReplay,
    /// A write takes the fast path though the opening of a restore's gate is uncommitted.
    FastBehindGate,
    /// A replay expires keys by the new leader's clock, though the first run found them alive.
    ReplayByOwnClock,
    /// A replay goes by a date before that of an expiry which is in the log.
    ReplayBeforeLastExpiry,
    /// A write may be fast though it found a key alive that has expired by its client's clock.
    KeptKeyIsFast,
    /// A write, a decision or an expiry takes an element that a blocking pop waits for.
    WaiterIsOvertaken,
    /// A pop that is told to join the line of waiters may complete by the fast path.
    DeferralIsFast,
    /// A waiter is passed over as soon as it is absent, although it may be repeating its pop.
    RepeatLosesItsPlace,
    /// A line keeps no overflow for the waiters that are folded.
    FoldedAreOwedNothing,
    /// A new leader holds no write back for waiters before its barrier.
    NewLeaderOvertakes,
    /// A write that has been held back for waiters for 3 s runs all the same.
    HeldWriteGoesAhead,
    /// A key gets another type although its borrowers may have an element out.
    TypeChangeIgnoresBorrowers,
    /// It does so beside a GIVEUP, once the borrowers have answered.
    TypeChangeIgnoresGiveUp,
    /// It does so, where it should be refused, if a borrower or a GIVEUP takes too long.
    LateBorrowerIsIgnored,
    /// Younger waiters run while the try of a folded one may miss.
    FoldedMissIsOvertaken,
    /// A request expires a key before the barrier, where the date of that cannot be logged.
    EarlyExpiryIsUndated,
    /// A scan hides an overdue key, and logs no date for that.
    ScanIsUndated,
    /// Deadlines that a request sets are judged by the time in it, though its keys have expired by
    /// the leader's date.
    DatedByRequest,
    /// A write may be fast though the leader's date has shaped its outcome.
    DatedWriteIsFast,
    /// A host goes by its own wall clock, whatever the majority's say.
    OwnDateIsTrusted,
    /// A minority that restarts alone takes its own date, though the operator's differs.
    MinorityDateIsTrusted,
    /// A node goes by its own wall clock if one peer's date is near that.
    PeersDateBearsOutClock,
    /// A clock that has just stepped counts beside what the others said before that.
    ClocksOfTwoMomentsAgree,
    /// A node whose peers have no date counts on from its own, though it may have been frozen.
    CountOutlivesSuspension,
    /// A node keeps its date, though a peer's monotonic clock shows that its own have stood still.
    FreezeGoesUnnoticed,
    /// A node goes on after a long freeze, which may have been a revert.
    LongFrozenNodeGoesOn,
    /// A long freeze is taken for short ones, if it is learnt of from messages that have waited.
    FreezesDoNotAddUp,
    /// A client sends a request to the leader on its own machine before any other has answered.
    OwnLeaderRunsAtOnce,
    /// A held request goes to its own leader as soon as any one other machine has answered.
    FirstAnswerReleases,
    /// A read that its own leader has run at once is believed, though those answers show a freeze.
    ReadOutlivesFreeze,
    /// It is believed though they took so long that they may hide one.
    LateAnswerProvesRead,
    /// A write with a time to live goes to the witness on its own machine at once.
    OwnWitnessRecordsAtOnce,
    /// A time to live counts from the time in its request, though that has waited for longer.
    SpanCountsFromSend,
    /// A script that gives a time to live without naming one may complete by the fast path.
    UnannouncedSpanIsFast,
    /// A new leader replays such a script, by the date in its request.
    UnannouncedSpanIsReplayed,
    /// A witness records a write from the leader's region, though its date shows a freeze.
    OldWriteBesideLeaderIsRecorded,
    /// A leader runs a write up to its very deadline, though its clock may have stood still
    /// briefly.
    DeadlineHasNoMargin,
    /// It keeps its date beside a peer's that is later.
    FrozenCountIsKept,
    /// A lock does not tell by which date its absent keys may have been expired.
    LockHidesExpiry,
    /// A leader shows keys that end before the date by which its predecessor has expired others.
    ExpiryDateGoesBack,
    /// A local read shows keys that end before the date by which the leader has expired others.
    LocalReadIgnoresExpiries,
    /// A leader runs requests while it does not know the date.
    ServeWithoutDate,
    /// Tokens and watch marks are timed by the leader's wall clock.
    AgeByWallClock,
    /// A token is used again by the fast path, though the drop of its period is uncommitted.
    FastBehindTokenDrop,
    /// A new leader drops periods of tokens before its barrier.
    DropTokensBeforeBarrier,
    /// A period of tokens is dropped as soon as it has ended.
    DropTokensEarly,
    /// A new leader does not index the tokens in the uncommitted part of its log.
    InheritedTokensUnseen,
    /// A leader's cache takes a key that was not in memory for one that does not exist.
    MissIsCachedAsAbsent,
    /// A leader that steps down keeps in its cache what its uncommitted entries wrote.
    UncommittedStaysCached,
    /// A standby keeps its cache when a snapshot replaces its cells.
    CacheOutlivesSnapshot,
    /// A leader believes the cells that a dry run read, though the store has moved on since.
    StaleDryRunCounts,
    /// A restarted replica caches what the store had for a cell, though it was written since.
    RefillIgnoresWrites,
    /// A leader looks for a token only in packs, and not in a cell of its own.
    LooseTokensUnseen,
    /// A bootstrap node with an empty disk takes up its old replica ids.
    ReuseReplicaId,
    /// Empty bootstrap nodes create a cluster that nobody has asked for.
    BootstrapUnasked,
    /// The request that created a cluster is obeyed a second time.
    BootstrapRepeated,
    /// Removed nodes that reach only each other renew each other's leases on the users.
    RemovedNodeVouches,
    /// A replica that is opened from a disk takes part at once.
    TrustEveryDisk,
    /// A leader welcomes a restarted replica into the term in which it may have forgotten things.
    WelcomeInOldTerm,
    /// A leader that only a majority elected welcomes before it has committed anything.
    WelcomeBeforeCommit,
    /// A voter in one half of a joint configuration leads the first term that it wins.
    HalfVoterWinsOnce,
    /// A welcomed replica is sure before it has the barrier.
    SureOnceWelcomed,
    /// A doubted replica's vote counts towards a majority.
    CountDoubtedVotes,
    /// A doubted candidate counts its own vote towards a majority.
    DoubtedCandidateWins,
    /// A voter repeats its vote for a candidate that may have forgotten that it won.
    RepeatVoteForDoubted,
    /// A candidate counts the votes that an earlier run of it was given.
    CountVotesForEarlierBoot,
    /// A mute candidate acknowledges the entries with which a voter has caught it up.
    MuteConfirmsCatchUp,
    /// A restarted replica takes a hung voter's entries, though its log has changed meanwhile.
    ExtensionReplacesEntries,
    /// A node says that a replica is lost, though the candidate lacks a change that it has noted.
    ReplacedCountsAsLost,
    /// A node says that a replica is lost, though it has no note of that replica.
    UnnotedCountsAsLost,
    /// A process goes on although a peer has heard more from it than it remembers.
    ReceiptsUnchecked,
    /// A reverted process goes on although a peer has heard a later process of its node.
    LaterProcessUnnoticed,
    /// A barred voter is sent the log.
    SendToBarred,
    /// A barred voter's vote counts towards a majority.
    CountBarredVotes,
    /// A barred voter's record completes a write.
    CountBarredWitness,
    /// A voter is excused before a majority knows that it is barred.
    ExcuseBeforeCommit,
    /// A voter is excused before the writes that it may have witnessed have been recovered.
    ExcuseBeforeBarrier,
    /// A new leader looks for the stalled writes in the witnesses, though its log has them.
    AskWitnessesForStalled,
    /// A voter's bar is lifted before a majority knows that it is no longer excused.
    UnbarBeforeCommit,
    /// The operator's word lifts a fence though it names no voter as lost.
    OverruleForTheSilent,
    /// The operator's word lifts a fence though the voters that it names as lost are barred.
    OverruleForTheBarred,
    /// A node leaves the note of a clean stop though a replica of it is doubted.
    DoubtedLeavesNote,
    /// That note counts although the log beside it is of another age.
    NoteFitsAnyLog,
    /// It counts although its custodians have heard the node run since.
    NoteServesTwice,
    /// It counts although a custodian has restarted, and so forgotten whom it has heard.
    RestartedCustodianConfirms,
    /// A node leaves the counts of its last run on the disk, and goes by them again after a crash.
    CountsServeTwice,
    /// It goes by them even once it has caught up, though they may be from an old copy.
    CountsOutliveRecovery,
    /// A note counts although a custodian is silent.
    SilentCustodianConfirms,
    /// The operator's word lets a node in that no custodian has heard since its clean stop.
    TrustBehindCustodians,
    /// A replica resumes after a clean stop although its shard has held an election.
    ResumeAfterElection,
    /// It resumes although a later run of it has been readmitted.
    ResumeAfterReadmission,
    /// It resumes although the voters have changed.
    ResumeAfterChange,
    /// It resumes by the word of a voter that its log bars.
    ResumeByBarred,
    /// It resumes by the word of a voter that may have an old disk itself.
    ResumeByDoubted,
    /// Stopped replicas resume by each other's word, though a later run of one has been readmitted.
    ResumeJointlyAcrossFences,
    /// A restarted replica is readmitted before the entry for that is committed.
    ReadmitBeforeCommit,
    /// A readmitted replica is sure before it has that entry.
    SureOnceReadmitted,
    /// A readmitted replica commits as far as its earlier run has confirmed the log.
    CommitByEarlierRun,
    /// A write that was sent before a witness was readmitted counts that witness.
    CountEarlierRun,
    /// A client that sends a write again does not say in which view it first did.
    ResendLooksNew,
    /// A witness lists the records on a disk from before its readmission.
    ListEarlierRun,
    /// A doubted witness does not save how old its records are before its log grows.
    LeaveRecordsUndated,
    /// A doubted replica confirms the term of a read.
    DoubtedConfirmsReads,
    /// A doubted witness records writes.
    DoubtedRecords,
    /// A witness records in a term whose leader it has not heard.
    RecordWithoutLeader,
    /// A doubted witness's list counts towards a majority.
    BelieveDoubtedLists,
    /// With everybody's lists, a write is discarded because one witness lacks it.
    DoubtedListVetoes,
    /// While a voter is replaced, clients do without its incoming voter's answers.
    OldVoterCountsAlone,
    /// While a voter is replaced, its incoming voter's answers are enough.
    IncomingVoterCountsAlone,
    /// A new leader asks an incoming voter for records that clients did not wait for it to have.
    RecoverFromAnyIncomingVoter,
    /// A leader goes on serving until it hears from its transferee.
    ServeAfterHandoff,
    /// A transferee that restarts takes up the term again.
    AcceptHandoffAfterRestart,
    /// The client counts answers from replicas that are not the view's voters.
    CountAnyReplica,
    /// A committed transaction unlocks its other shards without writing to them.
    SkipWriteBack,
    /// A commit's record is deleted before its locks are released.
    ForgetBeforeRelease,
    /// A lock resolver unlocks an old transaction without first forbidding its commit.
    UnlockWithoutAborting,
    /// A lock resolver unlocks a committed transaction as if it had aborted.
    ResolverIgnoresCommit,
    /// An abort's record expires, and nothing takes its place.
    NoAbortHorizon,
    /// A pipelined transaction commits even if the one before it did not.
    DecideOutOfOrder,
    /// A transaction starts before its stream's earlier commands on its tags are complete.
    TransactionOvertakes,
    /// The coordinator takes a line for idle as soon as its sessions have answered at all.
    BusyLineIsNotWatched,
    /// It still takes a line for idle after it has passed a plain command of that line on.
    PassedOnIsNotWatched,
    /// A leader sends the home shard a locked key's value before the lock is committed.
    GrantBeforeCommit,
    /// It sends the value that the lock first read, though the key has since been written beneath
    /// the lock.
    GrantStaleValues,
    /// It sends the value of a write beneath the lock before that write is committed.
    GrantUncommittedValues,
    /// It lets writes run beneath a lock whose values it has sent.
    LockStaysProvisional,
    /// It sends them while a write beneath the lock that changed nothing is uncommitted.
    GrantPassesNoOp,
    /// A decision beneath a lock may complete by the fast path, though its replay would be blocked.
    DecisionBeneathLockIsFast,
    /// A step may complete by the fast path though an early lock or a release on its keys is
    /// uncommitted.
    StepIgnoresLockChange,
    /// A new leader does not replay a write that meets a lock.
    ReplaySkipsLockedKey,
    /// A write takes the fast path while a successor may find its key listed as long locked.
    FastBehindLastingLock,
    /// It goes on to replay or run others on the keys of a write that waits for a lock.
    ReplayPassesStalledWrite,
    /// The home shard has the others write back and unlock before its decision is committed.
    ReleaseBeforeCommit,
    /// A client takes a staged decision for a commit, without the answers to its locks.
    StagedIsCommitted,
    /// It takes a lock that was lost and then taken again for the one that the decision was staged
    /// on.
    AnyReceiptWillDo,
    /// The home shard has a staged decision written back before its locks are confirmed.
    StagedReleaseUnconfirmed,
    /// It has that done before the decision itself is committed.
    StagedReleaseBeforeCommit,
    /// A lock resolver writes a staged decision back without asking whether its locks were
    /// committed.
    ResolverTrustsStaged,
    /// A lock resolver undoes a staged decision without asking.
    ResolverUndoesStaged,
    /// A read without locks takes a staged decision for a commit.
    SnapshotTrustsStaged,
    /// An early decision may complete by the fast path, though no witness has the values that it
    /// used.
    EarlyDecisionIsFast,
    /// A session's later step counts on following its early decision, whose keys the client never
    /// named.
    EarlyDecisionIsFollowed,
    /// A read without locks does not check that the keys it saw first are unchanged.
    SnapshotIgnoresChange,
    /// It believes leaders that have not committed what they showed, and may have been deposed.
    SnapshotUnconfirmed,
    /// It takes a locked key's old value, though the lock's holder may have committed.
    SnapshotIgnoresLocks,
    /// It takes a writer's lock, like a reader's, for no change of the key.
    SnapshotMissesLock,
    /// It starts before its stream's earlier transactions on its tags have ended.
    SnapshotOvertakes,
    /// It is believed though it saw an earlier instant than the read before it in its stream.
    SnapshotGoesBack,
    /// It is believed though the read before it in its stream must be taken again.
    SnapshotOutlivesFailure,
    /// A leader commits an entry that a lease holder lacks.
    CommitIgnoresHolders,
    /// A client takes such an entry for committed, on the word of a majority.
    DirectAckIgnoresHolders,
    /// A write completes by the fast path without the record of a holder that reads its keys.
    FastWithoutReaders,
    /// A write of a global tag needs the record of its home's holder alone.
    GlobalTagHasOneReader,
    /// A write completes before an earlier flush, or read of its key, that a holder still denies.
    WriteOvertakesLateRead,
    /// A read of several shards checks its keys before the holders have what it has seen.
    PeekIgnoresHolders,
    /// It does so if it has seen only the receipt of a lock that a holder lacks.
    PeekIgnoresReceipts,
    /// A new leader does not wait for the holders that its log lists.
    NewLeaderForgetsHolders,
    /// A leader stops waiting for a holder whose lease is still running.
    HolderDroppedEarly,
    /// A lease is granted before the entry that names its holder is committed.
    LeaseBeforeNamingCommits,
    /// A leader grants a lease without asking a majority whether it still leads.
    LeaseWithoutMajority,
    /// A lease reaches beyond the committed cutoff, so an overdue write is replayed after a read.
    LeaseWithoutCutoff,
    /// A lease is renewed while the log is stalled, so an overdue write commits after a read.
    LeaseWhileLogLags,
    /// A write runs so near its deadline that a holder may read without it afterwards.
    DeadlineIgnoresLeases,
    /// A decision is staged so near its deadline that a holder may read without its lock.
    StagedIgnoresLeases,
    /// A holder reads however old its lease is.
    LeaseNeverEnds,
    /// A holder goes by its monotonic clock alone, which stands still in a suspend.
    LeaseIgnoresSuspend,
    /// Under `two-clocks`, a holder goes by its own clock alone.
    NoSecondClock,
    /// A read is confirmed by a time that the neighbour told before the read had run.
    OldTimeConfirmsRead,
    /// A gateway's clock times a lease from a reading that came after the lease was asked for.
    GatewayCountsFromAnyTime,
    /// The gateway of a holder's own process serves as its second clock.
    OwnGatewayIsSecondClock,
    /// A holder reads a tag that is at home elsewhere.
    LocalReadAwayFromHome,
    /// A holder reads a key although its witness has a write that its log lacks.
    LocalReadIgnoresRecords,
    /// It does so once it has heard that the write is complete.
    LocalReadLacksCompleteWrite,
    /// A holder shows a change that is neither committed nor complete.
    LocalReadShowsUncommitted,
    /// A holder reads during a flush or a restore.
    LocalReadIgnoresFlush,
    /// A holder shows a write from behind a backup's marker, before all shards have logged theirs.
    LocalReadPassesBackup,
    /// A local read overtakes a write that was pipelined before it.
    LocalReadOvertakes,
    /// A write overtakes a local read that was pipelined before it.
    WriteOvertakesLocalRead,
}

#[cfg(debug_assertions)]
thread_local!(static ACTIVE: std::cell::Cell<Option<Break>> = named_by_environment().into());

/// This is how `scripts/break-real-cluster` reaches every thread of a server built with
/// `--profile sim`.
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

/// Whether this rule is broken on this thread.
#[cfg(debug_assertions)]
pub fn broken(rule: Break) -> bool {
    ACTIVE.get() == Some(rule)
}

/// No rule is ever broken in a release build.
#[cfg(not(debug_assertions))]
pub const fn broken(_: Break) -> bool {
    false
}
