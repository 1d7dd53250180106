"""After a power cut that costs one machine, all three regions are up and serve nothing."""

import os
import time

import lab
from _cluster import Cluster

with Cluster("rebuilt", leader_regions="us-east") as c:
    c.must(0, "SET", "gold", 1)
    time.sleep(2)
    c.fault("kill", *c.names)
    c.fault("wipe", "eu-1")
    note = c.node("eu-1")["config"] + ".members"
    if not lab.CONTROL and os.path.exists(note):
        os.remove(note)
    c.fault("start", *c.names)
    served = c.first_write(c.names, 45)
    print(c.complaints(0))
lab.verdict(
    served is None,
    "with all three regions up, and two disks whole, the cluster "
    + ("served no write in 45 s" if served is None else f"served after {served} s"),
)
