"""A pop answers nil beside an element that was pushed in its last second, just after its region was cut off."""

import time

import lab
from _cluster import Cluster

TIMEOUT_S = 5

with Cluster("last-second", leader_regions="us-east") as cluster:
    cluster.must("eu-1", "SET", "gold", 1)
    time.sleep(3)
    worker, producer = cluster.conn("eu-1"), cluster.conn("us-east-1")
    ends_at = time.monotonic() + TIMEOUT_S
    worker.send(lab.enc("BLPOP", "jobs", TIMEOUT_S))
    time.sleep(TIMEOUT_S - 0.55)
    if not lab.CONTROL:
        cluster.fault("cut", "eu")
    if producer("RPUSH", "jobs", "job") != 1 or (left_s := ends_at - time.monotonic()) < 0:
        lab.not_set_up("the push was not acknowledged in time")
    reply = worker.read()
lab.verdict(reply is None, f"a push was acknowledged {left_s:.2f} s before the timeout, and the pop got {reply!r}")
