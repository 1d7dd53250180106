"""A pipeline of dozens of scripts on untagged keys times out if each builds a key."""

import time

import lab

with lab.Lab("built", memory_mb=256, workers=1, io_threads=1, shards=2, leader_regions="us-east") as c:
    c.ask(0, "SET", "{ana}gold", 7)
    conn = c.conn(2)
    if not lab.CONTROL:
        conn("READONLY", 3000)
    conn("GET", "ana")
    time.sleep(3)
    began = time.time()
    replies = conn.pipeline([("EVAL_RO", "return redis.call('GET', '{' .. KEYS[1] .. '}gold')", 1, "ana")] * 60)
    failed = [it for it in replies if it != b"7"]
    lab.verdict(failed, f"{len(failed)} of 60 failed after {time.time() - began:.1f} s: {failed[:1]}")
