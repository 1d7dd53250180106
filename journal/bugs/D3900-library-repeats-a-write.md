# D3900: a plain Redis library applies a write twice

This bug is open. It was found when we tried Redis libraries against a crashing node.

A library sends a command again after a lost connection, with no token. The repeat is byte for byte
the same as a new write, so no node can tell. [The client packages](../client-packages.md#the-problem)
avoid it.

`known-issues/slow/D3900-library-repeats-a-write.py` loses one reply on its way to redis-py, and the
player is paid twice.
