"""One user's costly reads have a node refuse every other command on a shard that is up."""

import collections
import time

from _crowd import Crowd
from lab import CONTROL, Err, Lab, enc, not_set_up, verdict

NEAR, FAR = 1000, 8 if CONTROL else 40
COSTLY = enc("EVAL_RO", "local x = 0 for i = 1, 400000 do x = x + i end return 1", 1, "{guild}:report")


def keep_reading(node, count):
    crowd = Crowd(lab.node(node), count)
    for number in range(count):
        crowd.send(number, enc("AUTH", "reports", "password-of-reports"))
    if not crowd.wait(30):
        not_set_up("the readers could not log in")
    crowd.replies.clear()
    crowd.then = lambda number, reply: reply[:1] == b":" and crowd.send(number, COSTLY)
    for number in range(count):
        crowd.send(number, COSTLY)
    return crowd


with Lab("costly-reads", password="password-of-default", workers=2, io_threads=2, leader_regions="us-east") as lab:
    lab.ask(1, "SET", "{guild}:gold", 0)
    run = lab.tool("user", "add", "reports", "--access", "read-only", input="password-of-reports")
    if run.returncode:
        not_set_up(run.stderr)
    players = [lab.conn(1), lab.conn(2)]
    near = keep_reading(0, NEAR)
    time.sleep(1)
    far = keep_reading(1, FAR)
    time.sleep(3.5)
    replies = [collections.Counter(), collections.Counter()]
    for _ in range(15):
        for conn, counts in zip(players, replies, strict=True):
            reply = conn("INCR", "{guild}:gold")
            counts[reply if isinstance(reply, Err) else "ok"] += 1
        time.sleep(0.1)
    print("the readers got", [dict(collections.Counter(it[3][:60] for it in crowd.replies)) for crowd in (near, far)])
    print(f"writes beside the {FAR} readers: {dict(replies[0])}; through the third node: {dict(replies[1])}")
    verdict(
        replies[0]["ok"] < 15,
        f"{15 - replies[0]['ok']} of 15 writes were refused, and {replies[1]['ok']} of 15 served through another node",
    )
