# H901: refused trades built a backlog of releases

## How it showed

About one simulated schedule in 10,000 ended with some 2,000 steps of one gateway still under way, a
minute into the run. No answer was wrong. At 932c4fd5, `onetrip-sim replay --restless 93004589` shows
it. That schedule has no delay in the network, and a log of 1,500 bytes that is always full.

## The cause

The steps were releases of one key, of which about 850 a second were made, and 50 a second logged.

A session refuses a lock when its shard is full or silent, but it never refuses a release. An attempt
with an early decision released all its keys when that decision was refused, even those whose locks
had been refused too, and so never sent. Each refused trade therefore gave the overloaded shard one
more write to log, which kept it full. The caller had its `TRYAGAIN` at once, and sent the next.

We had blamed the second of grace that a session gives a full log, since no fresh seed failed
without it, and had excluded steps from that grace. That was a wrong guess: refusing was what made
the steps. The exclusion did harm too. A leader's word that it is full reaches both of a gateway's
sessions, so one bulk load of plain writes could have trades and reads across shards refused at once.
It is gone.

## The fix

A refused early lock gets no release, as was already so for steps that are taken one by one.

The lock and the decision are refused by different threads, in either order. So a decision's refusal
that comes before a lock's answer is acted on at the next tick. To the attempt that is only a late
answer, so no rule of safety changes. Waiting for the lock's answer itself would hold the caller for
as long as that lock queued.

## The test

`a_refused_lock_gets_no_release_whichever_refusal_comes_first` and
`a_lock_that_was_sent_is_released_when_its_decision_is_refused`. Neither depends on a seed.

## The cost

Such a refusal reaches its caller up to 50 ms later. No format changes.
