"""Until an upgrade is finalized, FLUSHDB can keep half of a write across shards. The control finalizes."""

import concurrent.futures
import threading
import time

import lab
from _cluster import Cluster
from _releases import BEGIN_ON_OLD, upgrade

WRITERS, FLUSHES = 40, 30


def write(name: str, conn: lab.Conn, over: threading.Event) -> list[list[str]]:
    pairs: list[list[str]] = []
    while not over.is_set():
        pair = [f"{side}-{name}-{len(pairs)}" for side in ("paid", "got")]
        if conn("MSET", pair[0], 1, pair[1], 1) == "OK":
            pairs.append(pair)
    return pairs


def halves_after_a_flush(cluster: Cluster, flush: int) -> int:
    over = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(WRITERS) as pool:
        writers = [pool.submit(write, f"{flush}-{each}", cluster.conn(each % 3), over) for each in range(WRITERS)]
        time.sleep(1)
        cluster.conn()("FLUSHDB")
        over.set()
    found = cluster.conn().pipeline([("MGET", *pair) for writer in writers for pair in writer.result()])
    return sum(values in ([b"1", None], [None, b"1"]) for values in found)


with Cluster("unfinalized", flags=BEGIN_ON_OLD, shards=8) as cluster:
    upgrade(cluster, *cluster.names)
    if lab.CONTROL:
        cluster.operate("upgrade", "--finalize")
        time.sleep(6)
    halves = next(filter(None, (halves_after_a_flush(cluster, flush) for flush in range(FLUSHES))), 0)
lab.verdict(halves, f"acknowledged MSETs of which a flush left just one key: {halves}")
