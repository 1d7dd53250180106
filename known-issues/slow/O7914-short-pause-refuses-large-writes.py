"""A change of leader gets plain writes refused at once, if their shard is taking large values."""

import collections
import random
import time

from _crowd import in_background
from lab import CONTROL, Err, Lab, not_set_up, verdict

random.seed(1)

SAVERS, VALUE, PATIENCE_S = 50, random.Random(1).randbytes(100_000), 3.5
calls, is_over = [], False


def write(number, value, rest_s):
    conn = lab.conn(1)
    while not is_over:
        time.sleep(random.random() * rest_s)
        began = time.time()
        reply = conn("SET", f"{{guild}}:{number}", value)
        calls.append((began, time.time() - began, len(value), reply))


with Lab("full-shard", shards=256, memory_mb=4096, workers=2, io_threads=2, leader_regions="us-east") as lab:
    lab.ask(1, "SET", "{guild}", 1)
    time.sleep(3)
    threads = [in_background(write, number, VALUE, 3) for number in range(SAVERS)]
    threads += [in_background(write, SAVERS + number, b"1", 0.2) for number in range(10)]
    time.sleep(8)
    if any(isinstance(reply, Err) for *_, reply in calls):
        not_set_up("this machine does not carry the load even with no fault")
    if not CONTROL:
        lab.fault("pause", "us-east-1")
    time.sleep(2)
    if not CONTROL:
        lab.fault("resume", "us-east-1")
    time.sleep(6)
    is_over = True
    for thread in threads:
        thread.join()
    early = [call for call in calls if str(call[3]).startswith("TRYAGAIN") and call[1] < PATIENCE_S / 2]
    print(
        f"{len(calls)} writes, the slowest took {max(call[1] for call in calls):.1f} s;",
        dict(collections.Counter((size, str(reply)) for _, _, size, reply in calls)),
    )
    verdict(
        bool(early),
        f"{len(early)} writes were refused for load, after {max([call[1] for call in early], default=0):.1f} s at most",
    )
