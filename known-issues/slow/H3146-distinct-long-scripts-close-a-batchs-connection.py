"""A batch that calls hundreds of distinct long scripts loses its connection. The control calls one of them as often."""

import lab

COUNT = 600

with lab.Lab("long-scripts", "single-node", memory_mb=1024) as cluster:
    hashes = [cluster.ask(0, "SCRIPT", "LOAD", f"return {number} --{'.' * 250_000}") for number in range(COUNT)]
    calls = [("EVALSHA", hashes[0] if lab.CONTROL else sha, 1, key) for key, sha in enumerate(hashes)]
    replies = cluster.conn().pipeline([("BATCH", "t", COUNT), *calls])[1:]

answered = sum(isinstance(reply, int) for reply in replies)
lab.verdict(answered < COUNT, f"{answered} of {COUNT} calls were answered, and the last got {replies[-1]!r}")
