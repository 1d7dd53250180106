"""A purchase that is safe to retry, with redis-py."""

import os
import uuid
from pathlib import Path

import onetrip

BUY = Path("../buy.lua").read_text()
store = onetrip.from_url(os.environ.get("REDIS_URL", "redis://127.0.0.1:7001"), decode_responses=True)


def buy(order, player, item, price):
    """The package repeats this until it is answered. With the order's id as a token of our own, the
    player also pays once if the order itself comes twice."""
    keys = [f"{{{player}}}:gold", f"{{{player}}}:items"]
    return store.execute_command("ONCE", order, "EVAL", BUY, 2, *keys, item, price)


player = str(uuid.uuid4())
store.set(f"{{{player}}}:gold", 100)
assert buy("order-1", player, "sword", 70) == 30
assert buy("order-1", player, "sword", 70) == 30, "a repeat gets the first reply"
assert store.get(f"{{{player}}}:gold") == "30"
assert store.hgetall(f"{{{player}}}:items") == {"sword": "1"}
print("redis-py: ordered twice, paid once")
