"""A purchase that is safe to retry, with redis-py."""

import os
import time
import uuid
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

BUY = Path("../buy.lua").read_text()
# Half of a token's life. Once the token has gone, a repeat would be applied again.
REPEAT_FOR_S = float(os.environ.get("ONCE_TTL_S", 600)) / 2
url = os.environ.get("REDIS_URL", "redis://127.0.0.1:7001")
# The library's own repeats are turned off, since they know of no such limit.
store = redis.Redis.from_url(
    url, decode_responses=True, socket_timeout=15, retry=Retry(NoBackoff(), 0))


def buy(order, player, item, price):
    """The order's id is the ONCE token, so the player pays once however often this sends it."""
    keys = [f"{{{player}}}:gold", f"{{{player}}}:items"]
    deadline = time.monotonic() + REPEAT_FOR_S
    for _ in range(20):
        try:
            return store.execute_command("ONCE", order, "EVAL", BUY, 2, *keys, item, price)
        except (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError):
            pass
        except redis.ResponseError as error:
            if not str(error).startswith(("TRYAGAIN", "UNKNOWN")):
                raise
        time.sleep(0.2)
        if time.monotonic() > deadline:
            break
    raise TimeoutError(f"{order} may or may not have gone through")


player = str(uuid.uuid4())
store.set(f"{{{player}}}:gold", 100)
assert buy("order-1", player, "sword", 70) == 30
assert buy("order-1", player, "sword", 70) == 30, "a repeat gets the first reply"
assert store.get(f"{{{player}}}:gold") == "30"
assert store.hgetall(f"{{{player}}}:items") == {"sword": "1"}
print("redis-py: ordered twice, paid once")
