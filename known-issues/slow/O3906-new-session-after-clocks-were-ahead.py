"""After the majority's clocks have been far ahead, a new session's first write gets UNKNOWN."""

import time

import lab
from _clocks import ClockLab

AHEAD_S = 0 if lab.CONTROL else 86_400


def write_for(seconds: int) -> None:
    for _ in range(seconds):
        time.sleep(1)
        cluster.ask(0, "SET", "gold", 1, seconds=1)


with ClockLab("ahead", leader_regions="us-east") as cluster:
    for name in cluster.names:
        cluster.step(name, AHEAD_S)
    write_for(10)
    cluster.fault("term", "eu-1")
    cluster.fault("start", "eu-1")
    cluster.must("eu-1", "SET", "gold", 1)
    cluster.fault("term", "eu-1")
    cluster.fault("start", "eu-1")
    # Time passes, so that the shard forgets that node's earlier session.
    for _ in range(6):
        for name in cluster.names:
            cluster.skip(name, 600)
        write_for(4)
    for name in cluster.names:
        cluster.step(name, -AHEAD_S)
    write_for(15)
    cluster.fault("term", "eu-1")
    cluster.fault("start", "eu-1")
    cluster.must("eu-1", "GET", "gold")
    reply = cluster.conn("eu-1")("SET", "gold", 2)
lab.verdict(str(reply).startswith("UNKNOWN"), f"the first write through a restarted node got {reply!r}")
