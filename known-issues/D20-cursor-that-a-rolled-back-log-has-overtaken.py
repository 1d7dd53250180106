"""All disks go back to an earlier copy, and the log then grows past a consumer's cursor.

The cursor is from a history that is gone, and should get FEEDGAP. Instead changes are skipped.
"""
import shutil, subprocess, sys, time
from lab import BIN, Lab, ask

with Lab("overtaken", "single-node", memory_mb=512, shards=1) as lab:
    node, copy = lab.nodes[0], lab.dir + "/copy"

    def feed():
        command = [f"{BIN}/onetrip", "feed", "--at", node["resp"], "--cursor", lab.dir + "/cursor"]
        return subprocess.run(command, capture_output=True)

    def write(prefix, count):
        for number in range(count):
            assert ask(node, "SET", f"{prefix}:{number}", 1) == "OK"
            time.sleep(.02)

    feed()
    lab.fault("term", node["name"])
    shutil.copytree(node["data"], copy)
    lab.fault("start", node["name"])
    write("old", 20)
    assert feed().stdout.count(b"\n") == 20
    lab.fault("term", node["name"])
    shutil.rmtree(node["data"])
    shutil.copytree(copy, node["data"])
    lab.fault("start", node["name"])
    write("new", 100)
    done = feed()
printed = done.stdout.count(b"\n")
print(f"of 100 new writes, `onetrip feed` printed {printed}, and exited {done.returncode}")
sys.exit(int(done.returncode == 0 and printed < 100))
