"""A small game backend: wallets, a trade, a leaderboard, and an auditor of the change feed."""

import json
import os
import uuid
from pathlib import Path

import onetrip
import redis

url = os.environ.get("REDIS_URL", "redis://127.0.0.1:7001")
# The feed shows every key of the store, and so values that are not UTF-8.
store = onetrip.from_url(url, decode_responses=True, encoding_errors="surrogateescape")
send = store.execute_command
GAME = uuid.uuid4().hex[:8]  # So that one run does not meet the keys of another.
BOARD = f"{GAME}:board"

BUY = Path("../buy.lua").read_text()

# KEYS: the seller's gold and items, the buyer's gold and items, and the receipt. The players are in
# different shards, and it still happens entirely or not at all.
TRADE = """
if not ARGV[2]:match('^%d+$') or #ARGV[2] > 14 then
  return redis.error_reply('PRICE not a whole number of gold')
end
local item, price = ARGV[1], tonumber(ARGV[2])
if tonumber(redis.call('HGET', KEYS[2], item) or 0) < 1 then
  return redis.error_reply('SOLD the seller has none')
end
if tonumber(redis.call('GET', KEYS[3]) or 0) < price then
  return redis.error_reply('POOR not enough gold')
end
if redis.call('HINCRBY', KEYS[2], item, -1) == 0 then redis.call('HDEL', KEYS[2], item) end
redis.call('HINCRBY', KEYS[4], item, 1)
redis.call('INCRBY', KEYS[1], price)
redis.call('SET', KEYS[5], ARGV[3], 'EX', 3600)
return redis.call('DECRBY', KEYS[3], price)
"""


def gold(player):
    return f"{GAME}:gold:{{{player}}}"


def items(player):
    return f"{GAME}:items:{{{player}}}"


def win_match(match, player, points, reward):
    """A leaderboard is everybody's key. Writing it by itself keeps the player's own write to
    one round trip."""
    send("ONCE", f"{GAME}-{match}", "INCRBY", gold(player), reward)
    # A token belongs to its key's tag, and all of a match's winners write to this one.
    send("ONCE", f"{GAME}-{match}-score-{player}", "ZINCRBY", BOARD, points, player)


def buy(order, player, item, price):
    return send("ONCE", f"{GAME}-{order}", "EVAL", BUY, 2, gold(player), items(player), item, price)


def trade(order, seller, buyer, item, price):
    receipt_key = f"{GAME}:receipt:{{{buyer}}}:{order}"
    keys = [gold(seller), items(seller), gold(buyer), items(buyer), receipt_key]
    receipt = json.dumps({"seller": seller, "buyer": buyer, "item": item, "price": price})
    return send("ONCE", f"{GAME}-{order}", "EVAL", TRADE, len(keys), *keys, item, price, receipt)


class Auditor:
    """Keeps its own books from the feed alone, and so puts no load on the players' keys."""

    def __init__(self):
        self.cursor = send("FEED", "NOW")  # A real one would save this along with its books.
        self.wallets, self.scores, self.suspects, self.unreadable = {}, {}, [], []

    def catch_up(self):
        end = send("FEED", "NOW")
        while self.cursor != end:
            cursor, changes = send("FEED", "READ", self.cursor, "BLOCK", 1000, "UNTIL", end)
            for words in changes:
                change = dict(zip(words[::2], words[1::2]))
                try:
                    self.note(change)
                except (ValueError, KeyError, TypeError):
                    # Junk in one key must not keep the auditor from all the changes behind it.
                    self.unreadable.append(change)
            self.cursor = cursor

    def note(self, change):
        key, kind = change["key"], change["change"]
        if kind == "set" and key.startswith(f"{GAME}:gold:"):
            self.wallets[key] = int(change["value"])
        elif kind in ("del", "expired") and key == BOARD:
            self.scores.clear()
        elif kind in ("del", "expired"):
            self.wallets.pop(key, None)
        elif kind == "zadd" and key == BOARD:
            self.scores[change["member"]] = float(change["score"])
        elif kind == "zrem" and key == BOARD:
            self.scores.pop(change["member"], None)
        elif kind == "set" and key.startswith(f"{GAME}:receipt:"):
            # Gold sellers are paid by trading something worthless at a high price.
            receipt = json.loads(change["value"])
            if receipt["item"] == "pebble" and receipt["price"] > 100:
                self.suspects.append(receipt["seller"])


auditor = Auditor()
win_match("match-1", "ana", points=30, reward=100)
win_match("match-2", "bo", points=20, reward=500)
win_match("match-3", "cy", points=10, reward=10)
win_match("match-3", "cy", points=10, reward=10)  # A retry, which changes nothing.
buy("order-1", "ana", "sword", 70)
buy("order-2", "cy", "pebble", 1)
assert trade("trade-1", "ana", "bo", "sword", 90) == 410
assert trade("trade-2", "cy", "bo", "pebble", 400) == 10
try:
    trade("trade-3", "ana", "cy", "sword", 90)
    raise AssertionError("one sword was sold twice")
except redis.ResponseError as error:
    assert str(error).startswith("SOLD")

top = store.zrevrange(BOARD, 0, 9, withscores=True)
assert [tuple(row) for row in top] == [("ana", 30), ("bo", 20), ("cy", 10)]
assert store.zrevrank(BOARD, "bo") == 1

auditor.catch_up()
assert auditor.wallets == {gold("ana"): 120, gold("bo"): 10, gold("cy"): 409}
assert auditor.wallets == {key: int(store.get(key)) for key in auditor.wallets}
assert auditor.scores == dict(top)
assert auditor.suspects == ["cy"]
print("game: three players won, bought and traded; the auditor's books agree, and it suspects cy")
