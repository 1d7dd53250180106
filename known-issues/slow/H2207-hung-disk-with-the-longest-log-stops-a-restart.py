"""After a restart of all nodes, the shards wait while the disk with the longest log hangs."""

import time

import lab

EAST, WEST, EU = "us-east-1", "us-west-1", "eu-1"
with lab.Lab("hung-longest", shards=2, memory_mb=256, workers=1, io_threads=1, leader_regions="us-east") as c:
    c.ask(EAST, "SET", "gold", 1)
    if c.tool("status", "--wait", 60).returncode:
        lab.not_set_up("the cluster is not whole")
    time.sleep(3)
    c.fault("stall-log")  # So that only the leader's log has these writes.
    c.conn(EAST, timeout=2).pipeline([("SET", f"k{n}", n) for n in range(20)])
    c.fault("kill", *c.names)
    c.fault("heal")
    c.fault("start", EAST)
    time.sleep(3)
    if not lab.CONTROL:
        c.fault("hang-disk", EAST)
    c.fault("start", WEST, EU)
    reply = c.ask(WEST, "DBSIZE", seconds=25)
lab.verdict(isinstance(reply, lab.Err), f"with all nodes running, DBSIZE gives {reply!r}")
