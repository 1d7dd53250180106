"""Tries the examples with bad arguments. `run` calls it with a cluster in REDIS_URL, and the socket
of a Redis."""

import os
import re
import sys
import time
import unittest
from pathlib import Path

import redis
from moving import compare

REDIS_SOCKET = sys.argv[1]
HERE = Path(__file__).resolve().parent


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
