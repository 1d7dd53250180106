"""A blocking pop's element is lost with a reply that its caller never reads. The control pops under ONCE."""

import select

import lab
from _cluster import Cluster

POP = (("ONCE", "t") if lab.CONTROL else ()) + ("BLPOP", "jobs", 3)

with Cluster("lost-reply", "single-node") as cluster:
    cluster.must(0, "ONCE", "push", "RPUSH", "jobs", "job")
    worker = cluster.conn()
    worker.send(lab.enc(*POP))
    if not select.select([worker.sock], [], [], 30)[0]:
        lab.not_set_up("no reply came")
    worker.close()
    repeat = cluster.must(0, *POP)
lab.verdict(repeat is None, f"the job's first reply was never read, and the repeat got {repeat!r}")
