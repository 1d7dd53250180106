"""In one schedule, a pipelined block across shards sees a key alive and a later one gone.

A change to the protocol gives a seed another schedule, so a pass here proves no fix.
"""
import subprocess, sys
from lab import BIN

options = ["--hostile", "--flushes", "--seeds", "1", "--first", "7007529"]
said = subprocess.run([f"{BIN}/onetrip-sim", "run", *options], capture_output=True, text=True)
assert "1 schedules" in said.stdout, said.stderr
has_failed = "Serializable" in said.stdout
print("the schedule", "breaks" if has_failed else "keeps", "Serializable")
sys.exit(int(has_failed))
