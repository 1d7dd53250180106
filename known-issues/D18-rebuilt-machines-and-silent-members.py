"""`onetrip bootstrap` creates a second cluster beside one whose members are silent.

All the first machines have been built anew, and nobody has a note that the cluster grew.
"""
import os, subprocess, sys, time
from lab import BIN, Lab, ask

def main():
    with Lab("second-cluster-%d" % os.getpid(), "three-regions", memory_mb=512, shards=2, workers=1, io_threads=1) as lab:
        node = lambda name: next(n for n in lab.info() if n["name"] == name)
        tool = lambda at, *words: subprocess.run([f"{BIN}/onetrip", *words, "--at", node(at)["resp"]], capture_output=True, text=True)
        assert ask(node("eu-1"), "SET", "gold", 100) == "OK"
        for region in ["us-west", "eu"]:
            lab.fault("add", region)
            done = tool(f"{region}-1", "node", "replace", f"{region}-1", "--with", f"{region}-2", "--peer", node(f"{region}-2")["peer"])
            assert done.returncode == 0, done.stderr
            lab.fault("wipe", f"{region}-1")
        assert tool("eu-2", "status", "--wait", "60").returncode == 0
        lab.fault("pause", "us-west-2", "eu-2"); lab.fault("wipe", "us-east-1")
        os.system(f"find {lab.dir} -name '*.grown' -delete")  # The machines are built anew.
        lab.fault("start", "us-east-1", "us-west-1", "eu-1")
        again = tool("us-east-1", "bootstrap", "--wait", "20")
        print("bootstrap:", again.returncode, again.stdout.strip() or again.stderr.strip()[-200:])
        lab.fault("resume", "us-west-2", "eu-2"); time.sleep(10)
        new, old = (ask(node(name), "INCRBY", "gold", 1) for name in ("us-east-1", "eu-2"))
        print(f"10 s later, with no fault in force, INCRBY gold 1 answers {new!r} at us-east-1 and {old!r} at eu-2")
        return int(new == 1)

try: sys.exit(main())
except (OSError, AssertionError) as error: print("set-up failed:", error); sys.exit(2)
