"""A batch's FLUSHDB runs on 0.4.0, and again when it is repeated in a cluster that has been given the backup. In the
control, both clusters run the new program."""

import time

import lab
from _cluster import Cluster
from _releases import OLD

with (
    Cluster("first", "single-node", programs=lab.BIN if lab.CONTROL else OLD) as first,
    Cluster("second", "single-node") as second,
):
    first.must(0, "SET", "earlier", 1)
    # A cluster that was created only just before the first send doubts the repeat.
    time.sleep(25)
    sent_at = time.monotonic()
    if first.conn().pipeline([("BATCH", "t", 1), ("FLUSHDB",)]) != ["OK", "OK"]:
        lab.not_set_up("the flush failed")
    first.must(0, "SET", "later", 1)
    first.operate("backup", "--to", f"{first.dir}/backup")
    second.operate("restore", "--from", f"{first.dir}/backup")
    if second.must(0, "GET", "later") != b"1":
        lab.not_set_up("the key was not restored")
    age_ms = round(1000 * (time.monotonic() - sent_at))
    reply = second.conn().pipeline([("BATCH", "t", 1, "AGAIN", age_ms, 0), ("FLUSHDB",)])[1]
    later = second.must(0, "GET", "later")
lab.verdict(later is None, f"the repeat got {reply!r}, and a key that was written behind the flush is {later!r}")
