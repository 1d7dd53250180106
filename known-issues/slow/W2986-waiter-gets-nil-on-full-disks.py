"""On nearly full disks, a waiting BLPOP times out with nil, though its list has had an element for seconds. Nothing
is lost."""

import time

import _disks
import lab

N = ["us-east-1", "us-west-1", "eu-1"]
with _disks.SmallDisks("nil", {n: 300 for n in N}, shards=4, memory_mb=512, leader_regions="us-east") as L:
    c, nils, sizes = L.conn(0), 0, [10, 1000, 100_000]
    for size in sizes:
        assert L.ask(0, "RPUSH", f"{{{size}}}new", "x" * size) == 1
    for _ in range(0 if lab.CONTROL else 3):
        for n in N:
            L.leave_free(n, L.least_free(n) * 0.31)
        time.sleep(1)
    for size in sizes:
        new, ready, waiter = f"{{{size}}}new", f"{{{size}}}ready", L.conn(0)
        waiter.send(lab.enc("BLPOP", ready, 5))
        time.sleep(0.7)
        c.pipeline([["MULTI"], ["BLMOVE", new, ready, "LEFT", "LEFT", 0], ["EXEC"]])
        reply, left = waiter.read(), c("LLEN", ready)
        print(size, repr(reply)[:50], "left", left)
        nils += reply is None and left == 1
    lab.verdict(nils, f"{nils} of {len(sizes)} waiters got nil beside an element")
