"""A new leader serves no key at all until it has fetched the whole backlog, at 4,096 records a round trip.

The log is held up while eu completes 500,000 small writes by the fast path. The leader in us-east then
dies, and the log is let go. The successor in us-west is no witness of eu's, so it lists and fetches all
of them from 140 ms away: 31 round trips and then 120, however idle the machines are. PROMISES.md
knows of waits of up to 10 s. Nothing is lost, which this also checks.
"""
import os, signal, sys, time
from lab import Err, Lab, enc

WRITES, PIPELINE, CONNECTIONS = 500_000, 4_000, 5
KEYS = PIPELINE * CONNECTIONS
keys_of = lambda number: range(number * PIPELINE, (number + 1) * PIPELINE)

def increment_all(conns):
    for number, conn in enumerate(conns):
        conn.send(b"".join(enc("INCR", f"k{key}") for key in keys_of(number)))
    errors = [reply for conn in conns for _ in range(PIPELINE) if isinstance(reply := conn.read(), Err)]
    assert not errors, errors[:1]

try:
    with Lab("fetching_a_backlog_stops_the_shard", shards=1, memory_mb=3072, leader_regions="us-east") as lab:
        time.sleep(4)
        conns, rounds = [lab.conn(2, timeout=60) for _ in range(CONNECTIONS)], WRITES // KEYS
        increment_all(conns)
        time.sleep(2)
        lab.fault("stall-log")
        for _ in range(rounds):
            increment_all(conns)
        os.kill(lab.info()[0]["pid"], signal.SIGKILL)
        lab.fault("heal")
        began, conn = time.time(), lab.conn(1)
        while isinstance(conn("SET", "unrelated", 1), Err) and time.time() < began + 120:
            time.sleep(.2)
        waited = time.time() - began
        values = conn("MGET", *(f"k{key}" for key in range(0, KEYS, 100)))
        print(*(line for line in sorted(lab.logs().splitlines()) if "term=3" in line), sep="\n")
except (AssertionError, OSError) as error:
    print("set-up failed:", error)
    sys.exit(2)
print(f"counters are {set(values) if isinstance(values, list) else values}, and should be {rounds + 1}")
print(f"a write to an unrelated key got through {waited:.1f} s after the majority was back")
sys.exit(1 if waited > 10 else 0)
