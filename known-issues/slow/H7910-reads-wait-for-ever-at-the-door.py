"""A read is never answered while its shard is out of reach, if chains have used up the shard's credit."""

import threading
import time

import lab

WAIT = 30
with lab.Lab("door") as c:
    if c.ask("eu-1", "SET", "first", 1) != "OK":
        lab.not_set_up("no write succeeds")
    writers, readers = [c.conn("eu-1") for _ in range(300)], [c.conn("eu-1", timeout=WAIT) for _ in range(10)]
    for conn in writers if lab.CONTROL else []:
        conn("CLIENT", "ORDER", "TAG")
    time.sleep(2)
    c.fault("cut", "eu")
    for number, conn in enumerate(writers):
        conn.send(b"".join(lab.enc("SET", f"save:{number}:{part}", "x" * 4000) for part in range(8)))
    seen = []

    def read(number):
        time.sleep(1.5 + number / 10)
        began = time.time()
        reply = readers[number]("GET", f"{{player{number}}}:gold")
        seen.append((round(time.time() - began, 1), reply))

    threads = [threading.Thread(target=read, args=(number,)) for number in range(len(readers))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if "eu-1" not in c.alive():
        lab.not_set_up("the node has ended")

print(sorted(seen))
unanswered = sum(took > 15 for took, _ in seen)
lab.verdict(unanswered > 0, f"{unanswered} of {len(seen)} single GETs had no reply after 15 s")
