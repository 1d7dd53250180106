# H270: after an election, each snapshot was sent twice at once

## How it showed

A review emptied one node of five, and restarted another while the first was being filled. The empty
node received 223 MB for 114 MB of data, and its store grew to 194 MB, with more on its way after it
had caught up. A disk with room for the data could so fill up.

## The cause

A restart costs each shard an election, and the leader then begins its snapshot anew. The old
transfer reported its failure half a second later. Raft took that for the failure of the new one,
and began a third, while the second went on.

## The fix

Each transfer has a number. One that a later transfer to the same replica has replaced stops at its
next chunk, and Raft does not hear of its end.

## The test

`the_failure_of_an_earlier_snapshot_does_not_begin_another_beside_the_present_one`.

## The cost

None.
