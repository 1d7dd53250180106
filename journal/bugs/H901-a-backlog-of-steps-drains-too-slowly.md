# H901: a backlog of transactions' steps drains too slowly

**Open.** `onetrip-sim replay --restless 82001241` ends with 2,055 requests of one gateway still
under way, a minute into the run. It was one of 12,000 fresh schedules, and gave no wrong answer.

The schedule has one region, a request timeout of 0.8 s, and 15% of messages up to 3 s late. In
about a second, the gateway's session for one shard reached some 1,500 steps on the same two keys,
each following the one before. At the end it was still sending numbers 448 to 589 again.

The cause is not known. Steps have no deadline, so nothing gives them up, and resends are paced. We
have not found why so many were made, nor whether 0.1.0 could do the same, since the seed draws
another schedule there.

The test is `known-issues/H901-backlog-of-steps.py`.

In 0.4.0 that seed passes, though we fixed nothing. Seed 93004589, one of 7,000 fresh ones, ends in
the same way with 1,887 requests under way, so the test now replays it. It has no delay in the network,
and a log of 1,500 bytes that is always full. **All 7,000 pass without the second of grace** that a
session gives a full log for the sake of bulk loads, so that grace probably makes this likelier. It
did so in seed 2063, until steps were excluded from it.
