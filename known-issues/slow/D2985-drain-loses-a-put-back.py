"""A queue that is drained by MULTI / LRANGE 0 -1 / LTRIM 1 0 / EXEC loses jobs to blocking pops whose callers hung
up. So does ZREMRANGEBYRANK 0 -1."""

import socket
import threading
import time

from lab import Conn, Lab, enc, verdict

with Lab("drain", shards=2, leader_regions="us-east", workers=2, io_threads=1) as lab:
    while not lab.status()["settled"]:
        time.sleep(0.3)
    c, address, out = lab.conn(0), lab.node("eu-1")["resp"], {}
    cases = {
        "ZREMRANGEBYRANK 0 -1": ("ZADD K 1", "BZPOPMIN", "ZRANGE K 0 -1", "ZREMRANGEBYRANK K 0 -1"),
        "LTRIM 1 0": ("RPUSH K", "BLPOP", "LRANGE K 0 -1", "LTRIM K 1 0"),
        "control: ZREMRANGEBYRANK 0 99": ("ZADD K 1", "BZPOPMIN", "ZRANGE K 0 99", "ZREMRANGEBYRANK K 0 99"),
        "control: LTRIM 100 -1": ("RPUSH K", "BLPOP", "LRANGE K 0 99", "LTRIM K 100 -1"),
        "documented: DEL": ("RPUSH K", "BLPOP", "LRANGE K 0 -1", "DEL K"),
    }

    def case(name, key):
        c, seen = lab.conn(0), []
        push, pop, read, clear = [it.replace(" K", " " + key).split() for it in cases[name]]
        for job in range(10):
            assert isinstance(c(*push, job), int)
            time.sleep(0.2)
            # It shuts only its own side, and so sees every reply that the node has written.
            w = Conn(address)
            w.send(enc(*pop, key, 5))
            time.sleep(0.02)
            w.sock.shutdown(socket.SHUT_WR)
            time.sleep(0.02 + 0.008 * job)
            seen += c.pipeline([["MULTI"], read, clear, ["EXEC"]])[3][0]
            if isinstance(r := w.read(), list):
                seen.append(r[1])
            time.sleep(0.7)
            seen += c.pipeline([["MULTI"], read, clear, ["EXEC"]])[3][0]
        time.sleep(3)
        seen += c(*read)
        out[name] = 10 - len(seen)

    ts = [threading.Thread(target=case, args=(n, f"q{i}")) for i, n in enumerate(cases)]
    [t.start() for t in ts]
    [t.join() for t in ts]
verdict(out["LTRIM 1 0"] or out["ZREMRANGEBYRANK 0 -1"], f"jobs of 10 that nobody got: {out}")
