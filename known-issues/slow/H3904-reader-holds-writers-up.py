"""A read-only user's reads across shards slow another user's trades. In the control, it reads other keys."""

import threading
import time

import lab
from _cluster import Cluster
from _load import add_user

KEYS = [f"{'other' if lab.CONTROL else 'player'}-{number}" for number in range(8)]
SCRIPT = "redis.call('TIME') for _ = 1, 200000 do end return redis.call('MGET', unpack(KEYS))"


def read(conn: lab.Conn) -> None:
    while time.monotonic() < end:
        conn("EVAL_RO", SCRIPT, len(KEYS), *KEYS)


with Cluster("reader", "five-regions", password="the-admins-password", shards=8) as cluster:
    login = add_user(cluster, "reader", "read-only")
    cluster.must(0, "SET", "player-0", 1)
    conns, end = [cluster.conn(number % 5, login) for number in range(100)], time.monotonic() + 20
    readers = [threading.Thread(target=read, args=[conn]) for conn in conns]
    for reader in readers:
        reader.start()
    trader, slowest_s = cluster.conn(), 0.0
    while (began := time.monotonic()) < end:
        trader("MSET", "player-0", 1, "player-1", 1, "player-2", 1)
        slowest_s = max(slowest_s, time.monotonic() - began)
    for reader in readers:
        reader.join()
lab.verdict(slowest_s > 2, f"the slowest trade took {slowest_s:.1f} s")
