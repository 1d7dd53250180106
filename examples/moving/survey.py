"""Finds what a Redis has, beside its keys, that Onetrip cannot take over. compare.py uses it."""

from collections.abc import Iterator

from stores import Store, checked, is_unknown_command

# It runs as a script of at most 256 KiB, with some code of Onetrip's around it.
LIBRARY_LIMIT = 255 << 10
LIBRARIES_LIMIT = 512 << 10
# The commands that change data in Redis, and that Onetrip has too.
WRITES = """
    append bitfield bitop blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax bzpopmin copy decr decrby del expire
    expireat flushall flushdb function|delete function|flush function|load getdel getex getset hdel hincrby
    hincrbyfloat hmset hset hsetnx incr incrby incrbyfloat linsert lmove lmpop lpop lpush lpushx lrem lset ltrim mset
    msetnx persist pexpire pexpireat psetex rename renamenx rpop rpoplpush rpush rpushx sadd sdiffstore set setbit
    setex setnx setrange sinterstore smove sort spop srem sunionstore unlink zadd zdiffstore zincrby zinterstore zmpop
    zpopmax zpopmin zrangestore zrem zremrangebylex zremrangebyrank zremrangebyscore zunionstore xack xadd xautoclaim
    xclaim xdel xgroup|create xgroup|createconsumer xgroup|delconsumer xgroup|destroy xgroup|setid xreadgroup xsetid
    xtrim
"""


def info(store: Store, section: str) -> dict[str, dict[str, str]]:
    """Reads lines such as `db0:keys=1,expires=0`."""
    lines = [line.partition(":") for line in store.ask_one("INFO", section).decode().splitlines()]
    return {name: dict(pair.partition("=")[::2] for pair in pairs.split(",")) for name, _, pairs in lines if pairs}


def misfits(store: Store, left_out_databases: list[int]) -> Iterator[str]:
    expected = {f"db{number}" for number in [store.database, *left_out_databases]}
    for name in info(store, "keyspace"):
        if name.startswith("db") and name not in expected:
            yield f"{name} is in use, and Onetrip has one database; to go on without it, give --leave-out-db {name[2:]}"
    yield from library_misfits(store)
    [indexes] = store.replies([("FT._LIST",)])
    for name in [] if is_unknown_command(indexes) else checked(indexes):
        yield f"the search index {name!r} cannot be moved"


def library_misfits(store: Store) -> Iterator[str]:
    libraries = store.listed_libraries()
    for library in libraries:
        name = library[b"library_name"]
        functions = {dict(zip(it[::2], it[1::2], strict=True))[b"name"].lower() for it in library[b"functions"]}
        if library[b"engine"].lower() != b"lua":
            yield f"the library {name!r} is not written in Lua"
        if len(library[b"library_code"]) > LIBRARY_LIMIT:
            yield f"the library {name!r} is too large"
        if len(functions) < len(library[b"functions"]):
            yield f"the library {name!r} has functions whose names differ only in case"
    if sum(len(library[b"library_code"]) for library in libraries) > LIBRARIES_LIMIT:
        yield "the libraries of functions are too large together"


def missing_writes(store: Store) -> Iterator[str]:
    """A geospatial index looks like any sorted set, so only the commands that have run give it away."""
    counts = {name.removeprefix("cmdstat_"): it["calls"] for name, it in info(store, "commandstats").items()}
    others = sorted(name for name in counts.keys() - set(WRITES.split()) if counts[name] != "0")
    for name, [about] in zip(others, store.ask([("COMMAND", "INFO", name) for name in others]), strict=True):
        if about and b"write" in about[2]:
            command = name.replace("|", " ").upper()
            yield f"Onetrip lacks {command}, which has run {counts[name]} times; one more can end the copy"
