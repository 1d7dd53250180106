"""Two equally slow nodes of five keep their leaders. In the control, only one is slow."""

import time

import lab
from _cluster import Cluster
from _load import Bystander

SLOW = ["us-east-1"] if lab.CONTROL else ["us-east-1", "us-west-1"]


def leaders_at_slow_nodes() -> int:
    return sum(shard["leader"] in SLOW for shard in cluster.status("eu-1")["shards"])


with Cluster("two-slow", "five-regions", shards=4, leader_regions="us-east,us-west") as cluster:
    cluster.operate("status", "--wait", 60)
    time.sleep(5)
    if not leaders_at_slow_nodes():
        lab.not_set_up(f"they lead nothing: {cluster.status()['shards'][0]}")
    cluster.fault("slow", "--fsync", "500", *SLOW)
    with Bystander(cluster, "eu-1"):
        give_up_at = time.monotonic() + 60
        while (leaders := leaders_at_slow_nodes()) and time.monotonic() < give_up_at:
            time.sleep(1)
lab.verdict(leaders, f"after up to a minute, the slow nodes lead {leaders} of 4 shards")
