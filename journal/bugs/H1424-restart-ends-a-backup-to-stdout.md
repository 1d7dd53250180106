# H1424: a rolling restart ended a backup to standard output

**Who found it.** A review of the journal.

**How it showed.** It failed once all of a shard's replicas had restarted.

**Cause.** Nodes keep a backup's moment only while they run, and output cannot be taken back.

**Fix.** The output says that it starts again, and a reader drops what came before. Only a file that
used to be incomplete has that mark, so the format keeps its number, and 0.4.0 still reads all
others. A rolling restart costs one new start, of the three that are allowed. A marking that fails
is repeated after 250 ms in place of a second, which brings points around an election closer
together.

**Test.** `a_backup_starts_again_if_every_replica_has_restarted`.

**Cost.** The output is longer by what was withdrawn.

**What is left.** No point can be marked while a shard has no leader, so `--until` may refuse such
times. Keeping the moment through a restart would need a checkpoint of the store on the disk.
