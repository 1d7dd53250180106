"""A blocking pop gets TRYAGAIN if earlier pops of its connection have waited for a timeout in all."""

import time

import lab

with lab.Lab("pops-behind-pops") as cluster:
    assert cluster.ask(0, "SET", "hello", 1) == "OK"
    workers = cluster.conn(0)
    workers.send(lab.enc("BLPOP", "jobs", 0) * 3)
    time.sleep(2 if lab.CONTROL else 12)
    assert cluster.conn(0)("RPUSH", "jobs", "a", "b", "c") == 3
    replies = [workers.read() for _ in range(3)]
    lab.verdict(any(isinstance(reply, lab.Err) for reply in replies), f"the three workers got {replies}")
