"""Several bulk loads of values of 10 KB into one shard are refused in part, whatever the timeout."""

from concurrent.futures import ThreadPoolExecutor

import lab

LOADS, COUNT = 1 if lab.CONTROL else 6, 1500

with lab.Lab("bulk-loads", request_timeout_ms=60000) as cluster, ThreadPoolExecutor(LOADS) as pool:
    cluster.ask(2, "SET", "{guild}", 1)
    data = b"".join(lab.enc("SET", f"{{guild}}{n}", "x" * 10000) for n in range(COUNT))
    conns = [cluster.conn(2, timeout=90) for _ in range(LOADS)]
    for conn in conns:
        pool.submit(conn.send, data)
    errors = [it for conn in conns for _ in range(COUNT) if (it := conn.read()) != "OK"]
lab.verdict(bool(errors), f"{len(errors)} of {LOADS * COUNT} writes failed: {errors[:1]}")
