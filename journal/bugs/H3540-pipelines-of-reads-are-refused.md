# H3540: pipelines of reads that began together were refused

## How it showed

In a test of the fix of [H2607](H2607-bulk-loads-are-refused.md), 20 connections each pipelined 500
GETs of one key on an idle cluster, and up to 30% got `TRYAGAIN`. Pipelines of INCR got none.

## The cause

A read with another command behind it on its tag is logged too, and both copies take room in the
session. The gateway counted one. So the half of the room that it gives to bulk loads was all of it.

## The fix

After a read, the gateway reckons with half of the room. These are single runs on three regions.

| Pipelines of GET | Refused before, at three nodes | Now |
|---|---|---|
| 20 of 500 | 1,251 to 3,017 | 0 |
| 20 of 3,000 | 20,801 to 26,784 | 0 |
| 60 of 300 | 2,322 to 6,325 | 0 |

## The test

It is `pipelines_of_reads_that_begin_together_are_not_refused`.

## The cost

A deep pipeline of reads in one shard has half as many under way. With `memory_mb = 1024`, one of
40,000 GETs took 1.7 to 2.1 s, where it had taken 1.0 to 1.8 s.

## The second fix

On five regions, 60 pipelines of 300 still had 909 reads refused, since each connection took a 256th of
the room before it counted as a load. Now every command waits [at the door](../the-door.md) while its
shard's memory is full, whoever sends it. The same program had none of 90,000 refused. The test is
`dozens_of_pipelines_of_reads_on_one_tag_are_not_refused_far_from_the_leader`.

## What remains

On a crowded machine, that test still got `too many requests are waiting for this shard` in 2 runs of 12. The code shows two ways,
and we have not told them apart. Reads of an untagged key pass the door without taking room, and are sent later. And a read's logged
copy outlives the read, while the gateway frees the memory of both when the read is answered.

We tried holding the untagged reads back while their shard's memory is full. The refusal still came, so that was dropped. The
gateway should count the copies that its session still holds. No test shows the fault at will.
