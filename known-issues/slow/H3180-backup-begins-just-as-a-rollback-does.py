"""A backup begins between a rollback's check for room and its closing of the cluster, which then stays closed."""

import contextlib
import os
import random
import re
import socket
import subprocess
import threading
import time

import lab
from _disks import SmallDisks

random.seed(1)

BATCHES, KEYS_EACH = 280, 50
# The tool's last word is an encoded `backup::Request`, whose first byte is 5 for `BeginRestore`.
BEGIN_RESTORE = re.compile(rb"\A\*\d\r\n[\w$\r\n]*\r\n\x05")


def interrupt_a_backup() -> None:
    folder = f"{cluster.dir}/nightly/"
    backup = subprocess.Popen([f"{lab.BIN}/onetrip", "backup", "--to", folder, "--at", cluster.node(0)["resp"]])
    while not os.path.exists(f"{folder}unfinished") and backup.poll() is None:
        time.sleep(0.01)
    backup.terminate()
    backup.wait()


def pass_on(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            if BEGIN_RESTORE.match(data) and not has_begun.is_set():
                has_begun.set()
                if not lab.CONTROL:
                    interrupt_a_backup()
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def relay() -> None:
    while True:
        tool, node = listener.accept()[0], cluster.conn(timeout=None).sock
        for ends in (tool, node), (node, tool):
            threading.Thread(target=pass_on, args=ends, daemon=True).start()


with SmallDisks("rollback", {"local-1": 600}, "single-node", shards=4) as cluster:
    conn, backup = cluster.conn(), f"{cluster.dir}/backup"
    for batch in range(BATCHES):
        writes = [("SET", f"{batch}:{each}", random.randbytes(20_000)) for each in range(KEYS_EACH)]
        if set(conn.pipeline(writes)) != {"OK"}:
            lab.not_set_up("the data did not fit")
    if cluster.tool("backup", "--to", backup).returncode:
        lab.not_set_up("the first backup failed")
    listener, has_begun = socket.create_server(("127.0.0.1", 0)), threading.Event()
    threading.Thread(target=relay, daemon=True).start()
    words = ["restore", "--from", backup, "--replace", "--at", f"127.0.0.1:{listener.getsockname()[1]}"]
    rollback = subprocess.run([f"{lab.BIN}/onetrip", *words], capture_output=True, text=True, timeout=600)
    if not has_begun.is_set():
        lab.not_set_up(f"the rollback did not begin: {rollback.stderr}")
    print(rollback.stderr[-400:])
    keys = cluster.ask(0, "DBSIZE", seconds=5)
lab.verdict(keys != BATCHES * KEYS_EACH, f"after the rollback, DBSIZE got {keys!r}")
