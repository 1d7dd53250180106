"""A read-only user's PUBSUB CHANNELS stops a node's network threads for over 10 s, and other users' writes fail."""

import time

from _load import SMALL, Bystander, add_user
from lab import CONTROL, Err, Lab, enc, verdict

PATTERN = "b*" if CONTROL else "*" + "a" * 510 + "b"

with Lab("channels", password="the-admins-password", **SMALL) as lab:
    lab.ask(0, "SET", "warm", 1)
    time.sleep(3)
    reader, leader = add_user(lab, "reader", "read-only"), lab.status()["shards"][0]["leader"]
    subscribers, channels = [lab.conn(leader, reader) for _ in range(24)], 0
    for number, conn in enumerate(subscribers):
        conn.send(enc("SUBSCRIBE", *[f"{'a' * 4000}{number}-{each}" for each in range(250)]))
        for _ in range(250):
            if isinstance(conn.read(), Err):
                break
            channels += 1
    with Bystander(lab, 0, "a:{}") as first, Bystander(lab, 1, "b:{}") as second, Bystander(lab, 2, "c:{}") as third:
        time.sleep(1)
        # Connections that are made one after the other get one network thread each.
        askers, began = [lab.conn(leader, reader, timeout=100) for _ in range(SMALL["io_threads"])], time.time()
        for conn in askers:
            conn.send(enc("PUBSUB", "CHANNELS", PATTERN))
        print(
            f"PUBSUB CHANNELS over {channels} channels: {[conn.read() for conn in askers]} after "
            f"{time.time() - began:.1f} s"
        )
        time.sleep(3)
    others = [first, second, third]
    print(*others, sep="\n")
    errors, slowest = sum(len(it.errors) for it in others), max(it.slowest for it in others)
    verdict(
        errors > 0 or slowest > 5, f"another user's small writes got {errors} errors, and took up to {slowest:.1f} s"
    )
