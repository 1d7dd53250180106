"""A publisher that has lost its connection moves nearer to a subscriber, which misses a message that counted it."""

import lab

with lab.Lab("lost-connection") as cluster:
    assert cluster.tool("status", "--wait", 90).returncode == 0
    subscriber, near, far = cluster.conn(0, timeout=3), cluster.conn(0), cluster.conn(2)
    subscriber("SUBSCRIBE", "news")
    # As a package greets its first socket and the next.
    assert far("CLIENT", "FROM", 7, 0) == near("CLIENT", "FROM", 7, 0 if lab.CONTROL else 1) == "OK"
    for way, token in ((far, "first"), (near, "second")):
        assert way.pipeline([("BATCH", token, 1), ("PUBLISH", "news", token)]) == ["OK", 1]
    heard = [subscriber.read() for _ in range(2)]
    lab.verdict(isinstance(heard[1], lab.Err), f"two messages counted the subscriber, which heard {heard}")
