"""Slow links give a script that follows a short chain a final error, which its ONCE token keeps.

The script follows 50 fields through large hashes in several shards, in under half of the timeout.
It is sent while the links are 250 ms slower, and repeated once they are well. The control leaves the
links alone.
"""

import time

import lab
from _cluster import Cluster

FOLLOW = (
    "local at = '1'; for step = 1, 50 do at = redis.call('HGET', KEYS[step % #KEYS + 1], at) end; "
    "return redis.call('HINCRBY', KEYS[1], 'runs', 1)"
)
KEYS = [f"quests:{each}" for each in range(4)]

with Cluster("short-chain", shards=8, request_timeout_ms=30_000) as c:
    for key in KEYS:
        for first in range(0, 5000, 500):
            fields = [(at, at + 1 if at < 2000 else "x" * 900) for at in range(first, first + 500)]
            c.must(0, "HSET", key, *[word for field in fields for word in field])

    def follow(token):
        return c.conn(1, timeout=40)("ONCE", token, "EVAL", FOLLOW, len(KEYS), *KEYS)

    if isinstance(follow("calm"), lab.Err):
        lab.not_set_up("the chain does not fit even without a fault")
    if not lab.CONTROL:
        c.fault("slow", "--link", "250", *c.names)
    follow("slowed")
    c.fault("heal")
    time.sleep(3)
    reply = follow("slowed")
lab.verdict(str(reply).startswith("ERR"), f"once the links were well, the repeat got {reply!r}")
