# H7925: compare.py takes round trips for each stream

**Who found it.** An outside test of clients.

**How it shows.** Comparing 100 streams of one entry each took 25 s, where as many lists took 1.7 s. The game's writes are stopped meanwhile.

**Cause.** `Stream` asks three questions, and two more for each group, one at a time and for one key after another.

**Fix.** Reading a stream is a generator of questions, and each pipeline has the next question of every stream in a group of keys.
The 100 streams then took 1.8 s.

**Test.** `test_streams_share_their_round_trips`.

**Cost.** None is known.
