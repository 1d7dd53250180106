"""An idle cluster refuses the end of a pipeline that loads many new libraries. The control loads three."""

import lab
from _cluster import Cluster

SOURCES = [
    f"#!lua name=lib{n}\nredis.register_function('f{n}', function() end)" for n in range(3 if lab.CONTROL else 20)
]

with Cluster("loads", shards=2) as cluster:
    cluster.must(0, "MSET", "warm", 1, "up", 1)
    replies = cluster.conn(timeout=60).pipeline([*(("FUNCTION", "LOAD", it) for it in SOURCES), ("SET", "ready", 1)])
refused = sum(isinstance(reply, lab.Err) for reply in replies)
lab.verdict(refused > 0, f"{refused} of {len(replies)} commands were refused")
