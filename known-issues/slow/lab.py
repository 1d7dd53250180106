"""Shared by the reproducers: starts a throw-away loopback lab, and speaks RESP2 and RESP3. Standard library only.

A reproducer ends with `verdict`: exit 1 if it showed its bug, 0 if it did not, and 2 if it could not set its
case up. With CONTROL=1 it leaves its trigger out, and must exit 0."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import traceback

BIN = os.path.abspath(os.environ.get("ONETRIP_BIN", "target/release"))
ROOT = os.path.abspath(os.environ.get("REPRO_DIR", ".lab/bugs"))
CONTROL = bool(os.environ.get("CONTROL"))


def _crashed(*error):
    traceback.print_exception(*error)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = _crashed


def verdict(shown, what):
    print(("BUG: " if shown else "ok: ") + what, flush=True)
    sys.exit(1 if shown else 0)


def not_set_up(why):
    print("not set up: " + why, flush=True)
    sys.exit(2)


class Err(str):
    def __repr__(self):
        return "-" + self[:200]


class Push(list):
    """A RESP3 push message."""


def enc(*words):
    words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


class Conn:
    """An error reply is an Err. A lost connection or a timeout is an Err that begins with LOST."""

    def __init__(self, addr, login=None, timeout=30):
        host, port = addr.rsplit(":", 1)
        self.sock = socket.create_connection((host, int(port)), timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.sock.makefile("rb")
        if login:
            assert self("AUTH", *login) == "OK"

    def send(self, data):
        self.sock.sendall(data)

    def read(self):
        try:
            line = self.file.readline()
        except OSError as error:
            return Err(f"LOST {error!r}")
        if not line:
            return Err("LOST connection closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest.decode()
        if kind == b"-":
            return Err(rest.decode(errors="replace"))
        if kind in b":(":
            return int(rest)
        if kind == b",":
            return float(rest)
        if kind == b"#":
            return rest == b"t"
        if kind == b"_" or int(rest) < 0:
            return None
        if kind in b"$=":
            return self.file.read(int(rest) + 2)[:-2]
        items = [self.read() for _ in range(int(rest) * (2 if kind == b"%" else 1))]
        return Push(items) if kind == b">" else items

    def __call__(self, *words):
        return self.pipeline([words])[0]

    def pipeline(self, commands):
        try:
            self.send(b"".join(enc(*command) for command in commands))
        except OSError as error:
            return [Err(f"LOST {error!r}") for _ in commands]
        return [self.read() for _ in commands]

    def close(self):
        self.file.close()
        self.sock.close()


class Lab:
    """`with Lab("name", "five-regions", shards=8) as lab`. Keywords are server settings, and `flags` go to
    `onetrip-lab up`."""

    def __init__(self, name, topology="three-regions", per_region=1, flags=(), password=None, programs=BIN, **settings):
        self.dir = f"{ROOT}/{name}-{os.getpid()}"
        shutil.rmtree(self.dir, ignore_errors=True)
        os.makedirs(ROOT, exist_ok=True)
        self.programs, self.login = programs, password and ("default", password)
        self.cmd = [
            f"{programs}/onetrip-lab",
            "up",
            "--dir",
            self.dir,
            "--base-port",
            "0",
            "--topology",
            topology,
            "--nodes-per-region",
            str(per_region),
            *flags,
            *(["--password", password] if password else []),
        ]
        for key, value in {"memory_mb": 1024, "shards": 8, **settings}.items():
            self.cmd += ["--set", f"{key}={value}"]

    def __enter__(self):
        self.process = subprocess.Popen(self.cmd, stdout=subprocess.DEVNULL, stderr=open(self.dir + ".err", "w"))
        while not os.path.exists(self.dir + "/cluster.json"):
            assert self.process.poll() is None, open(self.dir + ".err").read()
            time.sleep(0.1)
        return self

    def __exit__(self, *_):
        if self.alive():
            self.fault("kill", *self.alive())
        self.process.send_signal(signal.SIGINT)
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)
            os.remove(self.dir + ".err")

    @property
    def nodes(self):
        return json.load(open(self.dir + "/cluster.json"))["nodes"]

    @property
    def names(self):
        return [node["name"] for node in self.nodes]

    def node(self, which):
        """A node, by its index or its name."""
        return self.nodes[which if isinstance(which, int) else self.names.index(which)]

    def conn(self, which=0, login=None, **options):
        return Conn(self.node(which)["resp"], login or self.login, **options)

    def ask(self, which, *words, seconds=30):
        """Repeats a command on new connections until it gets a reply that is no error, or the time is up."""
        end = time.time() + seconds
        while True:
            try:
                conn = self.conn(which, timeout=15)
                reply = conn(*words)
                conn.close()
            except OSError as error:
                reply = Err(f"LOST {error!r}")
            if not isinstance(reply, Err) or time.time() > end:
                return reply
            time.sleep(0.2)

    def fault(self, *words):
        run = subprocess.run(
            [f"{self.programs}/onetrip-lab", "fault", "--dir", self.dir, *words], capture_output=True, text=True
        )
        return (run.stdout + run.stderr).strip()

    def tool(self, *words, at=0, timeout=300, **options):
        """Runs `onetrip WORDS --at NODE`."""
        env = {**os.environ, **({"ONETRIP_PASSWORD": self.login[1]} if self.login else {})}
        return subprocess.run(
            [f"{self.programs}/onetrip", *map(str, words), "--at", self.node(at)["resp"]],
            capture_output=True,
            text=True,
            timeout=timeout,
            **{"env": env, **options},
        )

    def status(self, at=0):
        return json.loads(self.tool("status", "--json", at=at).stdout)

    def alive(self):
        def runs(pid):
            try:
                return open(f"/proc/{pid}/stat").read().rsplit(") ", 1)[1][0] != "Z"
            except OSError:
                return False

        return [node["name"] for node in self.nodes if node.get("pid") and runs(node["pid"])]

    def logs(self):
        return "".join(
            open(f"{self.dir}/{name}", errors="replace").read()
            for name in sorted(os.listdir(self.dir))
            if name.endswith(".log")
        )
