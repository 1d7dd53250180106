"""A node is silent for over 15 s while a batch arrives at 50 kB/s, so a package takes it for dead. The control leaves
BATCH out."""

import socket
import time

import lab
from _cluster import Cluster

WRITES = 900
with Cluster("slow-link") as cluster:
    cluster.must("eu-1", "SET", "hello", 1)
    host, port = cluster.node("eu-1")["resp"].rsplit(":", 1)
    with socket.create_connection((host, int(port))) as link:
        link.sendall(b"PING\r\n" if lab.CONTROL else b"BATCH t %d\r\n" % WRITES)
        link.recv(100)
        for player in range(WRITES - 1):
            link.sendall(b"SET {%d}save %s\r\n" % (player, b"x" * 1000))
            time.sleep(0.02)
        link.setblocking(False)
        try:
            is_silent = not link.recv(100)
        except BlockingIOError:
            is_silent = True
lab.verdict(is_silent, "the node has " + ("said nothing" if is_silent else "answered") + " in 18 s")
