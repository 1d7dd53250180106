"""With 5 MiB free, a node serves no DEL, though it would fit and give room back. An earlier test of full disks had
this case."""

import os
import time

import lab
from _disks import MIB, SmallDisks

with SmallDisks("deletion-waits", {"us-east-1": 200, "us-west-1": 200, "eu-1": 200}, shards=4) as cluster:
    for key in "abc":
        cluster.ask(0, "SET", key, os.urandom(MIB))
    time.sleep(2)
    for node in cluster.disks:
        cluster.leave_free(node, (30 if lab.CONTROL else 5) * MIB)
    time.sleep(2)
    replies = [cluster.ask(0, *words, seconds=5) for words in (("DEL", "a"), ("STRLEN", "b"))]
    lab.verdict(any(isinstance(reply, lab.Err) for reply in replies), f"DEL and STRLEN got {replies}")
