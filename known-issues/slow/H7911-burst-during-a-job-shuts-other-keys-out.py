"""After one burst of writes, a job on a busy key shuts the other keys of its shard out until it ends."""

import binascii
import collections
import itertools
import threading
import time

import lab

SHARDS, MEMBERS, WRITERS, SCORES_PER_S = 8, 600_000, 52, 300


def slot(tag):
    return binascii.crc_hqx(tag.encode(), 0) % 16384


def is_elsewhere(key):
    return slot(key) % SHARDS != slot("board") % SHARDS and slot(key) * SHARDS >> 14 != slot("board") * SHARDS >> 14


def load(conn, per_s, command, replies):
    """Sends at a steady rate without waiting, and notes when each command was sent, how long it took, and its reply."""
    sent, began, count = collections.deque(), time.time(), 0

    def read():
        while not str(reply := conn.read()).startswith("LOST"):
            replies.append((at := sent.popleft(), time.time() - at, reply))

    threading.Thread(target=read, daemon=True).start()
    while running:
        while count < (time.time() - began) * per_s:
            count += 1
            sent.append(time.time())
            conn.send(lab.enc(*command(count)))
        time.sleep(0.02)


with lab.Lab("latch", shards=SHARDS, workers=1) as c:
    c.ask(0, "SET", "ready", 1)
    for first in range(0, MEMBERS, 5000):
        reply = c.ask(
            0, "ZADD", "{board}:week", *[word for n in range(first, first + 5000) for word in (n, f"player{n}")]
        )
        if isinstance(reply, lab.Err):
            lab.not_set_up(reply)
    players = (f"player{n}" for n in itertools.count() if slot(f"player{n}") == slot("board"))
    keys = (f"save{n}" for n in itertools.count() if is_elsewhere(f"save{n}"))
    burst = [
        (c.conn("eu-1"), b"".join(lab.enc("SET", next(keys), "x" * 6000) for _ in range(8)))
        for _ in range(0 if lab.CONTROL else 400)
    ]
    running, others = True, []
    work = [(SCORES_PER_S / WRITERS, lambda count: ("ZINCRBY", "{board}:week", 1, f"player{count}"), [])] * WRITERS
    for _ in range(3):
        writer, reader = next(players), next(players)
        work.append((10, lambda count, tag=writer: ("ONCE", count, "SET", f"{{{tag}}}:save", count), others))
        work.append((10, lambda count, tag=reader: ("GET", f"{{{tag}}}:save"), others))
    for each in work:
        threading.Thread(target=load, args=(c.conn("eu-1"), *each), daemon=True).start()
    time.sleep(4)

    job, began = c.conn(0), time.time()
    job.send(lab.enc("RENAME", "{board}:week", "{board}:last"))
    ends = []
    renamer = threading.Thread(target=lambda: ends.extend([job.read(), time.time()]))
    renamer.start()
    time.sleep(0.7)
    for conn, data in burst:
        conn.send(data)
    for conn, _ in burst:
        [conn.read() for _ in range(8)]
    calm = time.time()
    renamer.join()
    print(
        f"the burst was answered after {calm - began:.1f} s, and RENAME with {ends[0]!r} after {ends[1] - began:.1f} s"
    )
    running = False
    time.sleep(4)

meanwhile = [(took, reply) for at, took, reply in others if calm < at < ends[1] - 1.2]
if len(meanwhile) < 30:
    lab.not_set_up("the job did not outlast the burst")
refused = collections.Counter(reply for _, reply in meanwhile if isinstance(reply, lab.Err))
failed = sum(took > 1 or isinstance(reply, lab.Err) for took, reply in meanwhile)
lab.verdict(
    failed > len(meanwhile) / 2,
    f"after the burst, {failed} of {len(meanwhile)} requests for other players were refused or took "
    f"over a second. The longest took {max(took for took, _ in meanwhile):.1f} s. {dict(refused) or ''}",
)
