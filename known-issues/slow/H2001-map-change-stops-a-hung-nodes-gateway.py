"""A node whose disk hangs serves through the others, until any setting of the cluster is changed."""

import time

import lab
from _cluster import Cluster

with Cluster("map", leader_regions="us-east") as c:
    c.fault("hang-disk", "eu-1")
    time.sleep(4)
    c.must("eu-1", "SET", "gold", 1)
    if not lab.CONTROL and (run := c.tool("config", "set", "feed_retention_s", 7200)).returncode:
        lab.not_set_up(run.stderr)
    time.sleep(7)
    reply = c.ask("eu-1", "SET", "gold", 2, seconds=15)
    c.fault("heal")
lab.verdict(reply != "OK", f"SET at the node whose disk hangs, repeated for up to 15 s, got {reply!r}")
