"""On nearly full disks, `restore --replace` deletes all keys and then cannot write a backup that fits twenty times
over."""

import subprocess
import time

import lab
from _disks import SmallDisks

with SmallDisks("restore-refused", {"us-east-1": 200, "us-west-1": 200, "eu-1": 200}, shards=4) as cluster:
    cluster.ask(0, "SET", "gold", 5)
    if cluster.tool("backup", "--to", cluster.dir + "/b/").returncode:
        lab.not_set_up("no backup")
    for node in [] if lab.CONTROL else cluster.disks:
        cluster.leave_free(node, cluster.least_free(node) * 0.85)
    time.sleep(1)
    try:
        print(cluster.tool("restore", "--replace", "--from", cluster.dir + "/b/", timeout=40).stdout)
    except subprocess.TimeoutExpired:
        print("the restore has not ended after 40 s")
    reply = cluster.ask(0, "GET", "gold", seconds=2)
    lab.verdict(reply != b"5", f"with {cluster.free_mib()} MiB free, a read gets {reply!r}")
