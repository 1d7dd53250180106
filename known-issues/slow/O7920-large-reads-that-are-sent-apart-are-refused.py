"""A few large reads of one tag get TRYAGAIN on an idle cluster, if a write follows within their round trip."""

import collections
import os
import random
import time

import lab

SIZE, READS = int(os.environ.get("SIZE", 1_000_000)), int(os.environ.get("READS", 4))
with lab.Lab(
    "parted", memory_mb=int(os.environ.get("MB", 256)), workers=1, io_threads=1, shards=2, leader_regions="us-east"
) as c:
    for n in range(READS):
        c.ask(0, "SET", f"{{ana}}save{n}", random.Random(1).randbytes(SIZE))
    time.sleep(4)
    conn, seen, times = c.conn(2), collections.Counter(), []
    reads = b"".join(lab.enc("GET", f"{{ana}}save{n}") for n in range(READS))
    follower = lab.enc(os.environ.get("FOLLOWER", "INCR"), "{ana}logins")
    for _ in range(6):
        began = time.time()
        if lab.CONTROL:
            conn.send(reads + follower)
        else:
            conn.send(reads)
            time.sleep(0.02)
            conn.send(follower)
        seen.update(str(it) if isinstance(it, lab.Err) else "ok" for it in [conn.read() for _ in range(READS + 1)])
        times.append(round(time.time() - began, 2))
        time.sleep(1.5)
    lab.verdict(set(seen) != {"ok"}, f"{dict(seen)}, after {times} s")
