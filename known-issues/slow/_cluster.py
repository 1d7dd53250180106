"""A lab with a few more conveniences."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time

import lab

SMALL = {"shards": 1, "workers": 2, "io_threads": 1, "memory_mb": 512}


class Cluster(lab.Lab):
    def __init__(self, name, *args, **settings):
        super().__init__(name, *args, **{**SMALL, **settings})

    def must(self, which, *words):
        reply = self.ask(which, *words)
        return lab.not_set_up(f"{words} got {reply!r}") if isinstance(reply, lab.Err) else reply

    def operate(self, *words: object, **options: object) -> None:
        """Runs `onetrip WORDS`, which must succeed."""
        if (run := self.tool(*words, **options)).returncode:
            lab.not_set_up(f"onetrip {words} failed: {run.stdout}{run.stderr}")

    def first_write(self, names, seconds, key="probe"):
        """After how many seconds one of these nodes acknowledged a write, or None."""
        began = time.time()
        while time.time() < began + seconds:
            for name in names:
                try:
                    reply = self.conn(name, timeout=1.5)("SET", key, 1)
                except OSError:
                    reply = None
                if reply == "OK":
                    return round(time.time() - began, 1)
                time.sleep(0.1)

    def complaints(self, at):
        """What `onetrip status` says below its table."""
        run = self.tool("status", at=at)
        return (run.stdout.split("\n\n", 2)[-1] + run.stderr).strip()


class Nodes(Cluster):
    """Nodes that are started by hand, with no proxies, for shapes that `onetrip-lab` cannot make. `regions` gives
    each node's."""

    def __init__(self, name, regions, env=(), **settings):
        self.dir, self.programs, self.login = f"{lab.ROOT}/{name}-{os.getpid()}", lab.BIN, None
        self.env, self.running = {**os.environ, **dict(env)}, {}
        os.makedirs(self.dir)
        held = [socket.create_server(("127.0.0.1", 0)) for _ in range(3 * len(regions))]
        free = [f"127.0.0.1:{each.getsockname()[1]}" for each in held]
        for each in held:
            each.close()
        self._nodes = [
            {
                "name": name,
                "region": region,
                "config": f"{self.dir}/{name}.toml",
                "resp": free.pop(),
                "peer": free.pop(),
                "http": free.pop(),
            }
            for name, region in regions.items()
        ]
        for node in self._nodes:
            lines = {
                "name": node["name"],
                "data_dir": node["name"],
                **{f"{port}_listen": node[port] for port in ("resp", "peer", "http")},
                **SMALL,
                **settings,
            }
            text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in lines.items())
            if node["region"]:
                text += f"regions = {json.dumps(list(dict.fromkeys(regions.values())))}\n"
                text += "".join(
                    '[[nodes]]\nname = "{name}"\nregion = "{region}"\npeer = "{peer}"\n'.format(**each)
                    for each in self._nodes
                )
            with open(node["config"], "w") as file:
                file.write(text)

    nodes = property(lambda self: self._nodes)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.end(*self.running, how=signal.SIGKILL)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, *names):
        for name in names:
            self.running[name] = subprocess.Popen(
                [f"{self.programs}/onetrip", "serve", "--config", self.node(name)["config"]],
                env=self.env,
                stderr=open(f"{self.dir}/{name}.log", "a"),
            )

    def end(self, *names, how=signal.SIGTERM):
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait(60)

    def fault(self, verb, *names):
        for name in names:
            self.running[name].send_signal({"pause": signal.SIGSTOP, "resume": signal.SIGCONT}[verb])
        time.sleep(0.02)

    def confirmed(self, *words):
        """Runs a command that creates a cluster, and confirms it as an operator would."""
        time.sleep(1)
        run = self.tool(*words)
        if asked := re.search(r"--confirm[ =]([0-9a-f]{8,})", run.stdout + run.stderr):
            run = self.tool(*words, "--confirm", asked[1])
        return run

    def create(self):
        self.start(*self.names)
        run = self.confirmed("bootstrap")
        if run.returncode:
            lab.not_set_up(run.stdout + run.stderr)
