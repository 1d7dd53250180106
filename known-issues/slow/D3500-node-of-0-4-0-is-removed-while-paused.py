"""A node of 0.4.0 that is removed while it is paused loses the elements of pops whose callers have gone. The control
upgrades that node too."""

import socket
import time

import lab
from _cluster import Cluster
from _releases import BEGIN_ON_OLD, upgrade

NODE, JOBS = "eu-1", 100

with Cluster("old-removed", per_region=2, shards=2, flags=BEGIN_ON_OLD, leader_regions="us-east") as cluster:
    upgrade(cluster, *(name for name in cluster.names if lab.CONTROL or name != NODE))
    cluster.operate("status", "--wait", 60)
    cluster.must(NODE, "ONCE", "push", "RPUSH", "jobs", *range(JOBS))
    workers = [cluster.conn(NODE) for _ in range(40)]
    for worker in workers:
        worker.send(lab.enc("BLPOP", "jobs", 5))
        time.sleep(0.005)
        # It still reads whatever the node has written.
        worker.sock.shutdown(socket.SHUT_WR)
    cluster.fault("pause", NODE)
    cluster.operate("node", "remove", NODE)
    cluster.fault("resume", NODE)
    time.sleep(15)
    served = sum(isinstance(worker.read(), list) for worker in workers)
    lost = JOBS - served - cluster.must(0, "LLEN", "jobs")
lab.verdict(lost > 0, f"{lost} jobs are neither with a caller nor in their list")
