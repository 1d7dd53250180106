"""A read-only user's pipelined reads of 1 MB take a node of 256 MB past its budget."""
import contextlib, sys, threading, time
from lab import Lab, enc

READS = b"".join(enc("GET", f"big{number % 16}") for number in range(5000))

def drain(conn):
    with contextlib.suppress(OSError):
        while conn.sock.recv(1 << 20): pass

def read(lab, end):
    while time.time() < end:
        conn = lab.conn(0, ("ro", "ropw"))
        threading.Thread(target=drain, args=(conn,), daemon=True).start()
        with contextlib.suppress(OSError):
            while time.time() < end: conn.send(READS)
        time.sleep(.1)

settings = dict(memory_mb=256, shards=16, workers=2, io_threads=2)
with Lab("long-reads", "single-node", users=True, **settings) as lab:
    for number in range(16):
        assert lab.conn()("SET", f"big{number}", "x" * 1_000_000) == "OK"
    for _ in range(16):
        threading.Thread(target=read, args=(lab, time.time() + 10), daemon=True).start()
    time.sleep(11)
    peak_mb = lab.mem_mb(0)
print(f"the node took {peak_mb} MB of its 256")
sys.exit(int(peak_mb > 256))
