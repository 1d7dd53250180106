# D391: purges that overtook a slow read condemned a healthy disk

## How it showed

By reading, in the review of H340, and then in a unit test with a real log, where the read ended
with "file seqno out of range", which counts as damage. No node has been seen to meet it.

## The cause

A read looks all its entries up, and then reads them. If a purge moves one in between, the read
fails and begins again. We gave up after three attempts, whatever had made them fail. But a purge
may come every half second, and the threads that read for a follower that is behind have a low
priority. On a crowded machine, three purges could overtake three attempts.

## The fix

A failed attempt counts only if the oldest file of each queue is still the same afterwards.

## The test

`a_read_that_purges_overtake_again_and_again_finds_no_damage`.

## The cost

Two short locks for each read of the log. A read goes on for as long as purges overtake it.

## The review

Five readers of the lowest priority read 861,022 entries while purges came every millisecond, entries
were replaced and holds came and went. Each entry was right, and no read was taken for damage.
