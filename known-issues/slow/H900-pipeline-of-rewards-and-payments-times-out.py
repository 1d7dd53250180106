"""An idle cluster refuses over half of one pipeline that alternates a write of a wallet with a payment from it to
another tag."""

import collections
import time

import lab

PAY = "redis.call('DECRBY', KEYS[1], 1) return redis.call('INCRBY', KEYS[2], 1)"
PAIR = [
    ("INCRBY", "{ana}:points" if lab.CONTROL else "{ana}:wallet", 10),
    ("EVAL", PAY, 2, "{ana}:wallet", "{guild}:bank"),
]

with lab.Lab("mixed-pipeline", "five-regions") as cluster:
    if cluster.ask(2, "MSET", *[word for key in range(64) for word in (key, 1)]) != "OK":
        lab.not_set_up("the cluster does not serve")
    time.sleep(5)
    began = time.time()
    replies = cluster.conn(2).pipeline(PAIR * 100)
    seconds = time.time() - began

errors = collections.Counter(reply.split()[0] for reply in replies if isinstance(reply, lab.Err))
lab.verdict(bool(errors), f"200 commands took {seconds:.1f} s, with these errors: {dict(errors)}")
