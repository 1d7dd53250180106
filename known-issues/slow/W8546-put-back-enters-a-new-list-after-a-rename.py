"""After a RENAME, an element goes back under the old name, even if a new list is there."""

import lab

with lab.Lab("put-back-after-rename", shards=2) as cluster:
    conn = cluster.conn()
    assert cluster.ask(0, "RPUSH", "{q}", "job", "other") == 2
    assert conn.pipeline([("BATCH", "token", 1), ("BLPOP", "{q}", 5)]) == ["OK", [b"{q}", b"job"]]
    conn("DEL", "{q}") if lab.CONTROL else conn("RENAME", "{q}", "{q}old")
    assert conn("RPUSH", "{q}", "new") == 1
    reply, found = conn("GIVEUP", "token", "BLPOP", "{q}", 5), conn("LRANGE", "{q}", 0, -1)
    lab.verdict(b"job" in found, f"GIVEUP answered {reply}, and the new list has {found}")
