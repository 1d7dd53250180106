"""A node whose disk hangs serves through the others, until an upgrade is finalized."""

import time

import lab
from _cluster import Cluster
from _releases import BEGIN_ON_OLD, upgrade

with Cluster("hung-finalize", flags=BEGIN_ON_OLD, leader_regions="us-east") as cluster:
    upgrade(cluster, *cluster.names)
    cluster.operate("status", "--wait", 60)
    cluster.fault("hang-disk", "eu-1")
    if not lab.CONTROL:
        print(cluster.tool("upgrade", "--finalize").stderr)
    time.sleep(7)
    reply = cluster.ask("eu-1", "SET", "gold", 1, seconds=15)
    cluster.fault("heal")
lab.verdict(reply != "OK", f"SET at the node whose disk hangs, repeated for up to 15 s, got {reply!r}")
