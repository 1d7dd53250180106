"""In an outage, each run of a pipeline's reads waits for a whole timeout more."""

import time

import lab

with lab.Lab("held-read") as cluster:
    if cluster.ask("eu-1", "SET", "b", 1) != "OK":
        lab.not_set_up("the cluster does not serve")
    conn = cluster.conn("eu-1", timeout=60)
    cluster.fault("cut", "eu")
    began, times = time.time(), []
    conn.send(b"".join(lab.enc("GET", key) for key in ("{a}", "{b}" if lab.CONTROL else "b", "{c}")))
    for _ in range(3):
        print(conn.read(), flush=True)
        times.append(round(time.time() - began, 1))
    lab.verdict(times[-1] > 15, f"the replies came after {times} s, and the timeout is 10 s")
