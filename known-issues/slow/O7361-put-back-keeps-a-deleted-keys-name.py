"""Once an element has been put back, its key's name stays on every disk for 30 days."""

import time

import lab
from _traces import holders, secret

with lab.Lab("put-back-erasure", shards=2, memory_mb=256, erase_within_s=30, once_ttl_s=25) as cluster:
    name = {"name": secret()}
    key, conn = b"inbox:" + name["name"], cluster.conn()
    # The pop neither waits nor empties the key, which would keep its name for eleven minutes.
    assert cluster.ask(0, "RPUSH", key, "letter", "another") == 2
    # This is what a package sends for a pop that its caller cancels.
    assert conn.pipeline([("BATCH", "token", 1), ("BLPOP", key, 5)]) == ["OK", [key, b"letter"]]
    if not lab.CONTROL:
        assert conn("GIVEUP", "token", "BLPOP", key, 5) == "OK" and conn("LLEN", key) == 2
    assert conn("DEL", key) == 1
    began = time.time()
    if not holders(cluster, name):
        lab.not_set_up("the name is in no file to begin with")
    # A shard keeps each node's last reply.
    assert set(conn.pipeline([("SET", f"{{other{n}}}", 1) for n in range(50)])) == {"OK"}
    # A token's reply is needed for once_ttl_s and two minutes more, and then erase_within_s begins: 175 s in all.
    while (files := holders(cluster, name) or holders(cluster, name)) and time.time() - began < 230:
        time.sleep(10)
    lab.verdict(
        files,
        f"{time.time() - began:.0f} s after the DEL, the name is in: {files.get('name', 'no file')}",
    )
