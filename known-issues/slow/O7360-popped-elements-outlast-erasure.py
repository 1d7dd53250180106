"""Elements that pops took while their node was silent stay on every disk for 30 days."""

import threading
import time

import lab
from _traces import holders, secret

with lab.Lab("popped-erasure", shards=2, memory_mb=256, erase_within_s=30, once_ttl_s=25) as cluster:
    assert cluster.ask(0, "SET", "ready", 1) == "OK"
    letters, is_over = {}, threading.Event()

    def pop(queue):
        conn = cluster.conn(2)
        while not is_over.is_set():
            conn("BLPOP", queue, 1)

    def push(queue):
        conn = cluster.conn(0)
        while not is_over.wait(0.1):
            letter = secret()
            letters[letter] = letter
            conn("RPUSH", queue, letter)

    # The waiters' node leads no shard.
    far = cluster.names[2]
    assert cluster.tool("node", "cordon", far).returncode == 0
    threads = [
        threading.Thread(target=work, args=(f"{{player{n}}}:inbox",), daemon=True)
        for n in range(20)
        for work in (pop, pop, push)
    ]
    for thread in threads:
        thread.start()
    time.sleep(3)
    if not lab.CONTROL:
        cluster.fault("pause", far)
        time.sleep(3)
        cluster.fault("resume", far)
    time.sleep(2)
    is_over.set()
    for thread in threads:
        thread.join(20)
    assert cluster.ask(0, "FLUSHDB") == "OK"
    began = time.time()
    if not holders(cluster, letters):
        lab.not_set_up("the elements are in no file to begin with")
    # A shard keeps each node's last reply.
    for node in range(3):
        assert set(cluster.conn(node).pipeline([("SET", f"{{other{n}}}", 1) for n in range(50)])) == {"OK"}

    # A token's reply is needed for once_ttl_s and two minutes more, and then erase_within_s begins: 175 s in all.
    while (found := holders(cluster, letters) or holders(cluster, letters)) and time.time() - began < 230:
        time.sleep(10)
    assert cluster.tool("backup", "--to", cluster.dir + "/backup").returncode == 0
    backup = open(cluster.dir + "/backup", "rb").read()
    print(f"a new backup has {sum(letter in backup for letter in letters)} of the elements")
    lab.verdict(
        found,
        f"{time.time() - began:.0f} s after FLUSHDB, {len(found)} of {len(letters)} elements are in files",
    )
