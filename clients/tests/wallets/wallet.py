"""Players on plain redis-py, with all its defaults. ../proxied.py says what they do."""

import itertools
import os
import sys
import threading
import traceback

import redis

store = redis.Redis(port=int(sys.argv[1]))
earn = store.register_script("return redis.call('INCR', KEYS[1]) -- py")


def pay(wallet, gold):
    match gold % 4:
        case 0:
            return store.incr(wallet)
        case 1:
            return earn([wallet])
        case 2:
            return int(store.pipeline(transaction=False).incr(wallet).get(wallet).execute()[1])
        case _:
            return store.pipeline().incr(wallet).incr("py-guild").execute()[0]


def play(player):
    for life in itertools.count():
        wallet = f"{{py-{player}}}{life}"
        try:
            for gold in itertools.count():
                os.write(1, f"{wallet} {pay(wallet, gold)}\n".encode())
        except Exception as error:
            # It gives up after 5 s, and sends the write again, which the proxy does not let it.
            if "UNKNOWN a connection has hung up" not in str(error):
                traceback.print_exc()
                os._exit(1)
            os.write(1, f"{wallet} unknown\n".encode())


for number in range(8):
    threading.Thread(target=play, args=(number,)).start()
