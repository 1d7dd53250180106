"""Idle group reads of the same streams in several shards get their nils seconds late."""

import random
import threading
import time

from lab import CONTROL, Lab, verdict

random.seed(1)

with Lab("late-nil", "five-regions", workers=2, io_threads=2) as lab:
    keys, late = [("{q}" if CONTROL else "") + name for name in ("high", "default", "low")], []
    for key in keys:
        lab.ask(0, "XGROUP", "CREATE", key, "g", 0, "MKSTREAM")
    time.sleep(3)
    end = time.time() + 20

    def produce(i):
        c = lab.conn(i % 5)
        while time.time() < end:
            c("XADD", random.choice(keys), "*", "a", 1)
            time.sleep(random.expovariate(1))

    def work(i):
        c = lab.conn(i % 5)
        time.sleep(random.random())
        while (began := time.time()) < end:
            if c("XREADGROUP", "GROUP", "g", i, "COUNT", 10, "BLOCK", 2000, "STREAMS", *keys, ">", ">", ">") is None:
                late.append(time.time() - began - 2)

    threads = [threading.Thread(target=f, args=(i,)) for f, count in ((produce, 10), (work, 60)) for i in range(count)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    late.sort()
    verdict(
        late[len(late) // 2] > 1,
        f"{len(late)} nils were {late[len(late) // 2]:.2f} s late at the median, and {late[-1]:.2f} s at worst",
    )
