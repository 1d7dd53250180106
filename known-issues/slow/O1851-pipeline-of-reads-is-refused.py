"""On nearly full disks, a package's pipeline that only reads is refused at every send. Release 0.4.0 answered it."""

import time

import lab
from _disks import SmallDisks

NODES = ["us-east-1", "us-west-1", "eu-1"]
PIPELINES = {
    "GET, GET, MGET": ["GET a", "GET b", "MGET a b"],
    "GET, PING": ["GET a", "PING"],
    "a block of reads, GET": ["MULTI", "GET a", "EXEC", "GET b"],
    "1,025 GETs of one player": [f"GET {{ada}}:{item}" for item in range(1025)],
    "8,200 GETs": [f"GET key{number}" for number in range(8200)],
}
with SmallDisks("reads-full", dict.fromkeys(NODES, 200), memory_mb=512) as cluster:
    cluster.tool("status", "--wait", 30)
    conn = cluster.conn()
    conn("MSET", "a", 1, "b", 2)
    for node in NODES:
        cluster.leave_free(node, cluster.least_free(node) * 0.85)
    time.sleep(2)
    if "nearly full" not in conn("SET", "a", 1):
        lab.not_set_up("the shards are not full")
    refused = {}
    for token, (name, lines) in enumerate(PIPELINES.items()):
        for again in ("", " AGAIN 100 0"):
            replies = conn.pipeline(
                [line.split() for line in [f"BATCH t{token} {len(lines)}{again}", *lines][lab.CONTROL :]]
            )
        if errors := [reply for reply in replies if isinstance(reply, lab.Err)]:
            refused[name] = errors[0]
    lab.verdict(refused, f"these pipelines of reads were refused: {refused}")
