"""A node that lost its disk never finishes copying a shard of keys with a time to live, though the others have room
for 10 s of log."""

import os
import shutil
import subprocess
import sys
import threading
import time

import lab

DISK_MB, PATIENCE_S = 400, 110

if not os.environ.get("IN_OWN_MOUNTS"):  # The small disks then vanish with this process.
    unshare = ["unshare", "-m"] if os.geteuid() == 0 else ["unshare", "-r", "-m"]
    if not shutil.which("unshare") or subprocess.run([*unshare, "true"]).returncode:
        lab.not_set_up("`unshare -m` is not allowed")
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "IN_OWN_MOUNTS": "1"})

# Long names and a slow copy stand in for a shard of many millions of sessions.
setup = lab.Lab("expiring-rebuild", shards=1, memory_mb=512, workers=1, io_threads=1, log_mb=32, snapshot_mb_per_s=2)
disks = [f"{setup.dir}/{name}" for name in ("us-east-1", "us-west-1")]
for disk in disks:
    os.makedirs(disk)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m,mode=700", "disk", disk]).returncode:
        lab.not_set_up("no tmpfs")


def load():
    conn = cluster.conn(0)
    while running:
        began = time.time()
        replies.extend(conn.pipeline([("SET", f"save{n}", os.urandom(100_000)) for n in range(25)]))
        time.sleep(max(0, began + 0.2 - time.time()))


with setup as cluster:
    try:
        cluster.ask(0, "SET", "ready", 1)
        # The control has no times to live, and twice as many keys, so that there is as much to copy.
        for _ in range(64 if lab.CONTROL else 32):
            sessions = [
                ("SET", b"{session}" + os.urandom(1000), 1, *([] if lab.CONTROL else ["EX", 86400]))
                for _ in range(1000)
            ]
            if set(cluster.conn(0).pipeline(sessions)) != {"OK"}:
                lab.not_set_up("the sessions were not all stored")
        running, replies = True, []
        threading.Thread(target=load, daemon=True).start()
        time.sleep(5)
        print("MB in use under load:", [shutil.disk_usage(disk).used >> 20 for disk in disks], "of", DISK_MB)

        cluster.fault("wipe", "eu-1")
        cluster.fault("start", "eu-1")
        began, is_whole, most_mb = time.time(), False, 0
        while not is_whole and time.time() - began < PATIENCE_S:
            time.sleep(2)
            most_mb = max(most_mb, *(shutil.disk_usage(disk).used >> 20 for disk in disks))
            is_whole = cluster.status()["shards"][0]["whole"]
        running, logs = False, cluster.logs()
        print(f"at most {most_mb} MB in use; {replies.count('OK')} of {len(replies)} writes succeeded")
        if len(cluster.alive()) < 3:
            lab.not_set_up("a node has ended")
        copies = logs.count("sent a snapshot")
        if not is_whole and copies < 2:
            lab.not_set_up("the machine is too slow to send two copies in that time")
        lab.verdict(
            not is_whole,
            f"the shard is {'' if is_whole else 'not '}whole after {time.time() - began:.0f} s; whole copies "
            f"sent: {copies}",
        )
    finally:
        cluster.fault("kill", *cluster.alive())
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
