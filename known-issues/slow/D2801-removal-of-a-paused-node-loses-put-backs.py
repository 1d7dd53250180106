"""A node that is paused as it is removed loses the elements that it was putting back."""

import socket
import threading
import time

from lab import CONTROL, Conn, Lab, enc, not_set_up, verdict

with Lab("removed", per_region=2, shards=2, leader_regions="us-east", workers=2, io_threads=1) as lab:
    lab.tool("status", "--wait", timeout=60)
    conn, got, is_over = lab.conn(0), [], threading.Event()
    total, address = lab.ask(0, "RPUSH", "jobs", *range(10000)), lab.node("eu-1")["resp"]

    def work():
        while not is_over.is_set():
            try:
                worker = Conn(address, lab.login, 15)
                worker.send(enc("BLPOP", "jobs", 5))
                time.sleep(0.02)
                # It shuts only its own side, and so sees every reply that the node has written.
                worker.sock.shutdown(socket.SHUT_WR)
            except OSError:
                time.sleep(0.2)
                continue
            got.append(worker.read())
            worker.close()

    working = threading.Thread(target=work)
    working.start()
    time.sleep(1)
    if not CONTROL:
        threading.Timer(0.5, lab.fault, ("pause", "eu-1")).start()
    removal = lab.tool("node", "remove", "eu-1", timeout=70)
    time.sleep(3)
    is_over.set()
    working.join()
    lab.fault("resume", "eu-1")
    time.sleep(12)
    if removal.returncode:
        not_set_up(removal.stderr)
    lost = total - len({*conn("LRANGE", "jobs", 0, -1), *(it[1] for it in got if isinstance(it, list))})
verdict(lost, f"{lost} jobs were lost, after {len(got)} pops")
