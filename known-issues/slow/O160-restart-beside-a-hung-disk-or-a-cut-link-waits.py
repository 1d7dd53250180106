"""After a restart, one hung disk or one link that is down stops a shard for as long as it lasts."""

import lab
from _cluster import Cluster

served = {}
with Cluster("hung", leader_regions="us-east") as c:
    c.must(0, "SET", "gold", 1)
    c.fault("kill", "us-east-1", "us-west-1")
    if not lab.CONTROL:
        c.fault("hang-disk", "eu-1")
    c.fault("start", "us-east-1", "us-west-1")
    served["one hung disk"] = c.first_write(c.names[:2], 35)
    print(c.complaints(0))
with Cluster("link", leader_regions="us-east") as c:
    c.must(0, "SET", "gold", 1)
    c.fault("pause", "eu-1")  # So that eu's log is well behind the others'.
    writer = c.conn(0)
    for round in range(60):
        writer.pipeline([("SET", f"{round}-{key}", "x" * 20000) for key in range(10)])
    c.fault("kill", *c.names)
    if not lab.CONTROL:
        c.fault("cut-link", "us-east,us-west")
    c.fault("start", *c.names)
    served["one link down"] = c.first_write(c.names, 35)
    print(c.complaints("eu-1"))
lab.verdict(None in served.values(), f"seconds from the restart to the first write, or None for over 35: {served}")
