# W665: a script was refused as too large after its deciding shard had moved

## How it showed

With the second fix of [W571](W571-script-on-a-busy-counter-and-a-set-is-refused.md), a script that
followed eight links in a large hash in another shard got the final error that it needed too much
from other shards. It had five strings of 900 kB in its own shard, or listed a hash of that size
there. Before that fix it was answered. None of this was released.

## The cause

After five tries the request was decided in the shard of the links. Then the keys of its first shard
had to travel, and nothing took it back when they could not.

## The fix

The move is only a guess. It ends after five tries, or as soon as one is too large or learns nothing
new. Such a try never refuses the request, and does not narrow it.

## The test

`a_script_goes_back_to_its_first_shard_if_the_strings_there_cannot_travel` and
`a_script_goes_back_to_its_first_shard_if_it_lists_a_large_hash_there`.

## The cost

A request for which the move does not help may still spend up to five tries on it.

## The review

Of 614 random scripts that follow chains through large keys in several shards, none had a wrong
answer. The 15 that were refused as too large are refused by commit 04b04c3 too.
