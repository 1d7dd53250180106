"""While a minority of regions is down, a clean restart of one more node stops the cluster.

It serves again only when a region returns, or the operator trusts the disk.
"""
import sys, time
from lab import Lab, ask

def main(topology):
    with Lab("lost-minority", topology, memory_mb=512, shards=2, workers=1, io_threads=1) as lab:
        east = lab.nodes[0]
        lab.fault("kill", *lab.names[len(lab.names) // 2 + 1:]); time.sleep(10)
        assert ask(east, "SET", "gold", 7, seconds=30) == "OK"
        lab.fault("term", "us-west-1"); lab.fault("start", "us-west-1")
        gold = ask(east, "GET", "gold", seconds=30)
        print(f"running: {lab.alive()} of {len(lab.names)}; GET answers {gold!r}")
        return int(gold != b"7")

try: sys.exit(main((sys.argv[1:] or ["three-regions"])[0]))
except (OSError, AssertionError) as error: print("set-up failed:", error); sys.exit(2)
