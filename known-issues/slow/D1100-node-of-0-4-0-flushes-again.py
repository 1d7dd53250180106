"""A node of 0.4.0 runs the repeat of a batch's FLUSHDB again."""

import lab
from _releases import OLD

with lab.Lab("old-flush", "single-node", programs=lab.BIN if lab.CONTROL else OLD) as cluster:
    cluster.ask(0, "SET", "earlier", 1)
    first, repeat = ("BATCH", "t", 1), ("BATCH", "t", 1, "AGAIN", 50, 0)
    commands = [first, ("FLUSHDB",), ("SET", "later", 1), repeat, ("FLUSHDB",), ("GET", "later")]
    replies = cluster.conn().pipeline(commands)

lab.verdict(replies[-1] is None, f"after the repeat, a key that was written behind the flush is {replies[-1]!r}")
