"""A new node whose config lists no `nodes` answers nil before its restore. The control lists the node."""

import lab
from _cluster import Cluster, Nodes

with Cluster("old", "single-node") as old, Nodes("new", {"new": "home" if lab.CONTROL else None}) as new:
    old.must(0, "SET", "gold", 100)
    old.operate("backup", "--to", f"{old.dir}/backup")
    new.start("new")
    before = new.ask(0, "GET", "gold", seconds=10)
    new.confirmed("restore", "--from", f"{old.dir}/backup")
    if new.must(0, "GET", "gold") != b"100":
        lab.not_set_up("the restore failed")
lab.verdict(before is None, f"before the restore of 100 gold, GET got {before!r}")
