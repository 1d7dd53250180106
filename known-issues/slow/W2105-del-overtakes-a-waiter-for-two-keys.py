"""A DEL stalls for 3 s, and then deletes the job that a worker in `BLPOP a b` was waiting for."""

import time

import lab

with lab.Lab("deferred", shards=1, memory_mb=256, workers=1, io_threads=1, leader_regions="us-east") as c:
    for node in range(3):
        c.ask(node, "DBSIZE")
    time.sleep(3)
    dropped = 0
    for turn in range(4):
        a, b = f"{{{turn}}}a", f"{{{turn}}}b"
        workers = [c.conn(2), c.conn(2)]
        for worker in workers:
            worker.send(lab.enc("BLPOP", a, b, 5))
            time.sleep(0.4)
        began = time.time()
        replies = c.conn(0).pipeline([("RPUSH", a, "a1"), ("RPUSH", b, "b1"), ("DEL", b)][lab.CONTROL :])
        took, got = time.time() - began, [worker.read() for worker in workers]
        print(replies, f"after {took:.1f} s", got)
        dropped += replies[-1] == 1 and None in got
lab.verdict(dropped > 0, f"in {dropped} of 4 turns, DEL deleted a job while a worker waited for it and then got nil")
