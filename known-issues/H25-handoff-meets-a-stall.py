"""A leader that is stopped hands off just as the log stalls, and the shard waits for the whole stall.

Without the handoff, the same writes are acknowledged by the fast path throughout.
"""
import os, signal, sys, time
from lab import Err, Lab, ask

with Lab("handoff-stall", memory_mb=512, shards=1, leader_regions="us-east") as lab:
    leader, other = lab.nodes[0], lab.nodes[1]
    time.sleep(4)
    assert ask(other, "SET", "{ana}:a", 1) == "OK"
    time.sleep(1)
    lab.fault("stall-log")
    assert ask(other, "SET", "{ana}:b", 1) == "OK"
    os.kill(leader["pid"], signal.SIGTERM)
    time.sleep(1)
    reply = ask(other, "SET", "{ana}:c", 1, seconds=5)
print(f"a write during the stall, after the handoff began: {reply!r}")
sys.exit(int(isinstance(reply, Err)))
