# H3146: A package's pipeline of calls to a large library was never answered

## How it showed

An outside test of the clients sent 800 calls to a library of 100 KB. The node closed the connection at
every send, and all ended with UNKNOWN, though half had run.

## The cause

A round counts a script as 1 KiB, since every send must form the same rounds. But each call had its own
copy of the library, and all were submitted at once, which was over the budget for buffers.

## The fix

A round's calls share one copy. Beyond 16 MiB of long scripts, its groups get TRYAGAIN and are left to
the repeat. Those with the first unanswered commands go first, so every repeat gets further.

## The test

`a_batch_of_calls_to_a_large_library_gets_through`. A test of this fix found that the next round ran
ahead of the groups that were left, which reversed their messages. The test of that is
`no_later_round_runs_ahead_of_the_calls_that_are_left_to_a_repeat`.

## The cost

Such a batch takes a repeat for each 16 MiB. Hundreds of distinct long scripts, or of reads by a long
script on one tag, are not bounded.

The repeat says `LOSTWATCH`, so a test of this fix saw a watched block behind 700 such calls always
answer nil. Groups of one round can still pass each other. If the gateway waited, and then sent the
rest of the round itself, that would mend both.
