"""`restore --match` makes the disks nearly full halfway through a tag, which then stays closed to reads, DEL,
FLUSHDB and backups."""

import os
import signal
import subprocess
import time

import lab
from _disks import MIB, SmallDisks

NODES = ["us-east-1", "us-west-1", "eu-1"]
with SmallDisks("match-full", dict.fromkeys(NODES, 300), memory_mb=512, request_timeout_ms=4000) as cluster:
    cluster.tool("status", "--wait", 30)
    conn = cluster.conn()
    for first in range(0, 2500, 250):
        conn.pipeline([("SET", f"{{guild}}:{item}", os.urandom(20_000)) for item in range(first, first + 250)])
    if cluster.tool("backup", "--to", f"{cluster.dir}/b/").returncode:
        lab.not_set_up("no backup")
    conn("SET", "{guild}:1", "new")
    time.sleep(3)
    for node in NODES:
        cluster.leave_free(node, cluster.least_free(node) + (150 if lab.CONTROL else 4) * MIB)
    time.sleep(2)
    if conn("SET", "{guild}:1", "newer") != "OK":
        lab.not_set_up("the shard is full already")
    restore = subprocess.Popen(
        [
            f"{lab.BIN}/onetrip",
            "restore",
            "--match",
            "{guild}*",
            "--from",
            f"{cluster.dir}/b/",
            "--at",
            cluster.node(0)["resp"],
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    try:
        restore.wait(80)
    except subprocess.TimeoutExpired:
        pass
    print("after at most 80 s its exit code is", restore.poll(), "and the free MiB are", cluster.free_mib())
    try:
        backup = cluster.tool("backup", "--to", f"{cluster.dir}/b2/", timeout=15)
        print("backup:", backup.returncode, backup.stderr[-200:])
    except subprocess.TimeoutExpired:
        print("a backup did not end in 15 s")
    replies = {line: conn(*line.split()) for line in ("STRLEN {guild}:1", "DEL {guild}:2", "KEYS junk*", "FLUSHDB")}
    restore.kill()
    print(restore.communicate()[0])
    lab.verdict(any(isinstance(reply, lab.Err) for reply in replies.values()), f"{replies}")
