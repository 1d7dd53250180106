"""Under `two-clocks` no read is local if the region's second node holds no shard."""

import re
import time

import lab
from _cluster import Cluster

with Cluster(
    "neighbour", per_region=2, shards=2 if lab.CONTROL else 1, leader_regions="us-east", local_reads="two-clocks"
) as c:
    for _ in range(4):
        c.must("eu-1", "SET", "{ana}:gold", 1)
    time.sleep(3)
    reader = c.conn("eu-1")
    for _ in range(50):
        reader("GET", "{ana}:gold")
        time.sleep(0.05)
    local = int(re.search(rb"local_reads:(\d+)", reader("INFO"))[1])
lab.verdict(local == 0, f"with two working nodes in the home region, {local} of 50 reads were local")
