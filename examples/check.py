"""Tries the examples with bad arguments. `run` calls it with a cluster in REDIS_URL."""

import os
import re
import sys
import unittest
from pathlib import Path

import redis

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
        pages = (HERE / "../README.md").read_text() + (HERE / "../docs/keys.md").read_text()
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


unittest.main(argv=sys.argv[:1], buffer=True, warnings="ignore")
