"""A DEL through the leader's node overtakes waiters, if some of them have keys in several shards."""

import time

import lab

WAITERS = 8

with lab.Lab("mixed-waiters", leader_regions="us-east") as cluster:
    for node in range(3):
        cluster.ask(node, "SET", "gold", 1)
    workers = [cluster.conn(number % 3) for number in range(WAITERS)]
    for number, worker in enumerate(workers):
        keys = ["a", "b", "c", "q"] if number % 2 and not lab.CONTROL else ["q"]
        worker.send(lab.enc("BLPOP", *keys, 0))
        time.sleep(0.1)
    time.sleep(1.5)
    _, deleted = cluster.conn(0).pipeline([("RPUSH", "q", *range(WAITERS)), ("DEL", "q")])
lab.verdict(deleted, f"as many jobs were pushed as workers waited, and the DEL behind them answered {deleted}")
