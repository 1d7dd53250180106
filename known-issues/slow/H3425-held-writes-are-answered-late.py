"""Pipelines of slow scripts overload a shard, and some are answered over a second after the timeout."""

import concurrent.futures
import time

import lab

CONNECTIONS, DEPTH, TIMEOUT_S = 2 if lab.CONTROL else 40, 200, 10
SLOW = "local sum = 0 for at = 1, 200000 do sum = sum + at end return redis.call('INCR', KEYS[1])"

with lab.Lab("held-writes", shards=1, workers=1, io_threads=1, leader_regions="us-east") as cluster:
    time.sleep(2)
    sha = cluster.conn(1)("SCRIPT", "LOAD", SLOW)

    def longest_wait_s(number: int) -> float:
        conn, waits_s = cluster.conn(1, timeout=60), []
        for _ in range(3):
            began = time.monotonic()
            conn.send(b"".join(lab.enc("EVALSHA", sha, 1, f"{number}:{each}") for each in range(DEPTH)))
            for _ in range(DEPTH):
                conn.read()
            waits_s.append(time.monotonic() - began)
        return max(waits_s)

    with concurrent.futures.ThreadPoolExecutor(CONNECTIONS) as pool:
        longest_s = max(pool.map(longest_wait_s, range(CONNECTIONS)))
lab.verdict(longest_s > TIMEOUT_S + 1, f"the slowest pipeline was answered after {longest_s:.1f} s")
