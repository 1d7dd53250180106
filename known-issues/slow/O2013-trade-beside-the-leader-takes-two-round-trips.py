"""In the leaders' own region, an uncontended trade across shards takes two round trips, where 0.4.0 took one."""

import statistics
import time

import lab
from _cluster import Cluster

with Cluster("two-trips", leader_regions="us-east", shards=4) as c:
    at = "us-west-1" if lab.CONTROL else "us-east-1"
    c.must(at, "SET", "warm", 1)
    time.sleep(3)
    conn, keys = c.conn(at), [f"{{p{player}}}" for player in range(4)]
    for _ in range(3):
        conn.pipeline([("SET", key, 1) for key in keys])

    def median_ms(*words):
        times = []
        for _ in range(9):
            time.sleep(0.5)
            began = time.time()
            assert not isinstance(conn(*words), lab.Err)
            times.append(time.time() - began)
        return round(statistics.median(times) * 1000)

    one, trade, read = (
        median_ms("SET", keys[0], 1),
        median_ms("MSET", *[w for key in keys for w in (key, 2)]),
        median_ms("MGET", *keys),
    )
lab.verdict(trade > 1.75 * one, f"SET takes {one} ms, MSET across shards {trade} ms, and MGET {read} ms")
