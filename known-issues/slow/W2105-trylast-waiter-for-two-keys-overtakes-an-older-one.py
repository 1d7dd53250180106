"""A waiter for `a b` takes the job of a, for which an older waiter then gets nil."""

import time

import lab

with lab.Lab("two-keys", shards=1, memory_mb=256, workers=1, io_threads=1, leader_regions="us-east") as cluster:
    for node in range(3):
        cluster.ask(node, "DBSIZE")
    time.sleep(3)
    overtaken = 0
    for turn in range(6):
        a, b = f"{{{turn}}}a", f"{{{turn}}}b"
        older, younger = cluster.conn(2), cluster.conn(0)
        for worker, keys in ((older, [a]), (younger, [a, b])):
            worker.send(lab.enc("BLPOP", *keys, 3))
            time.sleep(0.5)
        cluster.conn(0).pipeline([("RPUSH", a, "job"), ("RPUSH", b, "job")][: 2 - lab.CONTROL])
        overtaken += older.read() is None
    lab.verdict(overtaken > 0, f"the older waiter got nil in {overtaken} of 6 turns")
