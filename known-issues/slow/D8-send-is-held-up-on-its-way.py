"""A first send under ONCE runs again if it reaches its node after its token has gone. The test plays the proxy that
holds it up."""

import time

import lab
from _cluster import Cluster

PURCHASE = lab.enc("ONCE", "order", "DECRBY", "gold", 30)

with Cluster("held-send", "single-node", once_ttl_s=2) as cluster:
    cluster.must(0, "SET", "gold", 100)
    first, repeat = cluster.conn(), cluster.conn()
    repeat.send(PURCHASE)
    if repeat.read() != 70:
        lab.not_set_up("the repeat failed")
    give_up_at = time.monotonic() + 60
    while not lab.CONTROL and cluster.must(0, "ONCEUSED", "order", "gold") and time.monotonic() < give_up_at:
        time.sleep(0.5)
    first.send(PURCHASE)
    first.read()
    gold = cluster.must(0, "GET", "gold")
lab.verdict(gold != b"70", f"one purchase for 30 of 100 gold left {gold!r}")
