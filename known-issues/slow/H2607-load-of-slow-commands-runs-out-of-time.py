"""A bulk load is refused in part if its shard needs more than the timeout for what its socket holds."""

import lab

COUNT, TURNS = 1000, 1 if lab.CONTROL else 1_000_000
SCRIPT = f"for _ = 1, {TURNS} do end return redis.call('INCR', KEYS[1])"

with lab.Lab("bulk-load", request_timeout_ms=2000) as cluster:
    cluster.ask(2, "SET", "n", 0)
    replies = cluster.conn(2, timeout=90).pipeline([("EVAL", SCRIPT, 1, "n")] * COUNT)
errors = [reply for reply in replies if isinstance(reply, lab.Err)]
lab.verdict(bool(errors), f"{len(errors)} of {COUNT} writes failed: {errors[:1]}")
