"""A consumer behind a pipe takes a run's last change, and dies without using it after the run has ended.

A pipe carries no acknowledgement, so the cursor passes that change.
"""
import subprocess, sys, time
from lab import BIN, Lab

with Lab("last-line", "single-node", memory_mb=512, shards=1) as lab:
    feed = [f"{BIN}/onetrip", "feed", "--at", lab.nodes[0]["resp"], "--cursor", lab.dir + "/cursor"]
    subprocess.run(feed, check=True)
    assert lab.conn()("SET", "gold", 1) == "OK"
    tool = subprocess.Popen(feed, stdout=subprocess.PIPE)
    assert b"gold" in tool.stdout.readline()
    time.sleep(2)
    tool.stdout.close()
    tool.wait(30)
    again = subprocess.run(feed, capture_output=True, check=True).stdout.count(b"\n")
print(f"the consumer died with one change in hand, and the next run printed {again}")
sys.exit(int(again == 0))
