"""On nearly full disks, workers that take jobs with BLMOVE or BRPOPLPUSH can no longer drain their queue."""

import time

import lab
from _disks import SmallDisks

with SmallDisks("blmove-refused", {"us-east-1": 200, "us-west-1": 200, "eu-1": 200}, shards=4) as cluster:
    cluster.ask(0, "RPUSH", "{q}jobs", 1, 2, 3)
    for node in [] if lab.CONTROL else cluster.disks:
        cluster.leave_free(node, cluster.least_free(node) * 0.85)
    time.sleep(1)
    replies = cluster.conn().pipeline(
        [("BLMOVE", "{q}jobs", "{q}mine", "LEFT", "RIGHT", 1), ("BRPOPLPUSH", "{q}jobs", "{q}mine", 1)]
    )
    lab.verdict(any(isinstance(reply, lab.Err) for reply in replies), f"the pops got {replies}")
