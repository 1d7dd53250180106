# W1411: TIME went back after a restore into a new cluster

**Who found it.** A review of the journal.

**How it showed.** With the new cluster's clock a minute behind, a script was told a time 58 s
before its last.

**Cause.** The cells of told times belong to no key, so a restore left them out.

**Fix.** Every shard is given the greatest time of each such cell, and keeps its own if that is
later. This needs version 0.5, since a leader of 0.4.0 refuses the cells.

**Test.** `time_goes_back_neither_from_the_backups_nor_from_the_shards`.

**Cost.** Up to 1.2 MB more for each shard in a restore.
