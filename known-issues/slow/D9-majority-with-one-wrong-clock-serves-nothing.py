"""A majority that restarts refuses even a plain SET for want of the date."""

import signal
import time

import lab
from _clocks import ClockLab, ClockNodes

served = {}
with ClockLab("apart", leader_regions="us-east") as c:
    c.must(0, "SET", "gold", 1)
    c.fault("kill", "eu-1")
    time.sleep(4)  # Long enough for the fence, so that the restart need not wait for eu's disk.
    c.fault("kill", *c.names[:2])
    if not lab.CONTROL:
        c.step("us-west-1", 3)
    c.fault("start", *c.names[:2])
    served["two regions of three, one clock 3 s fast"] = c.first_write(c.names[:2], 30)
    print(c.complaints(0))
with ClockNodes(
    "unequal", {"a-1": "a", "b-1": "b", "c-1": "c", **({} if lab.CONTROL else {"c-2": "c", "c-3": "c"})}
) as c:
    c.create()
    c.must(0, "SET", "gold", 1)
    c.end(*c.names[2:], how=signal.SIGKILL)
    time.sleep(4)
    c.end("a-1", "b-1", how=signal.SIGKILL)
    c.start("a-1", "b-1")
    served[f"two regions of three, two nodes of {len(c.names)}, all clocks right"] = c.first_write(c.names[:2], 30)
    print(c.complaints(0))
lab.verdict(None in served.values(), f"seconds from the restart to the first plain SET, or None for over 30: {served}")
