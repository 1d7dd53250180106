"""`onetrip node remove` loses the elements that the node was about to put back, with no fault."""

import socket
import threading
import time

from lab import CONTROL, Conn, Lab, enc, not_set_up, verdict

with Lab("removed", per_region=2, shards=2, leader_regions="us-east") as lab:
    c, got, running = lab.conn(0), [], True
    total, address = c("RPUSH", "jobs", *range(10000)), lab.node("eu-1")["resp"]

    def work():
        while running:
            # It shuts only its own side, and so sees every reply that the node has written.
            worker = Conn(address)
            worker.send(enc("BLPOP", "jobs", 5))
            time.sleep(0.02)
            worker.sock.shutdown(socket.SHUT_WR)
            got.append(worker.read())
            worker.close()

    worker = threading.Thread(target=work)
    worker.start()
    time.sleep(1)
    removal = lab.tool("node", "remove", "eu-2" if CONTROL else "eu-1")
    time.sleep(3)
    running = False
    worker.join()
    time.sleep(12)
    if removal.returncode:
        not_set_up(removal.stderr)
    lost = total - c("LLEN", "jobs") - sum(isinstance(it, list) for it in got)
verdict(lost, f"{lost} jobs are neither in the list nor were given to a caller, after {len(got)} pops")
