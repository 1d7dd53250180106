"""Checks a Redis before a move, or compares it with Onetrip after one.

    python3 compare.py REDIS_URL                         lists what would not fit into Onetrip
    python3 compare.py REDIS_URL ONETRIP_URL             lists the keys that differ; stop
                                                         all writes first
    python3 compare.py REDIS_URL ONETRIP_URL --repair    also copies those keys again

With --back, Onetrip is taken to be right, and it is the Redis that --repair changes.

It exits with 1 if it listed anything. It needs redis-py.
"""

import sys
from itertools import compress, islice

import redis

KEYS_AT_ONCE = 1000
# Both servers answer a scan of up to this many items with all of them.
SMALL = 128
# RedisShake copies the time that is left, so its own delay is added.
EXPIRY_SLACK_MS = 60_000

SIZE = {b"string": "STRLEN", b"hash": "HLEN", b"set": "SCARD", b"zset": "ZCARD", b"list": "LLEN"}
# From docs/redis-differences.md.
LIMIT = {b"string": 1 << 20, b"hash": 100_000}
LIMIT |= dict.fromkeys([b"set", b"zset", b"list"], 2**32 - 1)
# So many elements of a list fit in one reply, however long they are.
FEWEST_ELEMENTS = 7
NAME_LIMIT = 4 << 10
HASH_NAMES_LIMIT = 6 << 20


def batches(store):
    keys = store.scan_iter(count=KEYS_AT_ONCE)
    while batch := list(islice(keys, KEYS_AT_ONCE)):
        yield batch


def ask(store, commands):
    pipeline = store.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
    return pipeline.execute()


def describe(store, keys):
    """Each key's type, size and time of expiry."""
    kinds = ask(store, [("TYPE", key) for key in keys])
    sizes = ask(store, [(SIZE.get(kind, "EXISTS"), key) for key, kind in zip(keys, kinds)])
    return list(zip(kinds, sizes, ask(store, [("PEXPIRETIME", key) for key in keys])))


def rest_of_list(store: redis.Redis, key: bytes, size: int, elements: list[bytes]) -> list[bytes]:
    """Reads on after `elements`, in smaller pages if the elements are long."""
    count = KEYS_AT_ONCE
    while len(elements) < size:
        try:
            page = store.execute_command("LRANGE", key, len(elements), len(elements) + count - 1)
        except redis.ResponseError:
            if count <= FEWEST_ELEMENTS:
                raise
            count //= 2
            continue
        if not page:
            break
        elements += page
    return elements


def contents(store, keys, descriptions):
    """Each key's value, in a form in which only a list has an order. Large ones come in pages."""
    scans = {b"hash": store.hscan_iter, b"set": store.sscan_iter, b"zset": store.zscan_iter}
    pipeline = store.pipeline(transaction=False)
    first_pages = {b"hash": pipeline.hscan, b"set": pipeline.sscan, b"zset": pipeline.zscan}
    for key, (kind, _, _) in zip(keys, descriptions):
        if kind == b"list":
            pipeline.lrange(key, 0, SMALL - 1)
        else:
            first_pages[kind](key, count=SMALL) if kind in scans else pipeline.mget(key)
    replies = pipeline.execute(raise_on_error=False)
    for key, (kind, size, _), reply in zip(keys, descriptions, replies):
        if kind == b"list":
            yield rest_of_list(store, key, size, reply if isinstance(reply, list) else [])
        elif isinstance(reply, Exception):
            raise reply
        elif kind not in scans:
            yield reply[0]
        elif reply[0] != 0:
            yield set(scans[kind](key, count=KEYS_AT_ONCE))
        else:
            yield set(reply[1].items() if kind == b"hash" else reply[1])


def misfits(source):
    yield from (f"{name} is in use" for name in source.info("keyspace") if name != "db0")
    for keys in batches(source):
        descriptions = describe(source, keys)
        values = contents(source, keys, descriptions)
        for key, (kind, size, _), value in zip(keys, descriptions, values):
            members = value if isinstance(value, set) else []
            items = [item if isinstance(item, tuple) else (item,) for item in members]
            if kind not in LIMIT and kind != b"none":
                yield f"{key!r} is a {kind.decode()}"
            elif (
                size > LIMIT.get(kind, 1)
                or len(key) > NAME_LIMIT
                or any(len(item[0]) > NAME_LIMIT for item in items)
            ):
                yield f"{key!r} is too large, or has too long a name in it"
            elif kind == b"hash" and any(len(item[1]) > LIMIT[b"string"] for item in items):
                yield f"{key!r} has too large a value in it"
            elif kind == b"list" and any(len(element) > LIMIT[b"string"] for element in value):
                yield f"{key!r} has too large an element in it"
            elif kind == b"hash" and sum(len(key + item[0]) for item in items) > HASH_NAMES_LIMIT:
                yield f"{key!r} has too many long names in it"


def copy_again(target, key, description, value):
    kind, _, expires_at_ms = description
    commands = [("DEL", key)]
    if kind == b"string":
        commands += [("SET", key, value)]
    elif kind == b"hash":
        commands += [("HSET", key, field, text) for field, text in value]
    elif kind == b"set":
        commands += [("SADD", key, member) for member in value]
    elif kind == b"zset":
        commands += [("ZADD", key, score, member) for member, score in value]
    elif kind == b"list":
        commands += [("RPUSH", key, element) for element in value]
    if expires_at_ms > 0:
        commands += [("PEXPIREAT", key, expires_at_ms)]
    for first in range(0, len(commands), KEYS_AT_ONCE):
        ask(target, commands[first : first + KEYS_AT_ONCE])


def differences(source, target, names, repairs, slack_ms):
    for keys in batches(source):
        theirs, ours = describe(source, keys), describe(target, keys)
        values = zip(contents(source, keys, theirs), contents(target, keys, ours))
        differing = []
        for key, there, here, (their_value, our_value) in zip(keys, theirs, ours, values):
            is_close = abs(there[2] - here[2]) <= slack_ms
            expires_alike = (there[2] < 0) == (here[2] < 0) and is_close
            if there[:2] != here[:2] or their_value != our_value or not expires_alike:
                differing.append((key, there, here, their_value))
        # Keys go on expiring when writes have stopped. One that is still there was read whole.
        found = ask(source, [("EXISTS", key) for key, *_ in differing])
        for key, there, here, their_value in compress(differing, found):
            yield (
                f"{key!r} differs: type, size and expiry are {there} in {names[0]}, "
                f"and {here} in {names[1]}"
            )
            if repairs:
                copy_again(target, key, there, their_value)
    for keys in batches(target):
        found = ask(source, [("EXISTS", key) for key in keys])
        extra = [key for key, exists in zip(keys, found) if not exists]
        for key, left_ms in zip(extra, ask(target, [("PTTL", key) for key in extra])):
            if left_ms == -1 or left_ms >= EXPIRY_SLACK_MS:
                yield f"{key!r} is only in {names[1]}"
            if repairs:
                target.delete(key)


def main(arguments):
    urls = [url for url in arguments if url not in ("--repair", "--back")]
    stores = [redis.from_url(url, socket_timeout=15, protocol=2) for url in urls]
    if len(stores) == 1:
        found = misfits(*stores)
    elif len(stores) == 2:
        order = -1 if "--back" in arguments else 1
        names = ["Redis", "Onetrip"][::order]
        # On the way back, a time that differs a little may be one that the game has changed.
        slack_ms = 0 if "--back" in arguments else EXPIRY_SLACK_MS
        found = differences(*stores[::order], names, "--repair" in arguments, slack_ms)
    else:
        return __doc__
    findings = 0
    for finding in found:
        findings += 1
        print(finding)
    print(f"{stores[0].dbsize()} keys in Redis, {findings} findings")
    return findings > 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
