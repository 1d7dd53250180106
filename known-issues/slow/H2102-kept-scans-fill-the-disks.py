"""On nearly full disks, a few batches that only read (KEYS, DBSIZE) fill every disk, and the whole cluster stops.
0.4.0 went on serving."""

import os
import time

import lab
from _disks import SmallDisks

NODES = ["us-east-1", "us-west-1", "eu-1"]
with SmallDisks("kept-scans", dict.fromkeys(NODES, 200), memory_mb=512) as cluster:
    cluster.tool("status", "--wait", 30)
    conn = cluster.conn(timeout=25)
    for _ in range(10):
        conn.pipeline([("SET", f"session:{os.urandom(16).hex()}", 1) for _ in range(2000)])
    conn.pipeline([("SET", "gold", 5), ("SET", "junk", 1)])
    for node in NODES:
        cluster.leave_free(node, cluster.least_free(node) * 0.85)
    time.sleep(2)
    if "nearly full" not in conn("SET", "x", 1):
        lab.not_set_up("the shards are not full")
    print("free MiB:", cluster.free_mib())
    began, count = time.time(), 0
    while time.time() < began + 40:
        count += 1
        # As a package sends a pipeline.
        replies = conn.pipeline([("BATCH", f"t{count}", 2), ("KEYS", "session:*"), ("DBSIZE",)][lab.CONTROL :])
        if errors := [reply for reply in replies if isinstance(reply, lab.Err)]:
            break
    print(f"after {count} pipelines in {time.time() - began:.0f} s: {errors}, free MiB: {cluster.free_mib()}")
    time.sleep(30)
    replies = [cluster.ask(0, *words, seconds=1) for words in (("GET", "gold"), ("DEL", "junk"))]
    states = [node["state"] for node in cluster.status()["nodes"]] if not cluster.ended() else cluster.why_ended()
    lab.verdict(
        replies != [b"5", 1], f"30 s later GET and DEL get {replies}; nodes: {states}; free MiB: {cluster.free_mib()}"
    )
