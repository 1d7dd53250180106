"""A pipeline that alternates trades with scripts that build a key times out on an idle cluster."""

import time

import lab
from _cluster import Cluster

PAIRS = 100
SCRIPT = "return redis.call('INCR', KEYS[1])" if lab.CONTROL else "return redis.call('INCR', KEYS[1] .. ':today')"
with Cluster("pairs", shards=8) as c:
    commands = [
        each
        for turn in range(PAIRS)
        for each in [("MSET", "{ada}:gold", turn, f"{{player-{turn}}}:gold", 1), ("EVAL", SCRIPT, 1, "{ada}:trades")]
    ]
    began = time.time()
    errors = [reply for reply in c.conn("eu-1").pipeline(commands) if isinstance(reply, lab.Err)]
    took = time.time() - began
lab.verdict(
    bool(errors), f"{len(errors)} of {len(commands)} commands failed on an idle cluster, in {took:.1f} s: {set(errors)}"
)
