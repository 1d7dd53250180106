"""A node of one region whose manifest has one bad sector deletes intact tables and blobs, and says that it left the
folder as it is."""

import glob
import os
import re
import shutil
import subprocess
import time

import lab

with lab.Lab("lone-manifest", "single-node", memory_mb=256, log_mb=16, workers=1, io_threads=1) as cluster:
    conn, node = cluster.conn(0), cluster.node(0)
    for n in range(250):
        if conn("SET", f"receipt:{n}", os.urandom(50000) + b"PAID-%04d-END" % n + os.urandom(50000)) != "OK":
            lab.not_set_up("a SET failed")
    time.sleep(5)
    cluster.fault("term", node["name"])

    def on_disk():
        files = filter(os.path.isfile, glob.glob(node["data"] + "/**", recursive=True))
        return len({mark for path in files for mark in re.findall(rb"PAID-\d{4}-END", open(path, "rb").read())})

    # Each sector in turn, from the last, each time in a fresh copy of the folder.
    kept, manifest = (
        shutil.copytree(node["data"], cluster.dir + "/kept"),
        max(glob.glob(node["data"] + "/store/MANIFEST-*")),
    )
    size, before = os.path.getsize(manifest), on_disk()
    for at in reversed(range(0, size, 512)):
        shutil.rmtree(node["data"])
        shutil.copytree(kept, node["data"])
        with open(node["data"] + "/FORMAT" if lab.CONTROL else manifest, "r+b") as file:
            file.seek(0 if lab.CONTROL else at)
            file.write(bytes(min(512, size - at)))
        try:
            start = subprocess.run(
                [lab.BIN + "/onetrip", "serve", "--config", node["config"]], capture_output=True, text=True, timeout=8
            )
        except subprocess.TimeoutExpired:
            continue  # The log still had those writes, so the node started.
        if on_disk() < before:
            print(start.stderr.strip().splitlines()[-1])
            lab.verdict(
                True, f"the folder held {before} acknowledged values before the refused start, and {on_disk()} after it"
            )
    lab.verdict(False, "no refused start deleted a value")
