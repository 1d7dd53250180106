"""Plain redis-py pays twice if a reply is lost. The control sends the write under ONCE. Needs `pip`."""

import socket
import subprocess
import sys
import threading

import lab
from _cluster import Cluster

PAYMENT = (("ONCE", "t") if lab.CONTROL else ()) + ("INCRBY", "gold", 100)
APPLICATION = f"import redis, sys; redis.Redis('127.0.0.1', int(sys.argv[1])).execute_command(*{PAYMENT})"


def relay(listener: socket.socket, cluster: Cluster) -> None:
    """Passes requests and replies on, but hangs up in place of the payment's first reply."""
    has_hung_up = False
    while True:
        with listener.accept()[0] as client, cluster.conn().sock as node:
            while request := client.recv(65536):
                node.sendall(request)
                reply = node.recv(65536)
                if b"INCRBY" in request and not has_hung_up:
                    has_hung_up = True
                    break
                client.sendall(reply)


with Cluster("repeat", "single-node") as cluster:
    folder, listener = f"{cluster.dir}/libraries", socket.create_server(("127.0.0.1", 0))
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--target", folder, "redis==8.2.1"], check=True)
    cluster.must(0, "SET", "gold", 0)
    threading.Thread(target=relay, args=[listener, cluster], daemon=True).start()
    port = str(listener.getsockname()[1])
    subprocess.run([sys.executable, "-c", APPLICATION, port], cwd=folder, check=True, timeout=60)
    gold = cluster.must(0, "GET", "gold")
lab.verdict(gold != b"100", f"one payment of 100 gave {gold!r}")
