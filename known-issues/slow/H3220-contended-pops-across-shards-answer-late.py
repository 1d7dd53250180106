"""Many pops wait for the same keys in several shards, and are answered seconds after their timeouts. In the control,
the keys share a tag."""

import concurrent.futures
import random
import time

import lab
from _cluster import Cluster

random.seed(1)

WORKERS, TIMEOUT_S = 60, 1
KEYS = [f"{'{all}' if lab.CONTROL else ''}queue-{number}" for number in range(5)]


def repeat(conn: lab.Conn, verb: str) -> list[float]:
    waits_s = []
    while (began := time.monotonic()) < end:
        if verb == "BLPOP":
            conn("BLPOP", *random.sample(KEYS, random.randint(1, 3)), TIMEOUT_S)
            waits_s.append(time.monotonic() - began)
        elif verb == "LMOVE":
            conn("LMOVE", *random.sample(KEYS, 2), "LEFT", "RIGHT")
        else:
            conn("RPUSH", random.choice(KEYS), "job")
            time.sleep(0.1)
    return waits_s


with Cluster("contended-pops", shards=8, leader_regions="us-east,us-west,eu") as cluster:
    cluster.must(0, "DBSIZE")
    verbs, end = ["BLPOP"] * WORKERS + ["LMOVE", "RPUSH"] * 3, time.monotonic() + 30
    with concurrent.futures.ThreadPoolExecutor(len(verbs)) as pool:
        conns = [cluster.conn(number % 3) for number in range(len(verbs))]
        waits_s = [wait_s for each in pool.map(repeat, conns, verbs) for wait_s in each]
late = sum(wait_s > TIMEOUT_S + 2 for wait_s in waits_s)
lab.verdict(late > len(waits_s) / 20, f"{late} of {len(waits_s)} pops were answered over 2 s after their timeouts")
