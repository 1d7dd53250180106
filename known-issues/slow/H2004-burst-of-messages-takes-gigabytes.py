"""One block of short messages to a channel with many subscribers takes a node to over twice `memory_mb`, and stalls
it for seconds."""

import time

from _load import SMALL, Bystander, MemoryWatch, Readers
from lab import CONTROL, Lab, enc, not_set_up, verdict

SUBSCRIBERS, MESSAGES, MEMORY_MB = 3000, 100 if CONTROL else 10_000, 1024
commands = [["MULTI"], *[["PUBLISH", "news", f"message {number}"] for number in range(MESSAGES)], ["EXEC"]]

with Lab("burst", memory_mb=MEMORY_MB, **SMALL) as lab, MemoryWatch(lab) as memory:
    lab.ask(0, "SET", "warm", 1)
    time.sleep(2)
    subscribers = [lab.conn(0) for _ in range(SUBSCRIBERS)]
    for conn in subscribers:
        conn.send(enc("SUBSCRIBE", "news"))
    if any(conn.read() != [b"subscribe", b"news", 1] for conn in subscribers):
        not_set_up("a subscription failed")
    print("MB before:", memory.now())
    with Readers(subscribers) as readers, Bystander(lab, 0) as bystander:
        began = time.time()
        replies = lab.conn(0, timeout=90).pipeline(commands)
        print(
            f"{MESSAGES} messages were answered after {time.time() - began:.1f} s, the last with "
            f"{str(replies[-1])[:60]}"
        )
        time.sleep(8)
    print(
        f"{readers.closed} of {SUBSCRIBERS} subscribers were closed; {bystander}; lost heartbeats: "
        f"{lab.logs().count('no heartbeats')}"
    )
    peak = max(memory.peak.values())
    verdict(peak > 1.25 * MEMORY_MB or bool(bystander.errors), f"a node with memory_mb = {MEMORY_MB} reached {peak} MB")
