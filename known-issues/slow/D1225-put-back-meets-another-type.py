"""An element is not put back if its key has been given another type, seconds after the pop."""

import time

import lab

with lab.Lab("another-type") as cluster:
    cluster.ask(0, "ONCE", "push", "RPUSH", "jobs", "job")
    if cluster.conn(0).pipeline([("BATCH", "pop", 1), ("BLPOP", "jobs", 0)])[1] != [b"jobs", b"job"]:
        lab.not_set_up("the pop failed")
    time.sleep(3)
    cluster.ask(0, "SET", "other" if lab.CONTROL else "jobs", "closed", "NX")
    cluster.ask(0, "GIVEUP", "pop", "BLPOP", "jobs", 0)
    left = cluster.conn(0)("LRANGE", "jobs", 0, -1)
lab.verdict(left != [b"job"], f"the list has {left}")
