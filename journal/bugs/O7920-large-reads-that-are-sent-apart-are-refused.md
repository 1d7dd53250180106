# O7920: large reads that are sent apart are refused

**Who found it.** An outside test of the fix of [O8107](O8107-joined-reads-are-refused.md), which brought it.

**How it shows.** With `memory_mb = 256`, four reads of 1 MB and a write 20 ms later had 11 of 24 reads refused. Release 0.6.0 answers them.

**Cause.** Joined reads are sent apart when a follower comes, but their block stays in the session. It is then logged with its whole
reply, which takes the room for long reads from the real ones.

**Status.** It is open. The block should be cancelled, also at a node to which it was forwarded. The earlier fix stays, since the old
bug refused reads at any size of memory.

**Test.** `known-issues/slow/O7920-large-reads-that-are-sent-apart-are-refused.py`.
