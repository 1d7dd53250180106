"""Runs examples/moving/compare.py between a Redis and a node."""

import contextlib
import importlib
import os
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

import onetrip
import redis
from relay import Relay, answer, cut_at_reply, cut_before, forward
from servers import PASSWORD, reserve_port, start_cluster, start_redis, until

BUILT, *NAMES = sys.argv[1:]
COMPARE = Path(__file__).resolve().parents[2] / "examples/moving/compare.py"
NEWER_REDISES = list(filter(None, os.environ.get("NEWER_REDISES", "").split(":")))


def url(port):
    return f"redis://default:{PASSWORD}@127.0.0.1:{port}"


def library(name, price):
    return f"#!lua name={name}\nredis.register_function('{name}', function() return {price} end)"


class Moving(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        stack = contextlib.ExitStack()
        cls.addClassCleanup(stack.close)
        cls.node_port = start_cluster(stack, BUILT, "single-node", "--set", "memory_mb=1024")

    def setUp(self):
        self.stack = contextlib.ExitStack()
        self.addCleanup(self.stack.close)
        self.folder = self.stack.enter_context(tempfile.TemporaryDirectory())
        self.use_redis()
        self.new = onetrip.from_url(url(self.node_port))
        self.new.flushall()
        self.new.function_flush()

    def use_redis(self, *options, **program):
        self.redis_port = start_redis(self.stack, *options, **program)
        self.old = redis.from_url(url(self.redis_port), socket_timeout=120)

    def compare(self, *flags):
        """Returns its findings."""
        command = [sys.executable, "-B", COMPARE, *map(url, filter(None, [self.redis_port, self.node_port])), *flags]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(done.stderr, "")
        findings = [line for line in done.stdout.splitlines()[:-1] if not line.startswith("note: ")]
        self.assertEqual(done.returncode, int(bool(findings)))
        return findings

    def survey(self, *flags):
        """Returns the findings of the check before a move."""
        with mock.patch.object(self, "node_port", None):
            return self.compare(*flags)

    @unittest.skipUnless(NEWER_REDISES, "micromamba installs the servers that this needs")
    def test_fields_that_expire_are_reported_before_and_after_the_copy(self):
        for program in NEWER_REDISES:
            self.use_redis(program=program)
            self.new.flushall()
            for store in (self.old, self.new):
                store.hset("copied", mapping=dict.fromkeys(range(2500), 1))
            self.old.hset("buffs", mapping={"double-gold": 1, "name": "ada"})
            self.old.hset("plain", "name", "bo")
            self.old.hexpire("copied", 9000, "999")
            self.old.hexpire("buffs", 9000, "double-gold")
            self.old.config_resetstat()
            expected = [f"b'{key}' has fields that expire" for key in ("buffs", "copied")]
            self.assertEqual(sorted(self.survey()), expected)
            self.compare("--repair")
            buffs, copied = sorted(self.compare())
            self.assertIn(f"{expected[0]} in Redis, and is left as it is", buffs)
            self.assertIn(f"{expected[1]} in Redis, so what Onetrip has is no true copy", copied)
            self.assertEqual(sorted(self.new.keys()), [b"copied", b"plain"])

    @unittest.skipUnless(NEWER_REDISES, "micromamba installs the servers that this needs")
    def test_a_field_that_expires_while_it_is_read_is_not_copied(self):
        self.use_redis(program=NEWER_REDISES[0])
        self.old.hset("buffs", mapping={"double-gold": 1, "name": "ada"})
        relay = self.stack.enter_context(contextlib.closing(Relay(self.redis_port)))
        self.redis_port = relay.port
        relay.at("HSCAN", forward)
        relay.at("FIELDS", lambda link, request: (self.old.hdel("buffs", "double-gold"), forward(link, request)))
        self.compare("--repair")
        self.assertEqual((self.new.hgetall("buffs"), relay.faults), ({b"name": b"ada"}, []))

    def test_a_hyperloglog_is_reported_although_its_bytes_were_copied(self):
        self.old.pfadd("visitors", "ada")
        self.old.set("greeting", "HYLLO, and welcome to the game")
        self.new.mset({key: self.old.get(key) for key in self.old.scan_iter()})
        self.assertEqual(self.survey("--leave-out", "none"), ["b'visitors' is a HyperLogLog"])
        [finding] = self.compare("--repair")
        self.assertIn("b'visitors' is a HyperLogLog", finding)

    def test_writes_that_would_end_the_copy_are_reported(self):
        self.old.geoadd("towns", (13.4, 52.5, "berlin"))
        self.old.zadd("board", {"ada": 1})
        self.old.dump("board")
        self.assertEqual(self.survey(), ["Onetrip lacks GEOADD, which has run 1 times; one more can end the copy"])
        self.assertEqual(self.survey("--leave-out", "towns"), [])

    def test_the_list_of_writes_is_that_of_a_node(self):
        writes = {name for name, about in self.old.command().items() if "write" in about["flags"]}
        ours = {name.decode() for name in redis.from_url(url(self.node_port), protocol=2).command_list()}
        self.enterContext(mock.patch.object(sys, "path", [*sys.path, str(COMPARE.parent)]))
        listed = importlib.import_module("survey").WRITES.split()
        self.assertEqual({name for name in listed if "|" not in name}, writes & ours)

    def test_other_databases_and_search_indexes_are_reported_after_the_copy_too(self):
        redis.from_url(url(self.redis_port) + "/3").set("gold", 1)
        for findings in (self.survey, self.compare):
            self.assertEqual([finding[:13] for finding in findings()], ["db3 is in use"])
            self.assertEqual(findings("--leave-out-db", "3"), [])
        relay = self.stack.enter_context(contextlib.closing(Relay(self.redis_port)))
        self.redis_port = relay.port
        relay.at("FT._LIST", answer(b"*1\r\n+players\r\n"))
        self.assertEqual(self.compare("--leave-out-db", "3"), ["the search index b'players' cannot be moved"])

    def test_a_library_whose_functions_differ_only_in_case_does_not_fit(self):
        code = library("buy", 1) + "\nredis.register_function('BUY', function() return 2 end)"
        self.old.function_load(code)
        self.assertEqual(self.survey(), ["the library b'buy' has functions whose names differ only in case"])
        self.assertRaises(redis.ResponseError, self.new.function_load, code)

    def test_a_repair_goes_past_what_does_not_fit_or_was_left_out(self):
        self.old.mset({"replay": "x" * 2_000_000, "k" * 5000: 1, "cache:1": 1})
        self.old.pfadd("payments", "ada")
        self.old.hset("wide", mapping={"a": 1, "f" * 5000: 1})
        self.old.zadd("board", {"ada": 0.123456789, "bo": float("-inf")})
        self.new.zadd("board", {"ada": 0.123457, "bo": float("-inf")})
        self.new.set("stray", 1)
        self.assertEqual(len(self.compare("--repair", "--leave-out", "cache:*")), 6)
        self.assertEqual((self.new.keys(), self.new.zscore("board", "ada")), ([b"board"], 0.123456789))
        self.assertEqual(self.compare("--leave-out", "[^b]*"), [])

    def test_a_library_that_is_too_large_by_itself_does_not_fit(self):
        self.old.function_load(library("shop", 1) + "--" + "x" * 300_000)
        self.node_port = None
        self.assertEqual(self.compare(), ["the library b'shop' is too large"])

    def test_large_values_are_compared_and_copied(self):
        for store in (self.old, self.new):
            for number in range(100):
                store.set(f"save:{number}", "x" * 1_000_000)
                store.hset(f"bag:{number}", "all", "x" * 1_000_000)
        self.old.hset("chest", mapping={number: "x" * 1_000_000 for number in range(10)})
        self.old.rpush("replays", *["x" * 1_000_000] * 10, *range(3000))
        self.old.zadd("board", {f"{number:4000}": number / 7 for number in range(1500)})
        self.old.sadd("members", *range(3000))
        self.assertEqual(len(self.compare("--repair")), 4)
        self.assertEqual(self.compare("--back"), [])

    def test_streams_are_compared_and_copied_with_their_groups(self):
        with self.old.pipeline() as block:
            for number in range(1, 2500):
                block.xadd("payments", {"ada": number}, id=f"{number}-1")
            block.xgroup_create("payments", "audit", 0).xgroup_create("empty", "late", "$", mkstream=True)
            block.xreadgroup("audit", "bo", {"payments": ">"}, count=1200).xdel("payments", "700-1", "2499-1")
            block.xtrim("payments", minid=50, approximate=False).pexpire("payments", 9_000_000).execute()
        for _ in range(10):
            self.old.xadd("replays", {"all": "x" * 1_000_000})
        self.assertEqual((self.survey(), len(self.compare("--repair")), self.compare()), ([], 3, []))
        for ask in (lambda it: it.xinfo_groups("payments"), lambda it: it.xpending("payments", "audit")):
            self.assertEqual(ask(self.new), ask(self.old))
        self.new.xack("payments", "audit", "60-1")
        self.assertEqual((len(self.compare("--back", "--repair")), self.compare()), (1, []))
        self.assertEqual(self.old.xpending("payments", "audit")["pending"], 1199)
        self.old.xadd("replays", {"all": "x" * 2_000_000})
        self.assertEqual(self.survey(), ["b'replays' has too large an entry in it"])

    def test_streams_share_their_round_trips(self):
        for store in (self.old, self.new):
            with store.pipeline(transaction=False) as pipeline:
                for player in range(50):
                    pipeline.xadd(f"{{{player}}}", {"gold": 5}, id="1-0").xgroup_create(f"{{{player}}}", "audit", 0)
                pipeline.execute()
        self.new.xadd("{7}", {"gold": 1})
        relay = self.stack.enter_context(contextlib.closing(Relay(self.node_port)))
        self.node_port, questions = relay.port, []
        relay.at("XINFO", forward)
        relay.at("\r\nX", lambda link, request: (questions.append(request), forward(link, request)))
        self.assertEqual(len(self.compare()), 1)
        self.assertIn(b"STREAM", questions[0], "the second question is not the first of another stream")

    def test_collections_with_long_names_are_copied(self):
        for size in (4, 200, 2000, 4096):
            members = [f"{number:{size}}" for number in range(1000)]
            self.old.sadd(f"set{size:4093}", *members)
            self.old.zadd(f"zset{size:4092}", dict.fromkeys(members, 0.5))
            self.old.rpush(f"list{size:4092}", *members)
        self.old.hset("h" * 4096, mapping=dict.fromkeys(range(1000), "x" * 2000))
        self.assertEqual(len(self.compare("--repair")), 13)
        self.assertEqual(self.compare(), [])

    def test_a_repair_gets_past_lost_connections_and_refusals(self):
        self.old.rpush("jobs", *range(2500))
        relay = self.stack.enter_context(contextlib.closing(Relay(self.node_port)))
        self.node_port = relay.port
        relay.at("TYPE", answer(b"-TRYAGAIN busy\r\n"))
        relay.at("TYPE", cut_before)
        relay.at("\r\n1500\r\n", forward)
        relay.at("EXEC", cut_at_reply(0))
        self.assertEqual(len(self.compare("--repair")), 1)
        self.assertEqual((self.new.lrange("jobs", 0, -1), relay.faults), (self.old.lrange("jobs", 0, -1), []))

    def test_going_back_deletes_only_what_it_is_told_to_and_keeps_a_copy(self):
        self.old.mset({"gold": 1, "item:sold": "sword", "never-moved": 1, "item:replay": "x" * 2_000_000})
        for name in ("item:payments", "taken"):
            self.old.pfadd(name, "ada")
        self.new.mset({"gold": 2, "taken": "by the game"})
        self.assertEqual(len(self.compare("--back", "--repair")), 6)
        self.assertEqual((self.old.dbsize(), self.old.get("gold"), self.old.pfcount("taken")), (6, b"2", 1))
        self.compare("--back", "--repair", "--delete", "item:*")
        self.assertEqual((self.old.dbsize(), self.old.get("item:sold")), (5, None))
        with Path(self.folder, "deleted-from-redis.resp").open() as deleted:
            command = ["redis-cli", "-u", url(self.redis_port), "--pipe"]
            subprocess.run(command, stdin=deleted, check=True, capture_output=True)
        self.assertEqual(self.old.get("item:sold"), b"sword")

    def test_a_pattern_deletes_the_keys_that_redis_lists_for_it(self):
        names = {b"apple", b"pear", b"^up", b"!bang", b"a*", b"a]", b"a\\b", b"b\nc", b"_x", b"-x"}
        for pattern in ("[^a]*", "[!a]*", r"a\*", r"?[\]x]", "[p-b]*", "[_-]*", "[_-]a]*"):
            self.old.mset(dict.fromkeys(names, 1))
            listed = set(self.old.keys(pattern))
            self.compare("--back", "--repair", "--delete", pattern)
            self.assertEqual(names - set(self.old.keys()), listed, pattern)

    def test_a_repair_goes_on_if_a_key_expires_while_it_is_read(self):
        self.old.mset({"session": "x", "wallet": 70})
        self.new.mset({"session": "x", "wallet": 100})
        relay = self.stack.enter_context(contextlib.closing(Relay(self.redis_port)))
        self.redis_port = relay.port
        relay.at("MGET", lambda link, request: (self.old.delete("session"), forward(link, request)))
        self.assertNotIn("b'session' differs", "".join(self.compare("--repair")))
        self.assertEqual(self.new.mget("session", "wallet"), [None, b"70"])

    def test_long_names_and_large_libraries_do_not_fit(self):
        self.old.hset("wordy", mapping={f"{number:4000}": 1 for number in range(1600)})
        self.old.function_load(library("shop", 10) + " " * 600_000)
        self.node_port = None
        shop, functions, names = self.compare()
        self.assertEqual(("shop" in shop, "functions" in functions, "wordy" in names), (True, True, True))

    def test_the_way_back_has_what_was_written_since_the_switch(self):
        end_ms = int(time.time() + 3600) * 1000
        self.old.mset({"spent": 100, "gone": 1})
        self.new.mset({"spent": 30, "earned": 5})
        self.old.set("lease", "ana", pxat=end_ms)
        self.new.set("lease", "ana", pxat=end_ms + 50_000)
        self.old.set("ban", "bo", pxat=end_ms + 50_000)
        self.new.set("ban", "bo", pxat=end_ms)
        self.compare("--back", "--repair", "--delete", "*")
        self.assertEqual(self.old.pexpiretime("ban"), end_ms)
        self.assertEqual(self.old.mget("spent", "earned", "gone"), [b"30", b"5", None])
        self.assertEqual((self.old.pexpiretime("lease"), self.compare("--back")), (end_ms + 50_000, []))

    def test_a_key_may_end_a_little_later_in_onetrip_but_not_earlier(self):
        end_ms = int(time.time() + 3600) * 1000
        for key, difference_ms in [("later", 50_000), ("earlier", -50_000)]:
            self.old.set(key, 1, pxat=end_ms)
            self.new.set(key, 1, pxat=end_ms + difference_ms)
        self.assertEqual((len(self.compare("--repair")), self.new.pexpiretime("earlier")), (1, end_ms))

    def test_functions_are_compared_both_ways(self):
        for name in ("shop", "guild"):
            self.old.function_load(library(name, 10))
        self.assertEqual(len(self.compare("--repair")), 2)
        self.assertEqual((self.compare(), self.new.fcall("shop", 0)), ([], 10))
        self.new.function_load(library("shop", 500), replace=True)
        self.new.function_delete("guild")
        self.assertEqual(len(self.compare("--back", "--repair")), 2)
        self.assertEqual((self.old.fcall("shop", 0), self.old.fcall("guild", 0)), (500, 10))
        self.compare("--back", "--repair", "--delete", "guild")
        self.assertEqual(self.compare("--back"), [])

    def test_a_redis_without_the_commands_of_7_is_compared(self):
        self.use_redis("--rename-command", "FUNCTION", "", "--rename-command", "PEXPIRETIME", "")
        self.old.set("session", 1, ex=9000)
        self.assertEqual((len(self.compare("--repair")), self.compare("--back")), (1, []))
        self.assertGreater(self.new.ttl("session"), 8000)

    def test_each_shard_of_a_redis_cluster_is_compared_by_itself(self):
        shards = []
        for slots in [(0, 8191), (8192, 16383)]:
            bus_port = reserve_port(self.stack)
            self.use_redis("--cluster-enabled", "yes", "--cluster-port", str(bus_port))
            self.old.execute_command("CLUSTER", "ADDSLOTSRANGE", *slots)
            shards.append((self.old, self.redis_port))
        shards[0][0].execute_command("CLUSTER", "MEET", "127.0.0.1", self.redis_port, bus_port)
        until(lambda: all(shard.cluster("INFO")["cluster_state"] == "ok" for shard, _ in shards))
        for (shard, self.redis_port), key in zip(shards, "ba", strict=True):
            shard.set(key, 1)
            self.assertEqual(len(self.compare("--repair")), 1)
        self.assertEqual((self.new.mget("a", "b"), self.compare("--back")), ([b"1", b"1"], []))

    def test_a_replica_in_a_redis_cluster_is_refused(self):
        bus_port = reserve_port(self.stack)
        self.use_redis("--cluster-enabled", "yes", "--cluster-port", str(bus_port))
        self.old.execute_command("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        primary, primary_port = self.old.execute_command("CLUSTER", "MYID"), self.redis_port
        self.use_redis("--cluster-enabled", "yes", "--cluster-port", str(reserve_port(self.stack)))
        self.old.execute_command("CLUSTER", "MEET", "127.0.0.1", primary_port, bus_port)
        until(lambda: primary in self.old.execute_command("CLUSTER", "NODES"))
        self.old.execute_command("CLUSTER", "REPLICATE", primary)
        command = [sys.executable, "-B", COMPARE, url(self.redis_port), url(self.node_port)]
        done = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual((done.returncode, done.stdout), (2, ""))
        self.assertIn("is a replica", done.stderr)


unittest.main(argv=[sys.argv[0], *NAMES], warnings="ignore")
