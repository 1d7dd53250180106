# H170: a slow pipeline under TLS had its sends refused as late

## How it showed

With no fault and a `once_ttl_s` of 16, a client kept four pairs of `DBSIZE` and `ONCE ... INCR`
under way. Under TLS its sends were refused as late after 25 s, and then the connection was closed.
Without TLS, all were served.

## The cause

Such a connection always waits for a command, so it never finds its input empty. It dates that input
by counting what is unread. The fix of [D123](D123-tls-makes-a-held-send-look-new.md) added 64 KiB
to that count, and the date stood still until the connection had worked through so much.

## The fix

The socket asks TLS how much it has decrypted. It adds one record only if the kernel holds something
too. A connection goes on asking, and takes a later count if that ends no further on.

## The tests

`a_loose_bound_on_the_unread_input_gives_way_to_a_tighter_one` and
`unread_input_under_tls_is_counted_exactly_once_the_kernel_has_none`.

## The cost

A busy connection whose input is over a second old makes one more system call in each turn. One that
always has input waiting in the kernel still takes its sends for older, by the time that it needs to
work through 16 KiB.
