"""A command across shards deletes an element that a blocking pop was waiting for."""

import time

import lab

with lab.Lab("overtaken", leader_regions="us-east") as cluster:
    waiter, pusher = cluster.conn("eu-1"), cluster.conn("us-east-1")
    replies = []
    for number in range(5):
        queue = f"jobs{number}"
        waiter.send(lab.enc("BLPOP", queue, 4))
        time.sleep(2)
        others = [] if lab.CONTROL else ["a", "b", "c"]
        if pusher.pipeline([("RPUSH", queue, "job"), ("DEL", queue, *others)])[0] != 1:
            lab.not_set_up("the push failed")
        replies.append(waiter.read())
lab.verdict(None in replies, f"the waiters got {replies}")
