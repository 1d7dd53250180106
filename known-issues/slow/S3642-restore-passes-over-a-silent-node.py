"""A restore revives a password if the one node with the note of its revocation is paused."""

import contextlib
import os
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import lab


def copy(source: socket.socket, sink: socket.socket, look: Callable[[bytes], object]) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            look(data)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay(listener: socket.socket, address: str, look: Callable[[bytes], object]) -> None:
    host, port = address.rsplit(":", 1)
    while True:
        tool, node = listener.accept()[0], socket.create_connection((host, int(port)))
        for args in [(tool, node, look), (node, tool, len)]:
            threading.Thread(target=copy, args=args, daemon=True).start()


def restore(port: int, *words: str) -> str:
    command = [f"{lab.BIN}/onetrip", "restore", *words, "--at", f"127.0.0.1:{port}"]
    env = {**os.environ, "ONETRIP_PASSWORD": "old"}
    return subprocess.run(command, env=env, capture_output=True, text=True, check=False).stderr


with lab.Lab("silent-note", password="old", shards=2) as cluster:
    first, second, keeper = cluster.names
    backup = f"{cluster.dir}/backup"
    cluster.ask(0, "SET", "gold", 7)
    cluster.tool("backup", "--to", backup).check_returncode()
    cluster.tool("user", "password", "default", input="new").check_returncode()
    time.sleep(2)
    cluster.fault("wipe", *cluster.names)
    for name in (first, second):
        Path(cluster.dir, f"{name}.toml.cluster").unlink()
    cluster.fault("start", first)
    Path(cluster.dir, "bootstrap-due").unlink()
    cluster.fault("start", second, keeper)
    is_paused = threading.Event()

    def pause_once_the_cluster_exists(request: bytes) -> None:
        if b"CHANGE" in request and not is_paused.is_set() and not lab.CONTROL:
            is_paused.set()
            cluster.fault("pause", keeper)

    listener = socket.create_server(("127.0.0.1", 0))
    args = (listener, cluster.node(first)["resp"], pause_once_the_cluster_exists)
    threading.Thread(target=relay, args=args, daemon=True).start()
    port = listener.getsockname()[1]
    if asked := re.search(r"--confirm (\w+)", restore(port, "--from", backup)):
        restore(port, "--from", backup, "--confirm", asked[1])
    cluster.fault("resume", keeper)
    time.sleep(3)
    gold = cluster.ask(keeper, "GET", "gold", seconds=3)

lab.verdict(gold == b"7", f"the revoked password gets {gold!r}")
