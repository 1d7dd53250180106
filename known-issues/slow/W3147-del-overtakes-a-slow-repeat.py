"""A DEL takes the element of a batch's pop, if it comes between `still waiting` and the repeat."""

import time

import lab

with lab.Lab("slow-repeat", "single-node") as cluster:
    worker, producer, pop = cluster.conn(), cluster.conn(), ("BLPOP", "jobs", 13)
    if worker.pipeline([("BATCH", "t", 1), pop])[-1] != "UNKNOWN still waiting":
        lab.not_set_up("the pop did not wait")
    producer.send(lab.enc("RPUSH", "jobs", "job") + lab.enc("DEL", "other" if lab.CONTROL else "jobs"))
    time.sleep(0.1)
    reply = worker.pipeline([("BATCH", "t", 1, "AGAIN", 10100, 0), pop])[-1]

lab.verdict(reply is None, f"the pop got {reply!r}")
