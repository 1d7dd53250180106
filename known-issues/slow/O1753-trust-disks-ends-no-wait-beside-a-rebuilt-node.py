"""Beside a fenced region and a machine that was built anew, `trust-disks` succeeds and ends nothing, and `--lost`
is refused."""

import os
import time

import lab

with lab.Lab("rebuilt", shards=1, memory_mb=256, workers=1, io_threads=1, leader_regions="us-east") as c:
    c.ask(0, "SET", "gold", 1)
    time.sleep(2)
    c.fault("kill", "eu-1")
    time.sleep(4)
    if c.ask(0, "SET", "gold", 2) != "OK":
        lab.not_set_up("the SET failed")
    c.fault("wipe", "us-west-1")
    if not lab.CONTROL:
        os.remove(c.node("us-west-1")["config"] + ".members")
    c.fault("start", "us-west-1")
    time.sleep(2)
    c.fault("start", "eu-1")
    time.sleep(8)
    run = c.tool("trust-disks")
    reply = c.ask(0, "GET", "gold", seconds=15)
lab.verdict(run.returncode == 0 and reply != b"2", f"trust-disks exits {run.returncode}, and GET then gives {reply!r}")
