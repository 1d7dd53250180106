# O1154: before the finalizing, an FCALL that was pipelined behind a load always timed out

## How it showed

An outside test of a rolling upgrade sent FUNCTION LOAD, FCALL and SET in one pipeline. After 12.8 s
the last two got TRYAGAIN, with no fault. No release had this.

## The cause

An FCALL waits for the answer to its connection's change. Under version 0.4 that always takes longer
than the timeout.

## The fix

Under version 0.4 the call waits only for the copies of the libraries, as in 0.4.0.

## The test

`a_call_behind_a_load_keeps_its_deadline_before_the_finalizing`.

## The cost

Until the finalizing, such a call can run before another node's delayed call of the old code, as any
other connection's can while the change is unanswered.
