"""A DEL that is sent as its leader dies takes the job of a worker that has waited for seconds."""

import threading
import time

import lab

WORKERS = 400

with lab.Lab("new-leader", shards=2, leader_regions="us-east") as cluster:
    for node in range(3):
        cluster.ask(node, "DBSIZE")
    time.sleep(10)
    workers, producer = [cluster.conn(2) for _ in range(WORKERS)], cluster.conn(1)
    for number, worker in enumerate(workers):
        worker.send(lab.enc("BLPOP", number, 0))
    time.sleep(3)
    if not lab.CONTROL:
        threading.Timer(0.5, cluster.fault, ["kill", "us-east-1"]).start()
    for number in range(WORKERS):
        producer.send(lab.enc("RPUSH", number, "job") + lab.enc("DEL", number) + lab.enc("RPUSH", number, "next"))
        time.sleep(0.03)
    missed = sum(worker.read()[1] == b"next" for worker in workers)
lab.verdict(missed, f"{missed} of {WORKERS} workers were not served before the DEL")
