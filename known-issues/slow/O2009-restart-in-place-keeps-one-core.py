"""A busy node that finds a damaged file restarts in place with only one of the machine's cores, and stays so until
it is restarted by hand."""

import glob
import os
import threading
import time

import lab

NODE, KEYS = "us-east-1", [f"save:{number}" for number in range(100_000)]
if len(os.sched_getaffinity(0)) < 4:
    lab.not_set_up("this needs four cores")


def cores(thread):
    try:
        return os.sched_getaffinity(thread)
    except OSError:
        return set()


def has_pinned_shard_thread(pid):
    def is_shard(thread):
        try:
            return open(f"/proc/{pid}/task/{thread}/comm").read().startswith("shard-")
        except OSError:
            return False

    return any(is_shard(thread) and len(cores(int(thread))) == 1 for thread in os.listdir(f"/proc/{pid}/task"))


def keep_busy(cluster, stop):
    conn = cluster.conn(NODE)
    while not stop.is_set() and not isinstance(
        conn.pipeline([("EVAL_RO", "for i = 1, 2000 do end", 1, f"busy:{i}") for i in range(1000)])[0], lab.Err
    ):
        pass


with lab.Lab("one-core", leader_regions="us-east", memory_mb=512) as cluster:
    conn, node = cluster.conn(NODE), cluster.node(NODE)
    for first in range(0, len(KEYS), 2000):
        conn.pipeline([("SET", key, os.urandom(400)) for key in KEYS[first : first + 2000]])
    cluster.fault("term", *cluster.names)
    while cluster.alive():
        time.sleep(0.1)
    # With a host name that no other node has, it takes the machine for its own, as any node in production does.
    for config in [it["config"] for it in cluster.nodes]:
        text = open(config).read().replace(node["peer"], node["peer"].replace("127.0.0.1", "127.1"))
        with open(config, "w") as file:
            file.write(text)
    cluster.fault("start", *cluster.names)
    if cluster.tool("status", "--wait", 60).returncode:
        lab.not_set_up("the cluster did not come back")
    end = time.time() + 30
    while any(shard["leader"] != NODE for shard in cluster.status()["shards"]) and time.time() < end:
        time.sleep(0.5)

    pid, stop = cluster.node(NODE)["pid"], threading.Event()
    before, starts = (
        cores(pid),
        lambda: [line for line in open(node["log"]) if " starting " in line and "workers=" in line],
    )
    if not lab.CONTROL:
        threading.Thread(target=keep_busy, args=(cluster, stop), daemon=True).start()
        end = time.time() + 15
        while not has_pinned_shard_thread(pid) and time.time() < end:
            time.sleep(0.05)
    for table in glob.glob(node["data"] + "/store/*.sst"):
        with open(table, "r+b") as file:
            for offset in range(0, os.path.getsize(table) // 2 if os.path.getsize(table) > 1 << 20 else 0, 4096):
                os.pwrite(file.fileno(), b"damage", offset)
    conn = cluster.conn(NODE)
    for first in range(200):
        if "LOST" in str(conn.pipeline([("STRLEN", key) for key in KEYS[first::2000]])):
            break
    stop.set()
    if cluster.tool("status", "--wait", 60, at=1).returncode or len(starts()) != 3:
        lab.not_set_up(f"the node did not restart in place and catch up ({len(starts())} starts)")
    print("the start by hand: ", starts()[1].split("http=")[1].split(" ", 1)[1].strip())
    print("the start in place:", starts()[2].split("http=")[1].split(" ", 1)[1].strip())
    lab.verdict(
        cores(pid) != before,
        f"the node could use {len(before)} cores before it restarted in place, and can use {len(cores(pid))} now",
    )
