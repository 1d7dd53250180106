# D1407: `restore --match` showed half of a player, and could leave it so

**Who found it.** An outside test of backups, and a review of the journal.

**How it showed.** Readers saw no gold and 1,997 of 5,000 items, and Ctrl-C left that. 1,200 small
strings were split too. On full disks the deletions ran and the writes were refused.

**Cause.** A tag went back in blocks of 2,000 commands, deletions first, and nothing kept users out
between them.

**Fix.** A tag that needs several blocks is closed by a new state of its shard's gate, which
outlasts the command and the leader. Only blocks with the gate's pass run meanwhile, and they run at
no other time. The tool first sends a write that a full shard would refuse. Commands take many
fields each.

**Test.** `a_large_player_stays_closed_until_a_restore_that_broke_off_is_run_again` and
`a_closed_tag_takes_only_blocks_with_its_pass_which_run_at_no_other_time`.

**Cost.** While a tag is closed, its shard has no fast path, no local reads and no scans, and no
backup can be taken. After a kill, that lasts until the command is run again. Large tags go back one
at a time, and are refused until an upgrade is finalized.
