"""A node that was stalled for want of room cannot stand in for a region that fails. The control gives it room."""

import os
import random
import time

import lab
from _disks import SmallDisks

random.seed(1)

NODE = "eu-1"

with SmallDisks("no-room", {NODE: 300}, memory_mb=512, shards=2) as cluster:
    cluster.leave_free(NODE, cluster.least_free(NODE) * 0.45)
    time.sleep(3)
    conn, room = cluster.conn(), cluster.free(NODE)
    for batch in range(100 + room // 1_000_000):
        replies = conn.pipeline([("SET", f"save:{batch}:{each}", random.randbytes(20_000)) for each in range(50)])
        if set(replies) != {"OK"}:
            lab.not_set_up(f"beside one full disk, writes got {set(replies)}")
    if lab.CONTROL:
        os.close(cluster.fillers[NODE])
    cluster.fault("kill", "us-west-1")
    time.sleep(5)
    reply = cluster.ask(0, "DEL", "save:0:0", seconds=30)
lab.verdict(isinstance(reply, lab.Err), f"with two of three regions up, 30 s of deletions ended with {reply!r}")
