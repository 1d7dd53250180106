# H8110: a pipeline that changes a dozen libraries outlasts its timeout

**Who found it.** An outside test of the gateway.

**How it showed.** One pipeline loads twelve new libraries in a cluster of three regions, calls a function and sets a
key. The call and the write get `TRYAGAIN` after 10 s. A repeat succeeds in 4.7 s.

**Cause.** Each load is a change of its own, which lists the functions, reads the libraries, offers them and switches
every shard. That takes about 0.75 s there, while the deadlines of the commands behind it count from their arrival.

**Fix.** It is open. The loads' waits for old code to end are already shared, without which the repeats failed too.
Loads in a row should become one change. The session reads no command while a load is under way, and in a batch each
load claims a token first, so both would have to change. Saving a round trip of each load would only move the limit by
two or three libraries.

**Test.** `known-issues/slow/H8110-a-dozen-function-loads-outlast-the-timeout.py`.
