"""FLUSHDB deletes an element that a blocking pop was waiting for, whose node is briefly held up."""

import time

import lab

with lab.Lab("overtaken", leader_regions="us-east") as cluster:
    waiter, pusher = cluster.conn("eu-1"), cluster.conn("us-east-1")
    waiter.send(lab.enc("BLPOP", "jobs", 10))
    time.sleep(6)
    cluster.fault("pause", "eu-1")
    pusher.send(lab.enc("RPUSH", "jobs", "job") + (lab.enc("DEL", "jobs") if lab.CONTROL else lab.enc("FLUSHDB")))
    time.sleep(0.8)
    cluster.fault("resume", "eu-1")
    reply = waiter.read()
lab.verdict(reply is None, f"the waiter got {reply}")
