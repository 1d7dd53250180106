"""A queue that is renamed and renamed back loses the element of a pop that is then given up."""

import lab

with lab.Lab("renamed", "single-node") as cluster:
    conn, pop = cluster.conn(), ("BLPOP", "{q}", 1)
    conn("RPUSH", "{q}", "a", "b")
    conn.pipeline([("BATCH", "t", 1), pop])
    conn("RENAME", "{q}", "{q}paused")
    if not lab.CONTROL:
        conn("RENAME", "{q}paused", "{q}")
    if conn("GIVEUP", "t", *pop) != "OK":
        lab.not_set_up("the pop was not given up")
    left = conn("LRANGE", "{q}", 0, -1)

lab.verdict(b"a" not in left, f"the queue holds {left}")
