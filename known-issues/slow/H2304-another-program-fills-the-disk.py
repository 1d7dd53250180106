"""A node exits if another program takes the disk's last bytes while the store is writing a file."""

import contextlib
import os
import random
import threading
import time

import lab
from _disks import MIB, SmallDisks

random.seed(1)

NODE = "eu-1"


def fill_now_and_then():
    while not over.wait(0.3):
        filler = os.open(cluster.folder(NODE), os.O_TMPFILE | os.O_WRONLY)
        with contextlib.suppress(OSError):
            while not lab.CONTROL:
                os.write(filler, bytes(16 * MIB))
        time.sleep(0.1)
        os.close(filler)


with SmallDisks("sudden-fill", {NODE: 100}, memory_mb=512, shards=4) as cluster:
    cluster.tool("status", "--wait", 30)
    conn, over, end = cluster.conn(0, timeout=30), threading.Event(), time.time() + 90
    other_program = threading.Thread(target=fill_now_and_then, daemon=True)
    other_program.start()
    while time.time() < end and not cluster.ended():
        conn.pipeline([("SET", random.randbytes(2), random.randbytes(400)) for _ in range(2000)])
    over.set()
    other_program.join()
    lab.verdict(cluster.ended(), cluster.why_ended() if cluster.ended() else "the node still runs")
