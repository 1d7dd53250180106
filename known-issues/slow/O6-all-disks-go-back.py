"""Every region returns on an old copy of its disk, and the cluster serves the old data. In the control, one does."""

import shutil

import lab
from _cluster import Cluster

with Cluster("old-disks") as cluster:
    folders = [f"{cluster.dir}/{name}" for name in cluster.names[: 1 if lab.CONTROL else 3]]
    cluster.must(0, "SET", "gold", "old")
    cluster.fault("kill", *cluster.names)
    for folder in folders:
        shutil.copytree(folder, folder + ".copy")
    cluster.fault("start", *cluster.names)
    cluster.must(0, "SET", "gold", "new")
    cluster.fault("kill", *cluster.names)
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(folder + ".copy", folder)
    cluster.fault("start", *cluster.names)
    gold = cluster.ask(0, "GET", "gold")
lab.verdict(gold == b"old", f"after `SET gold new` was acknowledged, GET got {gold!r}")
