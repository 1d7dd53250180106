"""A purchase that is safe to retry, with redis-py."""

import os
import time
import uuid
from pathlib import Path

import redis

BUY = Path("../buy.lua").read_text()
url = os.environ.get("REDIS_URL", "redis://127.0.0.1:7001")
store = redis.Redis.from_url(url, decode_responses=True, socket_timeout=15)


def buy(order, player, item, price):
    """The order's id is the ONCE token, so however often this is sent, the player pays once."""
    keys = [f"{{{player}}}:gold", f"{{{player}}}:items"]
    for _ in range(20):
        try:
            return store.execute_command("ONCE", order, "EVAL", BUY, 2, *keys, item, price)
        except (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError):
            pass
        except redis.ResponseError as error:
            if not str(error).startswith(("TRYAGAIN", "UNKNOWN")):
                raise
        time.sleep(0.2)
    raise TimeoutError(f"{order} may or may not have gone through; send it again later")


player = str(uuid.uuid4())
store.set(f"{{{player}}}:gold", 100)
assert buy("order-1", player, "sword", 70) == 30
assert buy("order-1", player, "sword", 70) == 30, "a repeat gets the first reply"
assert store.get(f"{{{player}}}:gold") == "30"
assert store.hgetall(f"{{{player}}}:items") == {"sword": "1"}
print("redis-py: ordered twice, paid once")
