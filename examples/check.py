"""Tries the examples with lost answers and bad arguments. `run` calls it with a cluster in
REDIS_URL, the socket of a Redis, and the folder of the examples' libraries."""

import contextlib
import os
import re
import socket
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis
from moving import compare

REDIS_SOCKET, LIBRARIES = sys.argv[1:]
HERE = Path(__file__).resolve().parent
PROGRAMS = [
    ("python", [sys.executable, "purchase.py"]),
    ("python", [sys.executable, "game.py"]),
    ("go", [f"{LIBRARIES}/purchase"]),
    ("node", ["node", "purchase.js"]),
    ("java", ["java", "-cp", f"{LIBRARIES}/java/*", "Purchase.java"]),
]


class Doubter:
    """Stands in front of the Redis. It answers the first ONCE with UNKNOWN after a delay, and every
    later one with a refusal."""

    def __init__(self, delay_s, refusal):
        self.listener, self.delay_s, self.sends = socket.create_server(("127.0.0.1", 0)), delay_s, 0
        self.refusal = b"-%s\r\n" % refusal
        self.url = f"redis://127.0.0.1:{self.listener.getsockname()[1]}"
        in_background(self.accept)

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
            far.connect(REDIS_SOCKET)
            in_background(self.pass_requests, near, far)
            in_background(self.pass_replies, near, far)

    def pass_requests(self, near, far):
        with near, far, near.makefile("rb") as requests:
            while request := requests.readline():
                for _ in range(int(request[1:])):
                    length = requests.readline()
                    request += length + requests.read(int(length[1:]) + 2)
                verb = request.split(b"\r\n")[2].upper()
                if verb == b"ONCE":
                    self.sends += 1
                    time.sleep(self.delay_s if self.sends == 1 else 0)
                    near.sendall(b"-UNKNOWN lost\r\n" if self.sends == 1 else self.refusal)
                elif verb == b"FEED":
                    near.sendall(b"+cursor\r\n")
                else:
                    far.sendall(request)

    def pass_replies(self, near, far):
        while replies := far.recv(1 << 16):
            near.sendall(replies)


def in_background(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


def run_all(delay_s, refusal=b"TRYAGAIN full", **settings):
    """For each program: its command, how often it sent a ONCE, and what it complained of."""

    def run(program):
        (folder, command), doubter = program, Doubter(delay_s, refusal)
        env = {**os.environ, **settings, "REDIS_URL": doubter.url}
        done = subprocess.run(command, cwd=HERE / folder, env=env, capture_output=True, text=True)
        return command, doubter.sends, done.stderr

    with ThreadPoolExecutor(len(PROGRAMS)) as pool:
        return list(pool.map(run, PROGRAMS))


class Repeats(unittest.TestCase):
    def test_an_order_that_was_once_unknown_does_not_end_as_tryagain(self):
        for command, sends, complaint in run_all(delay_s=0):
            with self.subTest(command):
                self.assertGreater(sends, 1, complaint)
                self.assertIn("may or may not have gone through", complaint)

    def test_nor_does_it_end_with_the_error_of_a_full_node(self):
        for command, _, complaint in run_all(0, b"ERR max number of clients reached"):
            with self.subTest(command):
                self.assertIn("may or may not have gone through", complaint)

    def test_nothing_is_repeated_after_half_of_the_tokens_life(self):
        for command, sends, complaint in run_all(delay_s=1.1, ONCE_TTL_S="2"):
            with self.subTest(command):
                self.assertLessEqual(sends, 1)
                self.assertIn("may or may not have gone through", complaint)


class Game(unittest.TestCase):
    def setUp(self):
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(HERE / "python")
        self.game = type(sys)("game")
        exec(Path("game.py").read_text().split("\nauditor = Auditor()")[0], vars(self.game))

    def test_no_script_takes_a_price_that_is_not_a_whole_amount(self):
        game = self.game
        game.win_match("match", "ana", 1, 100)
        game.win_match("rematch", "bo", 1, 100)
        game.buy("order", "ana", "sword", 70)
        keys = [game.gold("ana"), game.items("ana"), game.gold("bo"), game.items("bo")]
        pages = (HERE / "../README.md").read_text() + (HERE / "../docs/trades.md").read_text()
        readme = dict(re.findall(r"^(BUY|TRADE)='(.*?)'$", pages, re.MULTILINE | re.DOTALL))
        for price in (-1000, 1.5, "nan"):
            for attempt in (
                lambda: game.buy(f"order{price}", "bo", "sword", price),
                lambda: game.trade(f"trade{price}", "ana", "bo", "sword", price),
                lambda: game.send("EVAL", readme["BUY"], 2, *keys[2:], price, "sword"),
                lambda: game.send("EVAL", readme["TRADE"], 4, *keys, price, "sword"),
            ):
                self.assertRaisesRegex(redis.ResponseError, "(?i)price", attempt)
        self.assertEqual(game.send("MGET", keys[0], keys[2]), ["30", "100"])
        self.assertEqual(game.send("EXISTS", keys[3]), 0)

    def test_each_winner_of_a_match_gets_a_score(self):
        for player in ("ana", "bo"):
            self.game.win_match("match", player, 10, 50)
        self.assertEqual(self.game.send("ZCARD", self.game.BOARD), 2)

    def test_the_auditor_gets_past_junk(self):
        game, auditor = self.game, self.game.Auditor()
        game.send("SET", f"{game.GAME}:session:{{ana}}", b"\xff\x01")
        game.send("SET", game.gold("bo"), b"\xff\x01")
        game.win_match("match", "ana", 10, 50)
        auditor.catch_up()
        self.assertEqual(auditor.wallets, {game.gold("ana"): 50})

    def test_the_auditor_forgets_scores_that_are_removed(self):
        game, auditor = self.game, self.game.Auditor()
        for player in ("ana", "bo"):
            game.win_match("match", player, 10, 50)
        game.send("ZREM", game.BOARD, "ana")
        auditor.catch_up()
        self.assertEqual(auditor.scores, {"bo": 10})
        game.send("DEL", game.BOARD)
        auditor.catch_up()
        self.assertEqual(auditor.scores, {})


class Moving(unittest.TestCase):
    def setUp(self):
        self.urls = [f"unix://{REDIS_SOCKET}", os.environ["REDIS_URL"]]
        self.old, self.new = (redis.from_url(url, socket_timeout=15) for url in self.urls)

    def test_a_repair_goes_on_if_a_key_expires_while_it_is_read(self):
        self.old.mset({"session": "x", "wallet": 70})
        self.new.mset({"session": "x", "wallet": 100})
        describe = compare.describe

        def describe_and_expire(store, keys):
            descriptions = describe(store, keys)
            if b"session" in keys:
                self.old.delete("session")
            return descriptions

        self.addCleanup(setattr, compare, "describe", describe)
        compare.describe = describe_and_expire
        compare.main([*self.urls, "--repair"])
        self.assertEqual(self.new.mget("session", "wallet"), [None, b"70"])

    def test_a_hash_whose_names_are_too_long_together_does_not_fit(self):
        self.addCleanup(self.old.delete, "wordy")
        self.old.hset("wordy", mapping={f"{number:4000}": 1 for number in range(1600)})
        self.assertIn("wordy", str(list(compare.misfits(self.old))))

    def test_the_way_back_has_what_was_written_since_the_switch(self):
        self.old.mset({"spent": 100, "gone": 1})
        self.new.mset({"spent": 30, "earned": 5})
        compare.main([*self.urls, "--back", "--repair"])
        self.assertEqual(self.old.mget("spent", "earned", "gone"), [b"30", b"5", None])
        self.assertFalse(compare.main([*self.urls, "--back"]))

    def test_the_way_back_has_a_time_to_live_that_was_extended_a_little(self):
        end_ms = int(time.time() + 3600) * 1000
        self.old.set("lease", "ana", pxat=end_ms)
        self.new.set("lease", "ana", pxat=end_ms + 50_000)
        compare.main([*self.urls, "--back", "--repair"])
        self.assertEqual(self.old.pexpiretime("lease"), end_ms + 50_000)


unittest.main(argv=sys.argv[:1], buffer=True, warnings="ignore")
