"""A batch that alternates between a key's writes and questions about it times out. The control asks them all first."""

import lab
from _cluster import Cluster

TURNS, WRITE, QUESTION = 150, ("INCR", "{ana}gold"), ("MEMORY", "USAGE", "{ana}gold")

with Cluster("questions", leader_regions="us-east") as cluster:
    cluster.must("eu-1", "SET", "{ana}gold", 1)
    commands = [QUESTION] * TURNS + [WRITE] * TURNS if lab.CONTROL else [WRITE, QUESTION] * TURNS
    replies = cluster.conn("eu-1").pipeline([("BATCH", "t", len(commands)), *commands])
errors = [reply for reply in replies if isinstance(reply, lab.Err)]
lab.verdict(bool(errors), f"{len(errors)} of {len(commands)} commands failed: {errors[:1]}")
