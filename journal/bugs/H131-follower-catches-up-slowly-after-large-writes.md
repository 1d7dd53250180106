# H131: after large writes, a follower caught up slowly on an idle cluster

## How it showed

After 25 s of writes of about 2 MiB, with no fault, the farthest node still held 9 to 27 witness
records 20 s after the load had ended, in three of [four runs](../promise-checks.md#large-writes).
That broke P14. In the run that we watched, one shard's follower was behind, and was sent about
0.6 MB a second while nothing else was written.

## The cause

`CatchUpRate` gave a lagging follower twice the log's growth, and an extra rate that is halved
whenever a confirmation takes 5 ms longer than the quickest ever did. Once the load ended, only the
extra rate was left. The quickest confirmation is that of a tiny message, and one of 2 MiB can take
5 ms longer with nothing in its way. So the rate stayed at its lowest step. On a crowded machine or a
slow link, messages of any size can do the same.

## The fix

A message is allowed 5 ms more for each 256 KiB beyond its first. And however late it confirms, a
follower gets at least what the log has grown by on average since it was last sent all of it. That
clears the backlog of a load in less than twice the time for which the load lasted.

## The test

`large_entries_catch_up_once_the_load_has_ended` and
`a_backlog_is_sent_in_about_the_time_that_it_took_to_grow`, one for each half.

With real nodes in five regions, after 25 s of writes of 2 MB, the witnesses were empty and the
shards whole in 4 and 8 s. Beside those runs, f25aecf took 56 s and over 60 s.

## The cost

After a shard's load has ended, its catching up may take as much of a link as that load did, even if
other shards' requests are late because of it.
