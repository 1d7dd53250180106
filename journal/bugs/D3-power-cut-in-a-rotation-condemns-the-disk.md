# D3: a power cut while a log file was reused condemned the disk

**How it showed.** The file came back under its old name, with zeros over its first batch. A power
cut soon after a node's first start could also take its first log file, or its `FORMAT`, away. Some
of those cases lost confirmed batches unnoticed.

**Cause.** The header was written again, padded to a block, before the rename was synced.
raft-engine does not sync the folder for a queue's first file. And a start relied on names that a
killed process had left unsynced.

**Fix.** The log's folder is synced after each rename and each creation. Every start syncs the data
folder, before `FORMAT` is written, and the folders above it are synced if the node made them.

**Test.** `a_power_cut_while_a_log_file_is_reused_is_no_damage` and
`a_new_folder_survives_a_power_cut_at_any_fsync`.

**Cost.** One more fsync of the folder for each log file, which is a thirty-second of `log_mb`.
Writes wait for it. We did not time it.
