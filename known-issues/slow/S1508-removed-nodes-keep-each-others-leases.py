"""Two removed nodes in two of three regions, which reach only each other, give data to a revoked password. The control
stops one of them."""

import time

import lab
from _cluster import Cluster
from _load import add_user

# They hold different shards, so each shard keeps a majority.
REMOVED = ["us-west-2", "eu-1"]

with Cluster("leases", per_region=2, password="the-admins-password", shards=2, leader_regions="us-east") as cluster:
    readers = [cluster.conn(name, login) for login in [add_user(cluster, "former", "read-write")] for name in REMOVED]
    keys = [f"card:{number}" for number in range(8)]
    for key in keys:
        cluster.must(0, "SET", key, "private")
    for reader in readers:
        reader("READONLY", 600_000)
        reader.pipeline([("GET", key) for key in keys])
    # The cut ends their connections, so that no news waits for them in a socket.
    cluster.fault("cut", "us-west")
    cluster.fault("cut", "eu")
    time.sleep(8)
    cluster.fault("pause", *REMOVED)
    cluster.fault("heal")
    cluster.must(0, "SET", "gold", 1)
    for name in REMOVED:
        cluster.operate("node", "remove", name)
    cluster.operate("user", "remove", "former")
    cluster.fault("kill", *(name for name in cluster.alive() if name not in REMOVED[lab.CONTROL :]))
    cluster.fault("resume", *REMOVED[lab.CONTROL :])
    replies, give_up_at = set(), time.monotonic() + 40
    while b"private" not in replies and time.monotonic() < give_up_at:
        time.sleep(1)
        replies.update(reply for reader in readers for reply in reader.pipeline([("GET", key) for key in keys]))
lab.verdict(b"private" in replies, f"the removed user's reads got {replies}")
