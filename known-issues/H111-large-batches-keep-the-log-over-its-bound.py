"""After a burst of large writes, the log's files stay well above `log_mb`.

The bound counts files, and a file that ends with a large batch is longer than its share.
"""
import glob, os, sys, time
from lab import Lab, enc

LOG_MB = 64

with Lab("large-batches", "single-node", memory_mb=4096, log_mb=LOG_MB, shards=3) as lab:
    writers = [lab.conn() for _ in range(240)]
    for _ in range(2):
        lab.fault("hang-disk", lab.names[0])
        for number, writer in enumerate(writers):
            writer.send(enc("SET", number, os.urandom(300_000)))
        lab.fault("heal")
        for writer in writers: writer.read()
    time.sleep(30)
    files = glob.glob(lab.nodes[0]["data"] + "/log/*.raftlog")
    size_mb = sum(map(os.path.getsize, files)) >> 20
print(f"30 s after the last write, the log's files take {size_mb} MB of {LOG_MB}")
sys.exit(int(size_mb > LOG_MB * 9 // 8))
