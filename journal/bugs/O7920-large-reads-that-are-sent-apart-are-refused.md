# O7920: large reads that are sent apart are refused

**Who found it.** An outside test of the fix of [O8107](O8107-joined-reads-are-refused.md), which brought it.

**How it shows.** With `memory_mb = 256`, four reads of 1 MB and a write 20 ms later had 11 of 24 reads refused. Release 0.6.0 answers them.

**Cause.** Joined reads are sent apart when a follower comes, but their block stays in the session. It is then logged with its whole
reply, which takes the room for long reads from the real ones.

**Fix.** The block is given up as its reads are sent apart, whether it is in the node's own session, forwarded, or waiting for a local
read. An owner logs a forwarded read only when its gateway says so, and needs no word. The script had 13 of 24 reads refused, and now has none.

**Test.** The scenario `joined_reads_that_are_sent_apart_log_no_block`.

**Cost.** None. The leader may still run the block once, and its reply is dropped.
