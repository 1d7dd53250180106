"""Starts the servers of a test. Each function returns a port, and the stack stops what it started."""

import json
import socket
import subprocess
import tempfile
import time
from pathlib import Path

PASSWORD = "the-first-password"


def until(condition):
    end = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < end, "waited in vain"
        time.sleep(0.1)


def start(stack, *command):
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)
    return process


def start_cluster(stack, built, topology, *options):
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    usual = f"--topology {topology} --base-port 0 --set shards=4 --password {PASSWORD}"
    lab = start(stack, f"{built}/release/onetrip-lab", "up", "--dir", folder, *usual.split(), *options)
    while not Path(folder, "cluster.json").exists():
        assert lab.poll() is None, "the lab has ended"
        time.sleep(0.1)
    return int(json.loads(Path(folder, "cluster.json").read_text())["nodes"][0]["resp"].split(":")[1])


def start_redis(stack, *options, program="redis-server"):
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    port = reserve_port(stack)
    usual = f"--bind 127.0.0.1 --port {port} --requirepass {PASSWORD} --dir {folder}"
    start(stack, program, *usual.split(), "--save", "", *options)

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    until(listens)
    return port


def reserve_port(stack):
    """While it is bound, the system gives it to nobody who does not ask for it."""
    reserved = stack.enter_context(socket.socket())
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("127.0.0.1", 0))
    return reserved.getsockname()[1]
