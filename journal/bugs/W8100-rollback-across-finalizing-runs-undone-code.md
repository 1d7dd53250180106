# W8100: a rollback that was finished after finalizing let calls run the code that it had undone

**Who found it.** An outside test of the operator's tools.

**How it showed.** A rollback was killed, the upgrade was finalized, and the rollback was run again. For a second after
its end, every node ran the library from before the rollback on the restored data.

**Cause.** After finalizing, a restore wrote the backup's libraries only to the shards. Calls go by the old hidden key
until the libraries have moved, and shut gates hold that move up. A restore waited for the move only if the first gate
was open, and only if the cluster was finalized at that moment.

**Fix.** A restore lays its libraries over the old key too, unless the shard finds that the move is past it. It no
longer waits for the move, so the order of the two does not matter. The gates stay shut until no call by an earlier copy
can take effect. Refusing to finalize while a gate is shut was the other option. But the check and the gates are in
different shards, so a restore could still begin between the check and the finalizing.

**Test.** `a_rollback_reaches_the_libraries_that_have_yet_to_move_and_leaves_the_move_as_it_is`, beside
`a_restore_right_after_the_finalizing_brings_its_code_with_its_keys`.

**Cost.** If the backup has libraries, a restore into a cluster that has been open takes at least 2.1 s. With a
`request_timeout_ms` under 6.6 s, a rollback takes up to 2 s longer.
