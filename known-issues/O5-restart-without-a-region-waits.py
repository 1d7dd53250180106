"""Four regions of five that restart together, without the fifth, never serve by themselves.

No protocol that survives two old disks can serve here after crashes: see the journal.
"""
import subprocess, sys, time
from lab import BIN, Lab, ask

def main(how):
    with Lab("in-turn", "five-regions", memory_mb=512, shards=2, workers=1, io_threads=1) as lab:
        east = lab.nodes[0]
        assert ask(east, "SET", "gold", 7, seconds=30) == "OK"
        lab.fault("kill", "sa-1"); time.sleep(3)
        stopped = ["asia-1", "eu-1", "us-west-1", "us-east-1"][:3 if how == "kill" else 4]
        for name in stopped: lab.fault(how, name); time.sleep(2)
        lab.fault("start", *stopped)
        gold = ask(east, "GET", "gold", seconds=40)
        status = subprocess.run([f"{BIN}/onetrip", "status", "--at", east["resp"]], capture_output=True, text=True).stdout
        print(*[line[:230] for line in status.splitlines() if "is waiting" in line], sep="\n")
        print(f"running: {lab.alive()}; GET answers {gold!r}")
        return int(gold != b"7")

try: sys.exit(main((sys.argv[1:] or ["term"])[0]))
except (OSError, AssertionError) as error: print("set-up failed:", error); sys.exit(2)
