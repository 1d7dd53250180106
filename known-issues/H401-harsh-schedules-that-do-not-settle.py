"""Two of the simulator's harshest schedules do not settle in time, though no answer in them is wrong.

A change to the protocol gives a seed another schedule, so a pass here proves no fix.
"""
import subprocess, sys
from lab import BIN

SEEDS = [9031120, 9044837]

def has_failed(seed):
    options = ["--forgetful", "--harsh", "--restless", "--seeds", "1", "--first", str(seed)]
    said = subprocess.run([f"{BIN}/onetrip-sim", "run", *options], capture_output=True, text=True)
    assert "1 schedules" in said.stdout, said.stderr
    return said.returncode != 0

failed = list(filter(has_failed, SEEDS))
print(f"these of {len(SEEDS)} schedules fail: {failed}")
sys.exit(int(bool(failed)))
