"""Hundreds of idle reads that each wait for a thousand streams take their node out of service."""

import collections
import time

from lab import CONTROL, Err, Lab, enc, verdict

STREAMS = 3 if CONTROL else 1000
with Lab("idle-readers", workers=2, io_threads=2) as lab:
    lab.ask(0, "SET", "a", 1)
    readers, other, times, errors = [lab.conn(2, timeout=60) for _ in range(200)], lab.conn(2), [], []
    for i, c in enumerate(readers):
        c.send(enc("XREAD", "BLOCK", 25000, "STREAMS", *[f"k{i}.{j}" for j in range(STREAMS)], *[0] * STREAMS))
        time.sleep(0.03)
    end = time.time() + 18
    while time.time() < end:
        for command in (["SET", "z", 1], ["MSET", "x", 1, "y", 1, "z", 1]):
            began = time.time()
            reply = other(*command)
            times.append(time.time() - began)
            if isinstance(reply, Err):
                errors.append(reply)
    print("the readers got", collections.Counter(repr(c.read()) for c in readers))
    print([line.strip() for line in open(f"/proc/{lab.node(2)['pid']}/status") if "VmHWM" in line])
    times.sort()
    median = times[len(times) // 2]
    verdict(
        errors or median > 1,
        f"{len(times)} ordinary writes took {median:.2f} s at the median and {times[-1]:.2f} s at worst; "
        f"{len(errors)} errors: {set(errors)}",
    )
