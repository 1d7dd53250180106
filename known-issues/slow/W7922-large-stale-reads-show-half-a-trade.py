"""After READONLY, reads of untagged keys that arrive together show half of a trade, if too large for a block."""

import os
import threading
import time

import lab

SIZE, torn, seen, is_over = 100 if lab.CONTROL else int(os.environ.get("SIZE", 600_000)), [], 0, threading.Event()
KEYS = [f"player{number}" for number in range(10)]
TRADE = "for _, key in ipairs(KEYS) do redis.call('SETRANGE', key, 0, ARGV[1]) end"
with lab.Lab(
    "half", memory_mb=512, workers=1, io_threads=1, shards=int(os.environ.get("SHARDS", 8)), leader_regions="us-east"
) as c:
    for key in KEYS:
        c.ask(0, "SET", key, b"0" * 8 + b"x" * SIZE)

    def trade():
        conn, n = c.conn(0), 0
        while not is_over.is_set():
            n += 1
            conn("EVAL", TRADE, 2, KEYS[0], KEYS[-1], f"{n:08}")
            time.sleep(0.1)

    conn = c.conn(2)
    conn("READONLY", 3000)
    conn("GET", "warm")
    time.sleep(3)
    threading.Thread(target=trade, daemon=True).start()
    end = time.time() + 12
    while time.time() < end:
        replies = conn.pipeline([("GET", key) for key in KEYS])
        time.sleep(0.02)
        if any(isinstance(it, lab.Err) for it in replies):
            continue
        seen += 1
        if replies[0][:8] != replies[-1][:8]:
            torn.append([int(it[:8]) for it in (replies[0], replies[-1])])
    is_over.set()
    if not seen:
        lab.not_set_up("nothing was read")
    lab.verdict(torn, f"{len(torn)} of {seen} pipelines showed half a trade: {torn[:4]}")
