# Checking the rules exhaustively

The simulator samples runs of the real code. It can't show that a rule is right, and three of ours
had no proof behind them: any two writes of one session pass for non-conflicting; a replacement of
voters resumes the fast path *in the same term*; and transactions across shards. `crates/model`
restates the rules in [stateright](https://crates.io/crates/stateright) and tries every interleaving
at small bounds.

    cargo run --release -p onetrip-model                    # everything: 10.5 minutes on 6 threads, 3.5 GB
    cargo run --release -p onetrip-model -- --quick         # what ./test runs: 41 s on 2 cores
    cargo run --release -p onetrip-model -- --trace DropOn  # with the counterexamples of matching breaks

## Three models, not one
A log on each of five replicas, times their witness records, looked far too large, so we never tried
it. Instead:
- `direct_acks` is Raft with real logs. It shows that an answer acknowledged by a majority in its
  own term is in every later leader's log.
- `shard` takes that for granted, keeps one log for each leader, and adds witnesses, recovery,
  following, rules, reads and replacements.
- `transaction` takes linearizable shards for granted.

Each module's header says what it abstracts and why that loses nothing. Those arguments are by hand.

## Results
No invariant is violated in any configuration. Each must also reach its examples (the last leader
rescues an acknowledged write, a leader inherits half a recovery, a write is rescued after the
replacement, and so on), or it fails as empty. Times are on 6 threads of a busy machine. States are
counted after replicas that nothing tells apart are merged. The rows for moves and first homes were
run again once writes could be fast under both homes' rules.

"Overlap" lets deposed leaders and their witnesses carry on. The last leader only recovers, except
under "all serve".

| configuration | states | seconds | quick |
|---|--:|--:|---|
| superquorum: 5 replicas, 2 writes, 3 leaders | 64,879 | 0.3 | yes |
| superquorum: 3 replicas, 2 writes, 3 leaders, overlap | 1,101,728 | 1.0 | yes |
| superquorum: 5 replicas, 3 writes, 2 leaders | 3,165 | 0.0 | yes |
| superquorum: 5 replicas, 2 writes, 3 leaders, overlap | 48,057,863 | 72.6 |  |
| superquorum: 3 replicas, 2 writes, 4 leaders | 3,061,775 | 11.4 |  |
| superquorum: 3 replicas, 3 writes, 3 leaders | 1,273,068 | 4.1 |  |
| following: 3 replicas, 2 writes, 3 leaders, overlap | 1,392,975 | 1.9 | yes |
| following: 5 replicas, 3 writes, 2 leaders | 2,219 | 0.0 | yes |
| following: 3 replicas, 3 writes, 2 leaders, all serve | 37,170,326 | 57.9 |  |
| following: 3 replicas, 3 writes, 3 leaders | 3,044,944 | 9.8 |  |
| following: 5 replicas, 2 writes, 3 leaders | 391,792 | 2.2 |  |
| following across keys: 3 replicas, 3 writes, 3 leaders | 2,168,524 | 11.6 |  |
| move: 3 replicas, 2 writes, 3 leaders | 361,335 | 1.2 | yes |
| move, rename: 5 replicas, 2 writes, 2 leaders | 13,377 | 0.1 | yes |
| move, rename: 5 replicas, 1 writes, 3 leaders | 140,013 | 0.8 | yes |
| first home: 5 replicas, 2 writes, 2 leaders | 11,300 | 0.1 | yes |
| home vacated: 5 replicas, 2 writes, 2 leaders | 8,985 | 0.1 | yes |
| two tags: 5 replicas, 3 writes, 2 leaders | 137,674 | 1.0 | yes |
| first home: 5 replicas, 2 writes, 3 leaders | 9,562,512 | 39.4 |  |
| move: 5 replicas, 2 writes, 3 leaders | 10,203,234 | 42.8 |  |
| move while following: 3 replicas, 2 writes, 3 leaders | 826,593 | 2.6 |  |
| read: 3 replicas, 1 writes, 2 leaders, all serve | 239,952 | 0.5 | yes |
| read: 3 replicas, 2 writes, 2 leaders, overlap | 440,589 | 0.9 | yes |
| read: 3 replicas, 1 writes, 3 leaders, overlap | 1,772,124 | 4.2 |  |
| read: 3 replicas, 2 writes, 2 leaders, all serve | 16,238,372 | 48.5 |  |
| read, incoming voter: 3 replicas, 1 writes, 2 leaders, all serve (on 10 threads) | 65,808,444 | 142.6 |  |
| replacement: 3 replicas, 1 writes, 3 leaders | 65,704 | 0.4 | yes |
| replacement: 5 replicas, 2 writes, 2 leaders | 15,901 | 0.1 | yes |
| replacement: 3 replicas, 1 writes, 3 leaders, overlap (on 24 threads) | 11,674,540 | 6.4 |  |
| replacement: 3 replicas, 2 writes, 3 leaders (on 24 threads) | 19,681,873 | 26.4 |  |
| replacement: 5 replicas, 1 writes, 3 leaders | 138,984 | 0.5 |  |
| handoffs: 3 replicas, 2 writes, 3 leaders | 2,847,860 | 5.8 |  |
| serving during replay: 3 replicas, 3 writes, 3 leaders, named witnesses | 10,742,777 | 38.4 |  |
| direct acks: 3 replicas, 2 entries a term | 1,051,849 | 1.6 | yes |
| direct acks: 5 replicas, 1 entries a term | 2,302,716 | 4.5 |  |
| read, end of replacement: 3 replicas, 1 writes, 2 leaders, all serve (on 12 threads) | 33,318,487 | 35.9 |  |
| transactions: opposing trades | 38,997 | 0.1 | yes |
| transactions: read-only | 27,431 | 0.0 | yes |
| transactions: ONCE | 191,299 | 0.3 | yes |
| transactions: ring of three | 31,975 | 0.1 | yes |
| transactions: ONCE, retries and a read-only | 12,724,337 | 32.9 |  |

Each of these breaks of a rule yields a counterexample. All but FollowedInLaterTerm are in the quick
set.

| model | breaks |
|---|---|
| superquorum | WitnessIgnoresConflicts, LeaderIgnoresConflicts, MajorityIsEnough, FastBeforeBarrierCommits, EmptyEntryIsBarrier, ReplayWhatAnyHolds, ReplayWhatAllHold, ReplayWhatIsLogged, DropOnAppend, DropOnNewTerm, AcceptsOfAnyTerm, AnswerBeforeTermIsSaved, RecoverRecordsOfAnyTerm |
| following | ExecuteBeforeFollowed, CompleteBeforeFollowed, ReplayOutOfSequence, ReplayWithoutFollowed, FollowedInLaterTerm |
| serving during replay | ServeBeforeReplay, ReplayOneKeyAlone |
| named witnesses | FastDuringQuorumChange, ChangeBeforeReplay |
| read | ReadWithoutProbes, ReadBeforeFollowed, ReadSeesUncommitted |
| replacement, handoffs | OldVoterCountsAlone, IncomingVoterCountsAlone, AloneBeforeJointCommits, RecoverFromAnyIncomingVoter, AcceptsCountedByRegion, ForgetfulWitnessKeepsItsId, TransfereeSkipsBarrier |
| direct acks | AckNamesLastIndex, AcksOfAnyTerm, RepeatNamesOldEntry |
| transactions | DecideIgnoresAbort, DecideIgnoresLocks, AbortRecordExpires, CommitRecordExpires, WriteBackWithoutLock, UnlockAfterUnknown, RetryKeepsItsId, LockSentTwice, AlwaysWait, ReadOnlyIgnoresAbort, TokenOnDecidingShard, RetryAfterUnknown |

## What we learned
**A replacement needs no new term.** It needs no fast path from `Pause` until `Resume` has
*committed*, accepts counted by replica id rather than region, and no `Pause` logged before the
replay (a log that ends paused is taken to need no witnesses). For the same reason replay must move
no home, though a write's first run may. The pause has since gone ([membership.md](membership.md)).

**Transactions are safe, with rules that the first design left out:**
- Neither kind of outcome record may simply expire. A decision can arrive after any delay, and a
  lock can be met after any time. Only the coordinator may delete an abort, unless a horizon takes
  its place ([growing-without-end.md](growing-without-end.md)).
- Each attempt has a new id. A lock request must not be able to arrive after its release.
- A read-only transaction must check its outcome record too.
- A resolver's "aborted" is good enough to unlock on, but not to report or retry on: the commit may
  have been finished and forgotten.
- The decision meets locks too, and must give way by age like a lock request.

## What went wrong on the way
- **A false counterexample.** A client completed A in a later term and sent B naming nothing; the
  deposed leader ran B, then A, and the model let the client complete A again with that reply. A
  real client has forgotten A by then. The model now remembers which completions were acted on.
- **A break went unnoticed.** Counting accepts of any term passed without overlap, because the
  history that it misuses is discarded there. It is checked with overlap, where it is caught.
- **Too large.** These did not finish within 90 to 100 s, and were replaced by the smaller ones
  above: a replacement with 5 replicas, 2 writes and 3 leaders; following with 3 writes, 3 leaders
  and overlap; a read with 3 leaders and either 2 writes or a replacement. Fixing a read's term when
  it begins cut one read configuration from 77.6 to 16.2 million states (together with stopping once
  it is done).

## Not covered
Fsync, snapshots, expiry, sessions that close or expire, logged read reads, joint consensus itself,
batches and claims in transactions, and starvation. These rest on the simulator. The models share no
code with the server, so a change to a rule must be made in both.
