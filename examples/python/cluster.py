"""Purchases through redis-py's cluster client, which sends each to the player's own node."""

import os
import time
import uuid
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.exceptions import RedisClusterException, TryAgainError
from redis.retry import Retry

BUY = Path("../buy.lua").read_text()
SECONDS = float(os.environ.get("SECONDS_TO_SHOP", 1))
# Half of a token's life. Once the token has gone, a repeat would be applied again.
REPEAT_FOR_S = float(os.environ.get("ONCE_TTL_S", 600)) / 2
url = os.environ.get("REDIS_URL", "redis://127.0.0.1:7001")
# The library's own repeats are turned off, since they know of no such limit.
store = redis.RedisCluster.from_url(
    url, decode_responses=True, socket_timeout=15, retry=Retry(NoBackoff(), 0))


def until_answered(send):
    deadline = time.monotonic() + REPEAT_FOR_S
    for _ in range(100):
        try:
            return send()
        except (redis.ConnectionError, redis.TimeoutError, TryAgainError, RedisClusterException):
            pass
        except redis.RedisError as error:
            if not str(error).startswith(("TRYAGAIN", "UNKNOWN", "TTL exhausted")):
                raise
        time.sleep(0.2)
        if time.monotonic() > deadline:
            break
    raise TimeoutError("it may or may not have gone through")


def once(token, key, *command):
    # Always name the node. Otherwise the library first asks its default node where a ONCE command's
    # key is, and if that node has died, it goes on asking it without refreshing its map.
    return until_answered(lambda: store.execute_command(
        "ONCE", token, *command, target_nodes=store.get_node_from_key(key)))


def buy(order, player, item, price):
    keys = [f"{{{player}}}:gold", f"{{{player}}}:items"]
    return once(order, keys[0], "EVAL", BUY, 2, *keys, item, price)


nodes, orders, end = set(), 0, time.time() + SECONDS
print("redis-py's cluster client: shopping", flush=True)
while time.time() < end or len(nodes) < min(2, len(store.get_primaries())):
    player = str(uuid.uuid4())
    wallet = f"{{{player}}}:gold"
    nodes.add(store.get_node_from_key(wallet).name)
    assert once("gift", wallet, "INCRBY", wallet, 100) == 100
    assert buy("order-1", player, "sword", 70) == 30
    assert buy("order-1", player, "sword", 70) == 30, "a repeat gets the first reply"
    assert until_answered(lambda: store.get(wallet)) == "30"
    orders += 1
print(f"redis-py's cluster client: {orders} players paid once each, through {len(nodes)} nodes")
