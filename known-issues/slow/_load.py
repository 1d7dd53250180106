"""Shared by the scripts of this folder: a client that keeps writing, and a watch on the nodes' memory."""

import os
import resource
import selectors
import signal
import threading
import time

from lab import Err

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
# The threads that a machine of four cores gets by default.
SMALL = dict(workers=2, io_threads=2)


class Bystander:
    """While its `with` lasts, it writes one small key at a time through a node, and notes (start, seconds, reply)
    of each."""

    def __init__(self, lab, node=0, key="bystander:{}", login=None):
        self.lab, self.node, self.key, self.login, self.calls, self.is_over = lab, node, key, login, [], False

    def __enter__(self):
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.thread.join()

    def run(self):
        conn = None
        while not self.is_over:
            began = time.time()
            try:
                conn = conn or self.lab.conn(self.node, self.login, timeout=60)
                reply = conn("SET", self.key.format(len(self.calls)), 1)
            except (OSError, AssertionError) as error:
                reply = Err(f"LOST {error!r}")
            if str(reply).startswith("LOST"):
                conn = None
            self.calls.append((began, time.time() - began, reply))
            time.sleep(0.05)

    @property
    def errors(self):
        return [reply for _, _, reply in self.calls if isinstance(reply, Err)]

    @property
    def slowest(self):
        return max((seconds for _, seconds, _ in self.calls), default=0)

    def __str__(self):
        errors = f"{len(self.errors)} errors {sorted(set(self.errors))[:3]}"
        return f"node {self.node}: {len(self.calls)} writes, slowest {self.slowest:.1f} s, {errors}"


class MemoryWatch:
    """Notes each node's greatest resident memory in MB. It kills a node that passes `cap_mb`, to spare the machine."""

    def __init__(self, lab, cap_mb=3500):
        self.lab, self.cap_mb, self.peak, self.killed, self.is_over = lab, cap_mb, {}, [], False

    def __enter__(self):
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.thread.join()

    def now(self):
        found = {}
        for node in self.lab.nodes:
            try:
                found[node["name"]] = (
                    int(open(f"/proc/{node['pid']}/statm").read().split()[1]) * resource.getpagesize() >> 20
                )
            except (OSError, KeyError):
                pass
        return found

    def run(self):
        while not self.is_over:
            try:
                found = self.now()
            except (OSError, ValueError):
                found = {}
            for name, mb in found.items():
                self.peak[name] = max(mb, self.peak.get(name, 0))
                if mb > self.cap_mb and name not in self.killed:
                    self.killed.append(name)
                    os.kill(self.lab.node(name)["pid"], signal.SIGKILL)
            time.sleep(0.05)


def add_user(lab, name, access):
    """Returns the new user's login."""
    run = lab.tool("user", "add", name, "--access", access, input=f"password-of-{name}")
    assert run.returncode == 0, run.stderr
    return name, f"password-of-{name}"


class Readers:
    """While its `with` lasts, it reads and drops all that these connections are sent, as fast as it can."""

    def __init__(self, conns):
        self.conns, self.bytes, self.closed, self.is_over = conns, 0, 0, False

    def __enter__(self):
        self.selector = selectors.DefaultSelector()
        for conn in self.conns:
            conn.sock.setblocking(False)
            self.selector.register(conn.sock, selectors.EVENT_READ)
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.thread.join()

    def run(self):
        while not self.is_over:
            for key, _ in self.selector.select(0.1):
                try:
                    data = key.fileobj.recv(1 << 20)
                except BlockingIOError:
                    continue
                except OSError:
                    data = b""
                self.bytes += len(data)
                if not data:
                    self.closed += 1
                    self.selector.unregister(key.fileobj)
