# W1417: a salvage gave the time of a copy as that of the last write

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `cp -r`, a salvage claimed to be newer than a backup that had later writes.

**Cause.** It took the times of the log's files.

**Fix.** Each second in which its logs have advanced, a node notes the cluster time in its log.
Entries themselves carry no date. A folder without such a note is dated by its files, and the report
says so.

**Test.** `a_folder_is_dated_by_what_its_node_noted_and_not_by_its_files`.

**Cost.** One small write a second on a node that commits.
