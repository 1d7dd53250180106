"""A node passes /readyz while the disks of all other regions hang, though it can serve no read or write."""

import time
import urllib.request

import lab

with lab.Lab("ready", memory_mb=256, workers=1, io_threads=1) as cluster:

    def readiness():
        try:
            return urllib.request.urlopen(f"http://{cluster.node('eu-1')['http']}/readyz", timeout=3).status
        except urllib.error.HTTPError as error:
            return error.code

    time.sleep(4)
    cluster.fault("pause" if lab.CONTROL else "hang-disk", "us-east-1", "us-west-1")
    time.sleep(5)
    codes, replies = [readiness()], []
    for command in ("SET", "gold", 1), ("GET", "other"):
        replies.append(cluster.conn("eu-1")(*command))
        codes.append(readiness())
    lab.verdict(
        codes == [200] * 3 and all(isinstance(it, lab.Err) for it in replies),
        f"eu-1's /readyz gave {codes}, around {replies}",
    )
