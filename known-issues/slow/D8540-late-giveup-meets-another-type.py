"""GIVEUP answers OK and puts nothing back, if it comes late and the key has got another type."""

import time

import lab

with lab.Lab("late-giveup", shards=2) as cluster:
    conn = cluster.conn()
    assert cluster.ask(0, "RPUSH", "q", "job") == 1
    assert conn.pipeline([("BATCH", "token", 1), ("BLPOP", "q", 5)]) == ["OK", [b"q", b"job"]]
    time.sleep(3)
    if not lab.CONTROL:
        conn("SET", "q", "closed", "NX")
    reply, found = conn("GIVEUP", "token", "BLPOP", "q", 5), conn("LRANGE", "q", 0, -1)
    lab.verdict(reply == "OK" and found != [b"job"], f"GIVEUP answered {reply}, and the key has {found}")
