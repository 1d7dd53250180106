"""Runs each package's shop against a cluster whose connections break and whose node crashes.

A shop's players each send single commands, pipelines, blocks and scripts, and two of them add to one
key under WATCH. They check every reply, and have no retry of their own. They print a line after each
round, and stop when their input ends. In the mode `give-up`, a shop prints one command's error.
"""

import contextlib
import json
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

BUILT, LIBRARIES = sys.argv[1:]
HERE = Path(__file__).resolve().parent
PASSWORD = "shop"
SHOPS = {
    "redis-py": [sys.executable, "-B", HERE / "shop.py"],
    "ioredis": ["node", f"{LIBRARIES}/shop.mjs"],
    "go-redis": [f"{LIBRARIES}/shop"],
    "Jedis": ["java", "-cp", f"{LIBRARIES}/java/*", HERE / "Shop.java"],
}


def in_background(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


class Cutter:
    """A proxy that ends a connection at this share of its batches: before the node has all of the
    batch, or once the node has begun to answer it."""

    def __init__(self, node, share):
        self.node, self.share, self.cuts, self.dice = node, share, 0, random.Random(1)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"redis://default:{PASSWORD}@127.0.0.1:{self.listener.getsockname()[1]}"
        in_background(self.accept)

    def accept(self):
        while True:
            in_background(self.pass_requests, self.listener.accept()[0])

    def pass_requests(self, near):
        with near, socket.create_connection(self.node) as far:
            is_deaf = threading.Event()
            in_background(self.pass_replies, near, far, is_deaf)
            while data := near.recv(1 << 16):
                if b"BATCH" in data.upper() and self.dice.random() < self.share:
                    self.cuts += 1
                    is_deaf.set()
                    far.sendall(data[: self.dice.choice([len(data), len(data), len(data) // 2])])
                    time.sleep(self.dice.choice([0, 0.3]))
                    break
                far.sendall(data)
            far.shutdown(socket.SHUT_RDWR)

    def pass_replies(self, near, far, is_deaf):
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                if not is_deaf.is_set():
                    near.sendall(data)
        near.shutdown(socket.SHUT_RDWR)


class Shop:
    def __init__(self, name, node):
        self.name, self.cutter, self.rounds = name, Cutter(node, share=0.1), 0
        self.process = subprocess.Popen(
            [*SHOPS[name], self.cutter.url, "shop"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        in_background(self.count_rounds)

    def count_rounds(self):
        for _ in self.process.stdout:
            self.rounds += 1


class Packages(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        cls.folder = folder.name
        options = f"--topology three-regions --base-port 0 --set shards=4 --password {PASSWORD}"
        lab = subprocess.Popen(cls.lab("up", *options.split()), stdout=subprocess.DEVNULL)
        cls.addClassCleanup(lab.wait)
        cls.addClassCleanup(lab.terminate)
        listing = Path(cls.folder, "cluster.json")
        while not listing.exists():
            assert lab.poll() is None, "the lab has ended"
            time.sleep(0.1)
        node = json.loads(listing.read_text())["nodes"][0]
        cls.node_name, cls.node = node["name"], ("127.0.0.1", int(node["resp"].split(":")[1]))

    @classmethod
    def lab(cls, verb, *words):
        return [f"{BUILT}/release/onetrip-lab", verb, "--dir", cls.folder, *words]

    def play(self, shops, rounds):
        goals, end = [shop.rounds + rounds for shop in shops], time.monotonic() + 180
        for shop, goal in zip(shops, goals, strict=True):
            while shop.rounds < goal and shop.process.poll() is None and time.monotonic() < end:
                time.sleep(0.1)

    def test_each_write_takes_effect_once_through_lost_replies_and_crashes(self):
        shops = [Shop(name, self.node) for name in SHOPS]
        for shop in shops:
            self.addCleanup(shop.process.kill)
        for _ in range(2):
            self.play(shops, rounds=18)
            subprocess.run(self.lab("fault", "kill", self.node_name), check=True)
            time.sleep(2)
            subprocess.run(self.lab("fault", "start", self.node_name), check=True)
        self.play(shops, rounds=18)
        for shop in shops:
            shop.process.stdin.close()
        for shop in shops:
            with self.subTest(shop.name):
                self.assertEqual(shop.process.wait(180), 0)
                self.assertGreaterEqual(shop.rounds, 54)
                self.assertGreater(shop.cutter.cuts, 0)
                print(f"{shop.name}: {shop.rounds} rounds, {shop.cutter.cuts} broken connections")

    def test_a_write_that_is_never_answered_ends_as_unknown(self):
        for name, command in SHOPS.items():
            with self.subTest(name):
                url = Cutter(self.node, share=1).url
                said = subprocess.check_output([*command, url, "give-up"], text=True, timeout=120)
                self.assertRegex(said, "^UNKNOWN it may or may not have been applied")


unittest.main(argv=sys.argv[:1], warnings="ignore")
