"""A blocking pop of the other type's value makes its deletion, or its deadline, drop a deposited element."""

import time

import lab

with lab.Lab("other-queue", "single-node", shards=2, memory_mb=256) as nodes:
    assert nodes.ask(0, "SET", "ready", 1, seconds=90) == "OK"
    conn = nodes.conn()
    for key in "deleted", "expiring":
        assert conn("RPUSH", key, "job") == 1
        if key == "expiring":
            assert conn("EXPIRE", key, 3600) == 1
        assert conn.pipeline([("BATCH", key, 1), ("BLPOP", key, 5)])[1][1] == b"job"
        assert conn("ZADD", key, 1, "a", *([2, "b"] if key == "deleted" else [])) > 0
        print(key, repr(conn("GIVEUP", key, "BLPOP", key, 5)))
        if key == "expiring":
            assert conn("PEXPIRE", key, 1000) == 1
        print(conn("ZPOPMIN", key) if lab.CONTROL else conn("BZPOPMIN", key, 1))
        if key == "deleted":
            assert conn("DEL", key) == 1
    time.sleep(15)
    lost = [key for key in ("deleted", "expiring") if conn("LRANGE", key, 0, -1) != [b"job"]]
    lab.verdict(lost, f"the job has not come back to: {lost}")
