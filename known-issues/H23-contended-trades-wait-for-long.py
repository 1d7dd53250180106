"""With 1,500 clients that trade among 30 keys, some trades wait for over half a minute."""
import random, resource, sys, threading, time
from lab import Err, Lab

TRADE = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])"
LOAD_S, LONG_S = 35, 30

def trade(conn, client, end, waits):
    number = 0
    while time.time() < end:
        number, began, keys = number + 1, time.time(), random.sample(range(30), 2)
        send = lambda: conn("ONCE", f"{client}.{number}", "EVAL", TRADE, 2, *keys)
        while isinstance(send(), Err) and time.time() < end:
            time.sleep(.1)
        waits.append(time.time() - began)

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Lab("contended", "five-regions", memory_mb=1024, shards=8, workers=2, io_threads=2) as lab:
    conns, waits, end = [lab.conn(client % 5) for client in range(1500)], [], time.time() + LOAD_S
    threads = [threading.Thread(target=trade, args=(conn, client, end, waits))
               for client, conn in enumerate(conns)]
    for thread in threads: thread.start()
    for thread in threads: thread.join()
long = sum(wait > LONG_S for wait in waits)
print(f"of {len(waits)} trades, {long} waited for over {LONG_S} s")
sys.exit(int(long > 0))
