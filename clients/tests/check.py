"""Runs each package's shop against a cluster whose connections break and whose node crashes.

A shop's players each send single commands, pipelines, blocks and scripts, and two of them add to one
key under WATCH. They check every reply, and have no retry of their own. They print a line after each
round, and stop when their input ends. In the mode `give-up`, a shop prints one command's error.
In the mode `long`, it sends 200 increments that take a round trip each, and prints the last reply.
In the mode `wait`, it waits for a job, publishes that to itself, and prints the message.
"""

import asyncio
import contextlib
import itertools
import json
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import onetrip
import onetrip.asyncio
import redis
from relay import in_background

BUILT, LIBRARIES = sys.argv[1:]
HERE = Path(__file__).resolve().parent
PASSWORD = "shop"
SHOPS = {
    "redis-py": [sys.executable, "-B", HERE / "shop.py"],
    "ioredis": ["node", f"{LIBRARIES}/shop.mjs"],
    "go-redis": [f"{LIBRARIES}/shop"],
    "Jedis": ["java", "-cp", f"{LIBRARIES}/java/*", HERE / "Shop.java"],
}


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
                if b"BATCH" not in data.upper() or self.dice.random() >= self.share:
                    far.sendall(data)
                    continue
                self.cuts += 1
                if self.interfere(near, far, data, is_deaf):
                    break
            far.shutdown(socket.SHUT_RDWR)

    def interfere(self, near, far, data, is_deaf):
        """True if the connection is to end."""
        is_deaf.set()
        far.sendall(data[: self.dice.choice([len(data), len(data), len(data) // 2])])
        time.sleep(self.dice.choice([0, 0.3]))
        return True

    def pass_replies(self, near, far, is_deaf):
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                if not is_deaf.is_set():
                    near.sendall(data)
        near.shutdown(socket.SHUT_RDWR)


class Doubter(Cutter):
    """A proxy that answers a first batch of one command with UNKNOWN, and its repeats as given."""

    def __init__(self, node, refusal):
        self.refusal, self.ages_ms = refusal, []
        super().__init__(node, share=1)

    def interfere(self, near, far, data, is_deaf):
        self.ages_ms += map(int, re.findall(rb"AGAIN\r\n\$\d+\r\n(\d+)", data))
        time.sleep(0.3 if self.cuts == 1 else 0)
        near.sendall(self.refusal if self.cuts > 1 else b"+OK\r\n-UNKNOWN lost\r\n")
        return False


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
        proxies = {
            "cut": lambda: Cutter(self.node, share=1),
            "refused": lambda: Doubter(self.node, b"+OK\r\n-TRYAGAIN full\r\n"),
            "full": lambda: Doubter(self.node, b"-ERR max number of clients reached\r\n" * 2),
            "late": lambda: Doubter(self.node, b"-ERR it is too late\r\n-TRYAGAIN no\r\n"),
        }

        def give_up(name, trouble):
            proxy = proxies[trouble]()
            command = [*SHOPS[name], proxy.url, "give-up"]
            return proxy, subprocess.check_output(command, text=True, timeout=120)

        # Each case has a proxy of its own, and mostly waits.
        with ThreadPoolExecutor(len(SHOPS)) as pool:
            cases = itertools.product(proxies, SHOPS)
            runs = {(name, trouble): pool.submit(give_up, name, trouble) for trouble, name in cases}
        for (name, trouble), run in runs.items():
            with self.subTest(name, trouble=trouble):
                proxy, said = run.result()
                self.assertRegex(said, "^UNKNOWN it may or may not have been applied")
                self.assertGreater(proxy.cuts, 1, "it was never repeated")
                if trouble != "cut":
                    # The node goes by this age when it refuses a repeat as too late.
                    self.assertGreaterEqual(min(proxy.ages_ms), 290)
                if trouble == "late":
                    self.assertEqual(proxy.cuts, 2)

    def test_a_pipeline_that_outlasts_a_sends_deadline_and_the_time_for_repeats_finishes(self):
        url = Cutter(self.node, share=0).url
        shops = {
            name: subprocess.Popen([*command, url, "long"], stdout=subprocess.PIPE, text=True)
            for name, command in SHOPS.items()
        }
        for name, shop in shops.items():
            with self.subTest(name):
                self.assertEqual(shop.communicate(timeout=300)[0], "200\n")

    def test_a_worker_and_a_subscriber_wait_for_longer_than_any_timeout(self):
        url = Cutter(self.node, share=0).url
        shops = {
            name: subprocess.Popen([*command, url, "wait"], stdout=subprocess.PIPE, text=True)
            for name, command in SHOPS.items()
        }
        for shop in shops.values():
            self.addCleanup(shop.kill)
            self.assertEqual(shop.stdout.readline(), "subscribed\n")
        time.sleep(22)
        self.python().rpush("jobs", *["job"] * len(shops))
        for name, shop in shops.items():
            with self.subTest(name):
                self.assertEqual(shop.communicate(timeout=120)[0], "job\n")

    def test_a_pop_that_is_repeated_still_times_out(self):
        self.assertIsNone(self.python(repeat_for_s=8).blpop(["empty"], 12))

    def test_redis_py_subscribes_with_asyncio_and_then_uses_the_connection_again(self):
        async def listen():
            async with self.python(onetrip.asyncio) as store:
                async with store.pubsub() as news:
                    await news.subscribe("async")
                    await news.get_message(timeout=None)
                    await store.publish("async", "hello")
                    heard = await news.get_message(timeout=None)
                return heard["data"], await store.incr("async")

        self.assertEqual(asyncio.run(listen()), (b"hello", 1))

    def python(self, module=onetrip, **options):
        return module.Redis(host=self.node[0], port=self.node[1], password=PASSWORD, **options)

    def test_redis_py_takes_a_scripts_error_for_final(self):
        for text in ["UNKNOWN_ITEM", "ERR UNKNOWN item", "TRYAGAIN later"]:
            with self.subTest(text), self.assertRaises(redis.ResponseError) as caught:
                self.python().eval(f"return {{err='{text}'}}", 1, "item")
            self.assertNotIsInstance(caught.exception, onetrip.UnknownOutcome)

    def test_redis_py_gives_no_command_the_reply_of_a_pipeline_that_it_could_not_decode(self):
        store = self.python(decode_responses=True)
        store.mset({"binary": b"\xff", "ana": "A", "bo": "B"})
        with self.assertRaises(UnicodeDecodeError):
            store.pipeline(transaction=False).get("binary").get("ana").execute()
        self.assertEqual(store.get("bo"), "B")

    def test_redis_py_aborts_a_block_whose_watch_ended_with_a_cancelled_command(self):
        async def update():
            async with self.python(onetrip.asyncio) as store, store.pipeline() as block:
                await block.watch("watched")
                read = asyncio.ensure_future(block.get("watched"))
                await asyncio.sleep(0)
                read.cancel()
                await asyncio.wait([read])
                self.python().set("watched", "theirs")
                block.multi()
                await block.set("watched", "mine").execute()

        self.assertRaises(redis.WatchError, asyncio.run, update())

    def test_redis_py_does_not_wait_out_an_outage_again_for_each_of_its_own_retries(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            proxy = Cutter(self.node, share=0)
            in_background(lambda: proxy.pass_requests(listener.accept()[0]))
            store = onetrip.Redis(*listener.getsockname(), password=PASSWORD, repeat_for_s=1)
            store.ping()
        store.connection_pool.disconnect()
        with mock.patch.object(onetrip._common, "Call", wraps=onetrip.Call) as calls:
            self.assertRaises(redis.ConnectionError, store.get, "anything")
        self.assertEqual(calls.call_count, 1)


unittest.main(argv=sys.argv[:1], warnings="ignore")
