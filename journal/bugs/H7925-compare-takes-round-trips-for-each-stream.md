# H7925: compare.py takes round trips for each stream

**Who found it.** An outside test of clients.

**How it shows.** Comparing 100 streams of one entry each took 25 s, where as many lists took 1.7 s. The game's writes are stopped meanwhile.

**Cause.** `Stream` asks three questions, and two more for each group, one at a time and for one key after another.

**Status.** It is open, and was not attempted. Each question should be pipelined over all the streams of a group of keys.

**Test.** `known-issues/slow/H7925-compare-takes-round-trips-for-each-stream.py`.
