"""After a region that `leader_regions` names is renamed, every node reports that its untouched config disagrees
with the cluster."""

import time

import lab

with lab.Lab("renamed", leader_regions="eu", workers=1, io_threads=1) as cluster:
    renamed = cluster.tool("region", "rename", *(("us-west", "pacific") if lab.CONTROL else ("eu", "europe")))
    if renamed.returncode:
        lab.not_set_up(renamed.stderr)
    time.sleep(3)
    problems = {node["name"]: node["config_problem"] for node in cluster.status()["nodes"] if node["config_problem"]}
    lab.verdict(problems, f"{len(problems)} of 3 nodes complain of their configs {list(problems.items())[:1]}")
