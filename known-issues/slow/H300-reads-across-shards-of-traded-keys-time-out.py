"""With no fault, reads and trades across shards time out on keys that are traded all the time."""

import random
import threading
import time

import lab
from _cluster import Cluster

random.seed(1)

KEYS, SECONDS = [f"player-{each}" for each in range(8)], 40
TRADE = "redis.call('DECR', KEYS[1]); return redis.call('INCR', KEYS[2])"
SETTINGS = {"shards": 10, "request_timeout_ms": 5000, "leader_regions": "us-east,us-west,eu,asia,sa"}
with Cluster("busyreads", "five-regions", per_region=3, **SETTINGS) as c:
    end, reads, trades = time.time() + SECONDS, [], []

    def repeat(name, command, replies):
        conn = c.conn(name)
        while (began := time.time()) < end:
            replies.append((conn(*command()), time.time() - began))

    jobs = [(lambda: ("MGET", *KEYS), reads)] + [(lambda: ("EVAL", TRADE, 2, *random.sample(KEYS, 2)), trades)] * (
        0 if lab.CONTROL else 4
    )
    threads = [threading.Thread(target=repeat, args=[name, *job]) for name in c.names for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
failed_reads, failed_trades = ([reply for reply, _ in each if isinstance(reply, lab.Err)] for each in (reads, trades))
print(
    f"{len(failed_trades)} of {len(trades)} trades failed, and the slowest read took "
    f"{max(took for _, took in reads):.1f} s"
)
lab.verdict(bool(failed_reads), f"with no fault, {len(failed_reads)} of {len(reads)} MGETs failed: {set(failed_reads)}")
