"""A waiter for `a b` is offered a job of b, and takes one of a that is due to an older waiter."""

import time

import lab

with lab.Lab("two-keys", shards=1, memory_mb=256, workers=1, io_threads=1, leader_regions="us-east") as cluster:
    for node in range(3):
        cluster.ask(node, "DBSIZE")
    time.sleep(3)
    older, younger, producer = [cluster.conn(2) for _ in range(200)], cluster.conn(0), cluster.conn(0)
    for worker in older:
        worker.send(lab.enc("BLPOP", "a", 0))
    time.sleep(2)
    younger.send(lab.enc("BLPOP", "a", "b", 0))
    for job in range(150):
        if job == 30 or not lab.CONTROL:
            producer.send(lab.enc("RPUSH", "b" if job == 30 else "a", job))
        time.sleep(0.02)
    got = younger.read()
lab.verdict(got[0] == b"a", f"the youngest waiter got {got}")
