"""A lab whose nodes each have clocks of their own, which can be frozen, suspended, stepped and slewed. Needs `cc`.

The clocks behave as Linux's do. A freeze stops all of them. A suspend stops CLOCK_MONOTONIC and
CLOCK_MONOTONIC_RAW, but not the wall clock or CLOCK_BOOTTIME. A slew changes the rate of all but
CLOCK_MONOTONIC_RAW. A step moves the wall clock alone."""

import hashlib
import mmap
import os
import struct
import subprocess
import time

import lab
from _cluster import Cluster, Nodes

MONOTONIC, WALL, BOOT, RAW = range(4)


def library():
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "_clocks.c")
    path = f"{lab.ROOT}/clocks-{hashlib.sha1(open(source, 'rb').read()).hexdigest()[:12]}.so"
    if not os.path.exists(path):
        os.makedirs(lab.ROOT, exist_ok=True)
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", f"{path}.{os.getpid()}", source, "-ldl"], check=True)
        os.replace(f"{path}.{os.getpid()}", path)
    return path


class Clocks:
    stopped_at = {}

    def _change(self, name, clocks, by=0.0, rate=None):
        with open(self.node(name)["config"] + ".clock", "r+b") as file, mmap.mmap(file.fileno(), 0) as page:
            version, anchor, *rest = struct.unpack("10q", page)
            page[:8] = struct.pack("q", version + 1)
            now, ppm = time.monotonic_ns(), rest[4:]
            offsets = [offset + (now - anchor) * each // 10**6 for offset, each in zip(rest, ppm, strict=False)]
            for clock in clocks:
                offsets[clock] += int(by * 1e9)
                if rate is not None:
                    ppm[clock] = int(rate * 1e6)
            page[8:] = struct.pack("9q", now, *offsets, *ppm)
            page[:8] = struct.pack("q", version + 2)

    def step(self, name, seconds):
        self._change(name, [WALL], by=seconds)

    def skip(self, name: str, seconds: float) -> None:
        """Moves all of its clocks on, as if that much time had passed."""
        self._change(name, [MONOTONIC, WALL, BOOT, RAW], by=seconds)

    def slew(self, name, rate):
        """From now on its clocks gain `rate` seconds a second, as under a time daemon."""
        self._change(name, [MONOTONIC, WALL, BOOT], rate=rate)

    def stop(self, *names):
        self.fault("pause", *names)
        for name in names:
            self.stopped_at[name] = time.monotonic()

    def wake(self, *names, was):
        """Ends a `stop`. The machines were "frozen" or "suspended", or their processes were merely "paused"."""
        clocks = {"frozen": [MONOTONIC, WALL, BOOT, RAW], "suspended": [MONOTONIC, RAW], "paused": []}[was]
        for name in names:
            self._change(name, clocks, by=self.stopped_at.pop(name) - time.monotonic())
        self.fault("resume", *names)


class ClockLab(Clocks, Cluster):
    def __init__(self, name, *args, flags=(), **settings):
        super().__init__(name, *args, flags=[*flags, "--env", f"LD_PRELOAD={library()}"], **settings)


class ClockNodes(Clocks, Nodes):
    def __init__(self, name, regions, **settings):
        super().__init__(name, regions, env={"LD_PRELOAD": library()}, **settings)
