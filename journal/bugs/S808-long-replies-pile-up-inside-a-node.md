# S808: long replies piled up inside a node, before any connection was charged

## How it showed

A node had `memory_mb = 256`, and 32 scripts of 250 kB. Sixty read-only connections that sent
`SCRIPT EXISTS` for them took it to 1.6 GB. Six thousand that each read a value of that size took it
to 294 MB.

## The cause

There were two. `SCRIPT EXISTS` fetches each script, and kept every source until the earlier ones
had come. And a worker held all the replies of a round until its end, while their rate is bounded
only for each shard.

## The fix

A source is dropped as it comes. A worker passes a client's replies to its link at each MiB, as it
already did with messages for peers. The two attacks now peak at about 200 and 184 MB. A larger
flood of `SCRIPT EXISTS`, which the node mostly refuses, peaked at 257 MB in place of 991.

## The test

`a_crowd_of_readers_who_ask_for_long_scripts_holds_none_of_them`.

## The cost

One comparison for each reply.

## The review

By reading, the early send breaks no order. A replica's views are taken from its outbox before its
answers, and answers already left before the round's saves began.
