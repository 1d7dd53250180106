"""A node of 0.4.0 runs the repeat of a batch's FLUSHDB again. ONETRIP_RELEASES must have its programs in 0.4.0/."""

import os

import lab

OLD = os.path.join(os.environ.get("ONETRIP_RELEASES", ""), "0.4.0")
if not os.path.isdir(OLD):
    lab.not_set_up("ONETRIP_RELEASES does not have the programs of 0.4.0")

with lab.Lab("old-flush", "single-node", programs=lab.BIN if lab.CONTROL else OLD) as cluster:
    cluster.ask(0, "SET", "earlier", 1)
    first, repeat = ("BATCH", "t", 1), ("BATCH", "t", 1, "AGAIN", 50, 0)
    commands = [first, ("FLUSHDB",), ("SET", "later", 1), repeat, ("FLUSHDB",), ("GET", "later")]
    replies = cluster.conn().pipeline(commands)

lab.verdict(replies[-1] is None, f"after the repeat, a key that was written behind the flush is {replies[-1]!r}")
