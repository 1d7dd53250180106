"""After a publisher has reconnected to its node, another client's later message passes its answered one."""

import lab

with lab.Lab("passed-message") as cluster:
    assert cluster.tool("status", "--wait", 90).returncode == 0
    subscriber, first, second = (cluster.conn(0) for _ in range(3))
    subscriber("SUBSCRIBE", "match")
    # As a package greets its second socket.
    assert first("CLIENT", "FROM", 7, 0 if lab.CONTROL else 1) == "OK"
    assert first.pipeline([("BATCH", "token", 1), ("PUBLISH", "match", "begun")]) == ["OK", 1]
    assert second("PUBLISH", "match", "over") == 1
    heard = [subscriber.read()[2] for _ in range(2)]
    lab.verdict(heard != [b"begun", b"over"], f"the subscriber heard {heard}")
