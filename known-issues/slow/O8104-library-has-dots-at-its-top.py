"""FUNCTION LOAD refuses a library with `...` at its top, which Redis takes. The control has none."""

import lab
from _cluster import Cluster

TOP = "local all = {}" if lab.CONTROL else "local all = {...}"

with Cluster("dots", "single-node") as cluster:
    cluster.must(0, "SET", "warm", 1)
    reply = cluster.ask(
        0, "FUNCTION", "LOAD", f"#!lua name=dots\n{TOP} redis.register_function('dots', function() end)"
    )
lab.verdict(reply != b"dots", f"the load got {reply!r}")
