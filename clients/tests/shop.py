"""A player's commands through the Python package. check.py says what a shop does."""

import asyncio
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import limits
import onetrip
import onetrip.asyncio

URL, MODE = sys.argv[1:]
PLAYERS = 6
closing = threading.Event()


def expect(found, expected):
    assert found == expected, f"expected {expected!r}, found {found!r}"


def play(store, player):
    gold, log, guild = f"{{py{player}}}gold", f"{{py{player}}}log", f"py{player}guild"
    earn = store.register_script("return redis.call('INCR', KEYS[1]) -- py")
    # Another library, which makes its own client from the pool.
    counters = limits.storage.RedisStorage("redis://", connection_pool=store.connection_pool)

    def deposit(block):
        before = int(block.get("pybank") or 0)
        block.multi()
        block.set("pybank", before + 1)

    rounds = 0
    while not closing.is_set():
        expect(store.incr(gold), 3 * rounds + 1)
        pipeline = store.pipeline(transaction=False).set(log, "a").incr(guild).get(log)
        expect(pipeline.append(log, "b").get(log).execute(), [True, 2 * rounds + 1, "a", 2, "ab"])
        expect(store.pipeline().incr(gold).incr(guild).execute(), [3 * rounds + 2, 2 * rounds + 2])
        expect(earn([gold]), 3 * rounds + 3)
        expect(counters.incr(gold, 3600), rounds + 1)
        if player < 2:
            store.transaction(deposit, "pybank")
        rounds += 1
        print("round", flush=True)
    return rounds


async def play_async():
    store, rounds = onetrip.asyncio.from_url(URL), 0
    while not closing.is_set():
        expect(await store.incr("pyasync"), 3 * rounds + 1)
        replies = await store.pipeline().incr("pyasync").incr("pyasync").execute()
        expect(replies, [3 * rounds + 2, 3 * rounds + 3])
        rounds += 1
    await store.aclose()


if MODE == "give-up":
    try:
        onetrip.from_url(URL, repeat_for_s=4).incr("lost")
    except onetrip.UnknownOutcome as error:
        print(error)
elif MODE == "wait":
    store = onetrip.from_url(URL, repeat_for_s=8, decode_responses=True)
    news = store.pubsub()
    news.subscribe("pynews")
    messages = news.listen()
    print(next(messages)["type"] + "d", flush=True)
    threading.Thread(target=lambda: store.publish("pynews", store.blpop(["jobs"])[1])).start()
    print(next(messages)["data"])
elif MODE == "long":
    pipeline = onetrip.from_url(URL, repeat_for_s=8).pipeline(transaction=False)
    for _ in range(200):
        pipeline.incr("pylong").ping()
    print(pipeline.execute()[-2])
else:
    store = onetrip.from_url(URL, decode_responses=True)
    with ThreadPoolExecutor(PLAYERS + 1) as pool:
        players = [pool.submit(play, store, player) for player in range(PLAYERS)]
        other = pool.submit(asyncio.run, play_async())
        for future in [*players, other]:
            future.add_done_callback(lambda _: closing.set())
        threading.Thread(target=lambda: (os.read(0, 1), closing.set()), daemon=True).start()
        rounds = [player.result() for player in players]
        other.result()
    expect(store.get("pybank"), str(sum(rounds[:2])))
