# H3905: a batch of blocks takes a round trip for each

This bug is open. It is a cost of [the client packages](../client-packages.md).

In a batch, a block waits for an earlier one on its tag, so that no repeat changes their order. No fix
has been tried.

`known-issues/slow/H3905-batch-of-blocks-takes-a-round-trip-for-each.py` sends 300 blocks. About a
third run before the timeout, and a package would repeat the rest.
