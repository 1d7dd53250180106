"""One connection's pipeline of long reads on one tag is refused in part, on an idle cluster."""

import lab

COUNT, BYTES = 3000, 500 if lab.CONTROL else 50_000

with lab.Lab("long-reads", topology="five-regions") as cluster:
    cluster.ask(2, "SET", "big", "x" * BYTES)
    replies = cluster.conn(2, timeout=60).pipeline([("GET", "big")] * COUNT)
errors = [reply for reply in replies if isinstance(reply, lab.Err)]
lab.verdict(bool(errors), f"{len(errors)} of {COUNT} reads failed: {errors[:1]}")
