# D2: a node that could get no thread at its start condemned its disk

**How it showed.** Two nodes that were started once without threads set their healthy data aside.
One failed `stat` did the same.

**Cause.** Every panic in raft-engine during a start was taken for damage. raft-engine also passes
over a file for which `stat` fails, and the log then lacked records. By reading, RocksDB says that a
file does not exist when it may not look at it, and wraps some failed calls in the word Corruption.

**Fix.** Only a panic in raft-engine's index of entries counts as damage, since that code asks
nothing of the system. Recovery fails with an ordinary error, before it changes anything, unless
raft-engine has opened every file that we listed. We look for the store's `CURRENT` and manifest
ourselves, and an error of RocksDB's that quotes a failed call is no damage unless a file is
missing. In all these cases the node exits, and leaves its folder alone.

**Test.** `a_node_that_can_start_no_thread_leaves_its_data_alone` and
`a_call_that_fails_at_a_start_condemns_nothing`.

**Cost.** A node whose file cannot be read, as at a bad sector, exits at each start until the
operator empties its folder.
