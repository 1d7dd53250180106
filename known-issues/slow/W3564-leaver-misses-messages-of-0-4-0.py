"""A subscriber that leaves misses messages for which a node of 0.4.0 has counted it."""

import threading
import time

import lab
from _releases import BEGIN_ON_OLD, upgrade


def count_until_confirmed(conn, got):
    while (reply := conn.read())[0] == b"message":
        got.append(reply[2])


def missed_in_a_round(cluster, channel):
    """The first of the two nodes in Europe passes the messages on to the second."""
    stayer, leaver, publisher = cluster.conn("eu-1"), cluster.conn("eu-2"), cluster.conn("us-east-1")
    stayer("SUBSCRIBE", channel)
    leaver("SUBSCRIBE", channel)
    got, counted = [], 0
    reader = threading.Thread(target=count_until_confirmed, args=(leaver, got))
    reader.start()
    cluster.fault("pause", "eu-1")
    counted += cluster.conn("us-east-1").pipeline([("PUBLISH", channel, "x" * 100)] * 2000).count(2)
    leaver.send(lab.enc("UNSUBSCRIBE", channel))
    time.sleep(0.2)
    cluster.fault("resume", "eu-1")
    reader.join()
    for conn in (stayer, leaver, publisher):
        conn.close()
    return counted - len(got), counted


with lab.Lab("old-leaver", per_region=2, flags=BEGIN_ON_OLD) as cluster:
    upgrade(cluster, *(name for name in cluster.names if lab.CONTROL or name != "us-east-1"))
    time.sleep(3)
    rounds = [missed_in_a_round(cluster, f"news{number}") for number in range(5)]

missed, counted = map(sum, zip(*rounds, strict=True))
lab.verdict(missed > 0, f"the subscriber missed {missed} of the {counted} messages that had counted it")
