"""A removed node that is built anew helps one old copy of a disk to undo a payment.

It was replaced while eu was down, so neither eu nor the copy knows of its successor.
"""
import os, shutil, subprocess, sys, time
from lab import BIN, Lab, ask

def main():
    with Lab("built-anew-%d" % os.getpid(), "three-regions", memory_mb=512, shards=2, workers=1, io_threads=1) as lab:
        node = lambda name: next(n for n in lab.info() if n["name"] == name)
        east, copy = node("us-east-1"), lab.dir + "/copy"
        assert ask(east, "SET", "gold", 100) == "OK"
        time.sleep(2)
        lab.fault("kill", "eu-1")
        lab.fault("pause", "us-east-1"); shutil.copytree(east["data"], copy); lab.fault("resume", "us-east-1")
        lab.fault("add", "us-west")
        replace = ["node", "replace", "us-west-1", "--with", "us-west-2", "--peer", node("us-west-2")["peer"]]
        done = subprocess.run([f"{BIN}/onetrip", *replace, "--at", east["resp"]], capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        lab.fault("wipe", "us-west-1")
        os.remove(node("us-west-1")["config"] + ".drained")  # The machine is built anew.
        assert ask(east, "SET", "gold", 70) == "OK"
        lab.fault("kill", "us-east-1", "us-west-2")
        shutil.rmtree(east["data"]); shutil.copytree(copy, east["data"])
        lab.fault("start", "us-east-1", "us-west-1", "eu-1")
        gold = ask(east, "GET", "gold")
        print(f"70 was acknowledged, and GET answers {gold!r}")
        return int(gold == b"100")

try: sys.exit(main())
except (OSError, AssertionError) as error: print("set-up failed:", error); sys.exit(2)
