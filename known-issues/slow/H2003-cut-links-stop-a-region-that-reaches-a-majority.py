"""With three links down, a region that reaches three of the four others cannot write."""

import time
from concurrent.futures import ThreadPoolExecutor

import lab
from _cluster import Cluster

LINKS = ["us-east,sa", "us-west,eu", "eu,asia"]
with Cluster("links", "five-regions") as c:
    c.must(0, "SET", "gold", 1)
    for link in LINKS[:1] if lab.CONTROL else LINKS:
        c.fault("cut-link", link)
    time.sleep(10)
    served = dict(
        zip(c.names, ThreadPoolExecutor(5).map(lambda name: c.first_write([name], 25, key=name), c.names), strict=False)
    )
lab.verdict(None in served.values(), f"seconds to each region's first write, or None for over 25: {served}")
