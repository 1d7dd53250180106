"""While one shard has no majority, another that has one never finishes its change of leader."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from _cluster import Cluster

with Cluster("heldup", per_region=2, shards=2, leader_regions="us-east") as c:
    healthy, doomed = (shard["owners"] for shard in c.status()["shards"])
    if set(healthy) & set(doomed):
        lab.not_set_up("the shards share a node")
    pairs = [(os.urandom(8).hex(), os.urandom(8).hex()) for _ in range(60)]
    for name in healthy[1:]:
        c.conn(name).pipeline([("SET", key, 0) for pair in pairs for key in pair] * 3)
    time.sleep(1)
    traders, writer = [c.conn(healthy[2]) for _ in pairs], c.conn(healthy[1])
    c.fault("pause", *doomed[:2])
    for trader, (paid, got) in zip(traders, [] if lab.CONTROL else pairs, strict=False):
        trader.send(lab.enc("MSET", paid, 1, got, 1))
    time.sleep(1)
    writer.send(b"".join(lab.enc("SET", key, 2) for pair in pairs for key in pair))
    time.sleep(0.5)
    c.fault("kill", healthy[0])
    time.sleep(6)
    keys = [f"session-{each}" for each in range(16)]
    replies = ThreadPoolExecutor(16).map(lambda key: c.ask(healthy[1], "SET", key, 1, "PX", 1000, seconds=8), keys)
    keys = [key for key, reply in zip(keys, replies, strict=False) if reply == "OK"]
    if not keys:
        lab.verdict(True, "the shard that has a majority takes no write at all\n" + c.complaints(healthy[1]))
    time.sleep(2)
    reply = c.ask(healthy[1], "GET", keys[0], seconds=15)
    print(c.complaints(healthy[1]))
lab.verdict(
    reply is not None,
    f"in the shard that has a majority, GET of an expired key that no trade had touched got {reply!r}",
)
