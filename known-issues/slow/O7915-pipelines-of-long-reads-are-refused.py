"""Pipelines of nothing but reads get TRYAGAIN once dozens of connections read long values of one tag."""

import collections
import random

from _crowd import in_background
from lab import CONTROL, Lab, enc, verdict

READERS, DEPTH, VALUE = 30, 100, random.Random(1).randbytes(16_000 if CONTROL else 30_000)
KEYS = [f"{{world}}:chunk:{number}" for number in range(8)]
failed = []


def read_all():
    conn = lab.conn(0, timeout=60)
    conn.send(b"".join(enc("GET", KEYS[place % len(KEYS)]) for place in range(DEPTH)))
    failed.extend((place, str(reply)[:80]) for place in range(DEPTH) if (reply := conn.read()) != VALUE)


with Lab("long-reads", workers=2, io_threads=2, leader_regions="us-east") as lab:
    for key in KEYS:
        lab.ask(0, "SET", key, VALUE)
    for _ in range(4):
        for reader in [in_background(read_all) for _ in range(READERS)]:
            reader.join()
    print(
        dict(collections.Counter(reply for _, reply in failed)),
        f"{sum(place < 4 for place, _ in failed)} of them among a pipeline's first four",
    )
    verdict(bool(failed), f"{len(failed)} of {4 * READERS * DEPTH} reads failed, with no write and no fault")
