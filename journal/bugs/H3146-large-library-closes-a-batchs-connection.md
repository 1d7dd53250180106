# H3146: A package's pipeline of calls to a large library was never answered

## How it showed

An outside test of the clients sent 800 calls to a library of 100 KB. The node closed the connection at
every send, and all ended with UNKNOWN, though half had run.

## The cause

A round counts a script as 1 KiB, since every send must form the same rounds. But each call had its own
copy of the library, and all were submitted at once, which was over the budget for buffers.

## The fix

A round's calls share one copy. Its requests are sent together until their long scripts come to 16 MiB,
or to half of a shard's room. The others hold their places among the replies, and the gateway sends
more when the first of them is next. It takes no further command meanwhile. In a repeat, the groups with
the first unanswered commands go first, so every repeat gets further.

Our first fix refused the rest, and left it to a repeat. A test of that fix found that the repeat's
`LOSTWATCH` aborted every watched block behind such calls, and that their messages were reordered.

## The tests

`a_batch_of_calls_to_a_large_library_gets_through`,
`calls_to_a_large_library_need_no_repeat_and_keep_their_order` and
`reads_by_a_large_library_on_one_tag_come_before_the_next_write`.

## The cost

Such a batch takes a round trip for each 16 MiB.

## What remains

Distinct long scripts share nothing, and a round has all their sources before it sends any. If that is
over the budget, the connection is still closed. The round cannot end early, since another node may not
know the scripts' sizes. A program in `known-issues/` shows it.
