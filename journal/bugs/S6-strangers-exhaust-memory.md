# S6: strangers took a node far past its memory

## How it showed

A thousand connections that never logged in sent 3 MB, one word at a time. A node with `memory_mb =
512` grew to 939 MB.

## The cause

A word shared the memory of the buffer that it was read into, and so kept all 2 KiB of it alive,
while the budget counted only the word. The input buffer was also counted by its length: one byte of
the next request kept the megabytes of the last one alive.

## The fix

The words of an unfinished request are copied out of the input. After each turn, an input buffer
that is over twice its length is replaced. Before a login, a request may have 16 words, and reads
stay at 2 KiB.

## The test

`an_unfinished_request_keeps_none_of_the_input_alive`, and
`quiet_connections_keep_nothing_of_a_large_request`, in which the old server takes 448 MB of its
256. The reproducer's node now stays at 43 MB.

## The cost

A request that arrives in parts, or has over 32 words, is copied once more. A busy connection
allocates its input buffer in each turn.

## The review

The reproducer passes, and so did 3,600 strangers with TLS who did not read their refusals.
Unfinished TLS handshakes still exhausted the memory: see S90.
