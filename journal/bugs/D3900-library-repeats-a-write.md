# D3900: a plain Redis library applies a write twice

It was found when we tried Redis libraries against a crashing node. A library sends a command again
after a lost connection, with no token. The repeat is byte for byte the same as a new write, and may
come on any pooled connection, so no node can tell. [The client packages](../client-packages.md#the-problem)
avoid it.

That cannot be made safe, but it can be refused. With `onetrip user set NAME --tokens required`, a write
outside `ONCE` and `BATCH` gets `NOTOKEN`, so the developer finds out at the first write. It is off by
default, since no program for plain Redis would run with it.

The check is made where a finished request is sent, and goes by whether it has a token's key. So scripts,
functions and blocks need no rule of their own. Only blocking pops and `FLUSHDB` leave by other ways.

The test is `a_cluster_without_users_can_refuse_every_write_that_has_no_token`.
