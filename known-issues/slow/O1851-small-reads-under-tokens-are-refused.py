"""On nearly full disks, a read of one byte is refused under ONCE, and so is a package's pipeline of that read and a
DEL."""

import time

import lab
from _disks import SmallDisks

with SmallDisks("reads-refused", {"us-east-1": 200, "us-west-1": 200, "eu-1": 200}, shards=4) as cluster:
    cluster.ask(0, "SET", "x", 1)
    for node in [] if lab.CONTROL else cluster.disks:
        cluster.leave_free(node, cluster.least_free(node) * 0.85)
    time.sleep(1)
    replies = cluster.conn().pipeline([("ONCE", "t", "GET", "x"), ("BATCH", "b", 2), ("GET", "x"), ("DEL", "x")])
    lab.verdict(any(isinstance(reply, lab.Err) for reply in replies), f"they got {replies}")
