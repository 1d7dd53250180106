"""A pop whose node is paused until its time is over answers nil, although an element came in time."""

import time

import lab

with lab.Lab("paused-pop", leader_regions="us-east") as cluster:
    worker = cluster.conn("eu-1")
    worker.send(lab.enc("BLPOP", "jobs", 8))
    time.sleep(2)
    if not lab.CONTROL:
        cluster.fault("pause", "eu-1")
    cluster.ask(0, "RPUSH", "jobs", "job")
    time.sleep(7)
    cluster.fault("resume", "eu-1")
    reply = worker.read()

lab.verdict(reply is None, f"the pop got {reply!r}")
