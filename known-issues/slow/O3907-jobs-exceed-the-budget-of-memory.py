"""The results of jobs take a node over `memory_mb`. The control runs no job."""

import concurrent.futures
import time

import lab
from _cluster import Cluster
from _load import MemoryWatch

BUDGET_MB, TAGS = 400, ["{a}", "{b}", "{c}", "{d}"]

with Cluster("jobs", "single-node", shards=16, memory_mb=BUDGET_MB, request_timeout_ms=60_000) as cluster:
    for tag in TAGS:
        for batch in range(200):
            cluster.must(0, "SADD", f"{tag}all", *(f"{batch}:{each}:".ljust(1000, "x") for each in range(500)))
    time.sleep(5)
    with MemoryWatch(cluster) as watch, concurrent.futures.ThreadPoolExecutor(len(TAGS)) as pool:
        verb = "EXISTS" if lab.CONTROL else "SUNIONSTORE"
        print(*pool.map(lambda tag: cluster.conn(timeout=90)(verb, f"{tag}copy", f"{tag}all"), TAGS))
        time.sleep(0.5)
peak_mb = max(watch.peak.values())
lab.verdict(peak_mb > BUDGET_MB, f"with memory_mb = {BUDGET_MB}, the node took {peak_mb} MB")
