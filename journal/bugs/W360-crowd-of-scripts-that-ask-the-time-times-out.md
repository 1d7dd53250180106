# W360: a crowd of scripts across shards timed out if they spelled TIME another way

**How it showed.** In the simulator, one gateway got 100 scripts on the same two keys. With
`redis.call('TIME')` all had run after 0.4 s. With `redis.call( 'TIME' )`, 80 or more of them timed
out after 10 s, with no fault.

**Cause.** Since [W5](W5-time-goes-backwards-between-scripts.md), locks carry the keys' times only
if the script's text is seen to ask for them. A batch stops at the first request that lacks
something, and only that request learned of it. It then ran alone, and the next batch stopped at the
next. So each script cost two attempts, one after the other.

**Fix.** When a batch lacks the times, the rest of its requests ask for them too, except those that
need only their keys' headers. The same 100 scripts now take 0.5 to 1.5 s.

**Test.** `a_crowd_of_scripts_that_ask_the_time_unforeseen_does_not_time_out`, in
`crates/sim/tests/expiry/times.rs`.

**Cost.** A request that was in a batch with such a script takes its locks by the ordered path, and
takes them even if it only reads.
