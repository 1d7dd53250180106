"""A batch begins with two messages. The second is refused, and its repeat answers 0 and publishes nothing."""

import time

import lab
from _cluster import Cluster

with Cluster("leading", "single-node", request_timeout_ms=3000) as cluster:
    cluster.must(0, "SET", "gold", 1)
    subscriber, publisher = cluster.conn(timeout=3), cluster.conn()
    subscriber("SUBSCRIBE", "news")
    first, second = lab.enc("PUBLISH", "other", "first"), lab.enc("PUBLISH", "news", "second")
    publisher.send(lab.enc("BATCH", "t", 2) + first)
    replies = [publisher.read(), publisher.read()]
    # The second message lies in the paused node's socket until it is overdue.
    cluster.fault("pause", *cluster.names)
    publisher.send(second)
    time.sleep(0 if lab.CONTROL else 5)
    cluster.fault("resume", *cluster.names)
    if str(reply := publisher.read()).startswith("TRYAGAIN"):
        cluster.must(0, "SET", "gold", 2)
        publisher.send(lab.enc("BATCH", "t", 2, "AGAIN", 5500, 1) + first + second)
        reply = [publisher.read() for _ in range(3)][-1]
    is_heard = isinstance(subscriber.read(), list)
lab.verdict(reply == 0 and not is_heard, f"PUBLISH answered {reply!r}, and its subscriber heard it: {is_heard}")
