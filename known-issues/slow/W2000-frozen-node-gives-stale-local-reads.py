"""With `local_reads` on, a region that wakes from a freeze misses acknowledged writes."""

import os
import threading
import time

import lab
from _clocks import ClockLab

was = "paused" if lab.CONTROL else os.environ.get("MACHINE", "frozen")
stale = {}
for setting, per_region in ("one-clock", 1), ("two-clocks", 2):
    with ClockLab("local", per_region=per_region, shards=4, leader_regions="us-east", local_reads=setting) as c:
        home = [name for name in c.names if name.startswith("eu-")]
        readers = [c.conn(name) for name in home]
        for _ in range(4):
            c.must("eu-1", "SET", "{ana}:gold", "old")
        local, end = 0, time.time() + 30
        while local < 20:
            began = time.time()
            if began > end:
                lab.not_set_up("reads are not local")
            for reader in readers:
                reader("GET", "{ana}:gold")
            local = local + 1 if time.time() - began < 0.06 else 0
            time.sleep(0.05)
        c.stop(*home)
        c.fault("cut", "eu")  # A frozen machine takes no packets, and gets them only when TCP sends them again.
        c.must("us-east-1", "SET", "{ana}:gold", "new")
        time.sleep(3)
        for reader in readers:
            reader.send(lab.enc("GET", "{ana}:gold"))
        c.wake(*home, was=was)
        threading.Timer(0.5, c.fault, ["heal"]).start()
        woke, replies = time.time(), [reader.read() for reader in readers]
        while time.time() < woke + 2:
            replies += [reader("GET", "{ana}:gold") for reader in readers]
            time.sleep(0.01)
        stale[setting] = replies.count(b"old")
lab.verdict(any(stale.values()), f"reads that missed a write which was acknowledged 3 s before them: {stale}")
