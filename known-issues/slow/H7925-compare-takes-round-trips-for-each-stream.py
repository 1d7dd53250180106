"""compare.py takes several round trips for each stream, however small. It needs the libraries that ./test installs."""

import os
import socket
import subprocess
import sys
import time

from lab import Lab, not_set_up, verdict

STREAMS = 100

with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    port = str(free.getsockname()[1])
redis = subprocess.Popen(["redis-server", "--port", port, "--bind", "127.0.0.1", "--save", ""])
try:
    with Lab("slow-streams") as cluster:
        if cluster.tool("status", "--wait", 90).returncode:
            not_set_up("the cluster did not become whole")
        entries = [("XADD", f"{{p{player}}}:ledger", "1-0", "gold", 5) for player in range(STREAMS)]
        cluster.conn().pipeline(entries)
        for words in entries:
            subprocess.run(["redis-cli", "-p", port, *map(str, words)], check=True, capture_output=True)
        stores = [f"redis://127.0.0.1:{port}", "redis://" + cluster.node(0)["resp"]]
        began = time.time()
        comparison = subprocess.run(
            [sys.executable, "-B", "examples/moving/compare.py", *stores],
            env={**os.environ, "PYTHONPATH": "target/libraries/python"},
            check=False,
        )
        took_s = time.time() - began
finally:
    redis.kill()
if comparison.returncode:
    not_set_up("the stores differ")
verdict(took_s > 12, f"comparing {STREAMS} equal streams of one entry each took {took_s:.1f} s")
