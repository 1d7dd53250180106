"""While a job renames a leaderboard that is being written, reads and writes of other players' keys in its shard get
TRYAGAIN."""

import binascii
import collections
import threading
import time

import lab

SHARDS, MEMBERS, SCORES_PER_S = 256, 300_000, 3000  # `onetrip init` writes at least 256 shards.


def shard(tag):
    return binascii.crc_hqx(tag.encode(), 0) % 16384


def load(conn, per_s, command, replies):
    """Sends at a steady rate without waiting, and notes each reply with the time of its send."""
    sent, began, count = collections.deque(), time.time(), 0

    def read():
        while (reply := conn.read()) is None or not str(reply).startswith("LOST"):
            replies.append((sent.popleft(), reply))

    threading.Thread(target=read, daemon=True).start()
    while running:
        while count < (time.time() - began) * per_s:
            count += 1
            sent.append(time.time())
            conn.send(lab.enc(*command(count)))
        time.sleep(0.01)


with lab.Lab("busy-job", shards=SHARDS, memory_mb=2048, workers=2, io_threads=1) as cluster:
    cluster.ask(0, "SET", "ready", 1)
    for first in range(0, MEMBERS, 5000):
        reply = cluster.ask(
            0, "ZADD", "{board}:week", *[word for n in range(first, first + 5000) for word in (n, f"player{n}")]
        )
        if isinstance(reply, lab.Err):
            lab.not_set_up(reply)
    # Players with tags of their own, in the board's hash slot and so in its shard.
    players = (f"player{n}" for n in range(10**7) if shard(f"player{n}") == shard("board"))
    running, scores, others, work = True, [], [], []
    for n in range(12):
        work.append((n % 3, SCORES_PER_S / 12, lambda count: ("ZINCRBY", "{board}:week", 1, f"player{count}"), scores))
    for region in range(3):
        saver, reader = next(players), next(players)
        work.append((region, 20, lambda count, tag=saver: ("SET", f"{{{tag}}}:save", count), others))
        work.append((region, 20, lambda count, tag=reader: ("GET", f"{{{tag}}}:save"), others))
    for region, *rest in work:
        threading.Thread(target=load, args=(cluster.conn(region), *rest), daemon=True).start()

    time.sleep(5)
    began = time.time()
    if lab.CONTROL:
        time.sleep(4)
    else:
        print(
            "RENAME:",
            repr(cluster.conn(0)("RENAME", "{board}:week", "{board}:last")),
            f"after {time.time() - began:.1f} s",
        )
    ended = time.time()
    time.sleep(1)
    running = False
    time.sleep(3)

    def errors(replies, since, until):
        return collections.Counter(reply for at, reply in replies if since < at < until and isinstance(reply, lab.Err))

    if before := errors(scores + others, began - 3, began):
        lab.not_set_up(f"the machine cannot carry the load even without a job: {before}")
    failed, asked = errors(others, began, ended), sum(began < at < ended for at, _ in others)
    lab.verdict(
        failed.total() > asked / 50,
        f"{failed.total()} of {asked} requests for other players' keys were refused meanwhile: {dict(failed)}",
    )
