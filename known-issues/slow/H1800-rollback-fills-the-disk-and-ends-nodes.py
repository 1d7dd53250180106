"""Rolling a cluster back to its own backup fills disks that had room, and its nodes exit."""

import os
import shutil
import subprocess
import sys
import time

import lab
from _backups import PROGRAM, must

DISK_MB, DATA_MB, VALUE_BYTES = 400, 60 if lab.CONTROL else 230, 20_000

if "--own-mounts" not in sys.argv:
    unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm"]
    if subprocess.run([*unshare, "true"]).returncode:
        lab.not_set_up("cannot make a mount namespace")
    os.execvp("unshare", [*unshare, sys.executable, sys.argv[0], "--own-mounts"])

cluster = lab.Lab("rollback-room", request_timeout_ms=5000)
disks = f"{cluster.dir}-disks"
os.makedirs(cluster.dir)
for name in "us-east-1", "us-west-1", "eu-1":
    os.makedirs(f"{disks}/{name}")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m,mode=700", "disk", f"{disks}/{name}"], check=True)
    os.symlink(f"{disks}/{name}", f"{cluster.dir}/{name}")


def saves_of(player):
    return [
        word for slot in range((128 << 10) // VALUE_BYTES) for word in (f"{{{player}}}:{slot}", os.urandom(VALUE_BYTES))
    ]


def used():
    return [shutil.disk_usage(node["data"]).used * 100 // (DISK_MB << 20) for node in cluster.nodes]


try:
    with cluster:
        conn = cluster.conn()
        for first in range(0, DATA_MB * 8, 32):
            replies = conn.pipeline([("MSET", *saves_of(player)) for player in range(first, first + 32)])
            if set(replies) != {"OK"}:
                lab.not_set_up(f"the data does not fit: {set(replies)}")
        must(cluster.tool("backup", "--to", f"{cluster.dir}/backup/"))
        time.sleep(3)
        if any(node["disk_nearly_full"] for node in cluster.status()["nodes"]):
            lab.not_set_up(f"a disk is nearly full: {used()}")
        print(f"the disks are at {used()}%")

        restore = subprocess.Popen(
            [PROGRAM, "restore", "--replace", "--from", f"{cluster.dir}/backup/", "--at", cluster.node(0)["resp"]],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        began, peak = time.time(), used()
        while restore.poll() is None and len(cluster.alive()) > 1 and time.time() < began + 75:
            time.sleep(0.1)
            peak = list(map(max, peak, used()))
        restore.kill()
        print(
            f"after {time.time() - began:.0f} s the disks have reached {peak}%, and the restore has said:",
            restore.communicate()[0][-400:],
        )
        ended = sorted(set(cluster.names) - set(cluster.alive()))
        print(*[line[:250] for line in cluster.logs().splitlines() if "space left" in line][:2], sep="\n")
        reply = cluster.ask(0, "STRLEN", "{0}:0", seconds=5)
        lab.verdict(ended or reply != VALUE_BYTES, f"these nodes have exited: {ended}; a read gets {reply!r}")
finally:
    for name in os.listdir(disks):
        subprocess.run(["umount", "-l", f"{disks}/{name}"])
    shutil.rmtree(disks, ignore_errors=True)
