"""Sixty pipelines of reads that begin together on one key are refused in part, on a healthy cluster."""

import concurrent.futures
import time

import lab

CONNECTIONS, DEPTH = 20 if lab.CONTROL else 60, 300
SETTINGS = {"shards": 8, "memory_mb": 1024, "workers": 1, "io_threads": 1, "leader_regions": "us-east"}


def errors_of(conns: list[lab.Conn], depth: int) -> list[lab.Err]:
    def read(conn: lab.Conn) -> list[lab.Err]:
        conn.send(lab.enc("GET", "a") * depth)
        return [reply for _ in range(depth) if isinstance(reply := conn.read(), lab.Err)]

    with concurrent.futures.ThreadPoolExecutor(len(conns)) as pool:
        return [error for errors in pool.map(read, conns) for error in errors]


errors: list[lab.Err] = []
with lab.Lab("many-reads", topology="five-regions", **SETTINGS) as cluster:
    cluster.conn(0)("SET", "a", 1)
    for node in range(5):
        conns = [cluster.conn(node, timeout=60) for _ in range(CONNECTIONS)]
        # A node lets its loads have more under way once it has seen the shard's rate.
        errors_of(conns[:20], 3000)
        time.sleep(1.5)
        errors += errors_of(conns, DEPTH)
lab.verdict(bool(errors), f"{len(errors)} of {5 * CONNECTIONS * DEPTH} reads failed: {errors[:1]}")
