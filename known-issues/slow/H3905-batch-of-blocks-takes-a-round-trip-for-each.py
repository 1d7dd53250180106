"""A batch of blocks on one tag takes a round trip for each, and so outlasts the timeout. The control leaves BATCH
out."""

import time

import lab
from _cluster import Cluster

COMMANDS = [("MULTI",), ("INCR", "{ana}gold"), ("EXEC",)] * 300

with Cluster("blocks", leader_regions="us-east") as cluster:
    cluster.must("eu-1", "SET", "{ana}gold", 0)
    began = time.monotonic()
    replies = cluster.conn("eu-1", timeout=60).pipeline([("BATCH", "t", len(COMMANDS))] * (not lab.CONTROL) + COMMANDS)
    took_s = time.monotonic() - began
done = sum(isinstance(reply, list) for reply in replies)
lab.verdict(done < 300 or took_s > 10, f"{done} of 300 blocks ran in {took_s:.1f} s")
