"""Reads and writes whole keys, in pieces that both Redis and Onetrip take. compare.py uses it."""

import re
import secrets
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

import redis
from streams import Command, Stream, read_streams

Item = TypeVar("Item")

ITEMS_AT_ONCE = 1000
READ_BYTES_AT_ONCE = 16 << 20
WRITTEN_BYTES_AT_ONCE = 2 << 20
# No store tells a collection's size in bytes. If this guess is too low, `replies` halves its pipeline.
ITEM_BYTES = 1 << 10
FIRST_PAGE_ITEMS = 128
# Each of them is as much work as several items.
STREAM_COMMANDS_AT_ONCE = 250
PATIENCE_S = 60

SIZE = {b"string": "STRLEN", b"hash": "HLEN", b"set": "SCARD", b"zset": "ZCARD", b"list": "LLEN"}
SIZE[b"stream"] = "XLEN"
SCAN = {b"hash": "HSCAN", b"set": "SSCAN", b"zset": "ZSCAN"}
ADD = {b"string": "SET", b"hash": "HSET", b"set": "SADD", b"zset": "ZADD", b"list": "RPUSH"}
# What tells when fields or members expire, in the stores that let them, with the word before their number.
ITEM_EXPIRY = {b"hash": ("HPEXPIRETIME", "FIELDS"), b"set": ("SPEXPIRETIME", "MEMBERS")}
# Redis calls it a string, which begins with this header.
HYPERLOGLOG = re.compile(rb"HYLL[\0\1].{11}", re.DOTALL)
# From docs/redis-differences.md.
VALUE_LIMIT = 1 << 20
SIZE_LIMIT = dict.fromkeys(SIZE, 2**32 - 1) | {b"string": VALUE_LIMIT, b"hash": 100_000}
NAME_LIMIT = 4 << 10
GROUP_NAME_LIMIT = 1 << 10
HASH_NAMES_LIMIT = 6 << 20


def groups(
    items: Iterable[Item], bytes_of: Callable[[Item], int], most_bytes: int, most_items: int = ITEMS_AT_ONCE
) -> Iterator[list[Item]]:
    group: list[Item] = []
    total_bytes = 0
    for item in items:
        if group and (len(group) == most_items or total_bytes + bytes_of(item) > most_bytes):
            yield group
            group, total_bytes = [], 0
        group.append(item)
        total_bytes += bytes_of(item)
    if group:
        yield group


def bytes_in(command: Command) -> int:
    return sum(len(word) for word in command if isinstance(word, bytes))


@dataclass
class Entry:
    key: bytes
    kind: bytes
    size: int
    expires_at_ms: int
    # The arguments that add each field, member or element. They are sorted, but for a list's.
    items: list[tuple[bytes, ...]]
    has_expiring_items: bool = False
    # Its items are then its facts.
    stream: Stream | None = None

    def exists(self) -> bool:
        return self.kind != b"none"

    def outline(self) -> tuple[bytes, int, int]:
        return self.kind, self.size, self.expires_at_ms

    def equals(self, other: "Entry", earlier_ms: int, later_ms: int) -> bool:
        is_close = -earlier_ms <= self.expires_at_ms - other.expires_at_ms <= later_ms
        return is_close and (self.kind, self.size, self.items) == (other.kind, other.size, other.items)

    def misfit(self) -> str | None:
        """Why Onetrip cannot hold it."""
        if not self.exists():
            return None
        if self.kind not in SIZE_LIMIT:
            return f"is a {self.kind.decode()}"
        if self.has_expiring_items:
            return f"has {'fields' if self.kind == b'hash' else 'members'} that expire"
        if self.kind == b"string" and self.items and HYPERLOGLOG.match(self.items[0][0]):
            return "is a HyperLogLog"
        names = [item[self.kind == b"zset"] for item in self.items if self.kind in SCAN]
        if self.size > SIZE_LIMIT[self.kind] or any(len(name) > NAME_LIMIT for name in [self.key, *names]):
            return "is too large, or has too long a name in it"
        if self.stream and self.stream.largest_entry_bytes() > VALUE_LIMIT:
            return "has too large an entry in it"
        if self.stream and any(len(name) > GROUP_NAME_LIMIT for name in self.stream.names()):
            return "has a group or a consumer with too long a name"
        if any(len(item[-1]) > VALUE_LIMIT for item in self.items):
            return f"has too large {'a value' if self.kind == b'hash' else 'an element'} in it"
        if self.kind == b"hash" and sum(len(self.key) + len(name) for name in names) > HASH_NAMES_LIMIT:
            return "has too many long names in it"
        return None

    def guessed_bytes(self) -> int:
        return self.size * (1 if self.kind == b"string" else ITEM_BYTES)

    def page(self, cursor: int, count: int) -> Command:
        if self.kind in SCAN:
            return SCAN[self.kind], self.key, cursor, "COUNT", count
        return ("LRANGE", self.key, cursor, cursor + count - 1) if self.kind == b"list" else ("MGET", self.key)

    def add_page(self, reply: Any) -> int:
        """Returns the cursor of the next page, or 0 at the end."""
        if self.kind not in SCAN:
            self.items += [(value,) for value in reply if value is not None]
            return len(self.items) if self.kind == b"list" and reply and len(self.items) < self.size else 0
        cursor, words = int(reply[0]), reply[1]
        if self.kind == b"set":
            self.items += [(member,) for member in words]
        elif self.kind == b"hash":
            self.items += zip(words[::2], words[1::2], strict=True)
        else:
            # The stores print a score in different ways, and adding 0 makes -0 the same as 0.
            self.items += zip((repr(float(score) + 0).encode() for score in words[1::2]), words[::2], strict=True)
        if cursor == 0:
            self.items = sorted(set(self.items))
        return cursor

    def blocks(self) -> list[list[Command]]:
        """The commands that make it anew, in blocks that are within Onetrip's limits."""
        # Onetrip writes the key's name with each item.
        parts = groups(self.items, lambda item: len(self.key) + sum(map(len, item)), WRITTEN_BYTES_AT_ONCE)
        blocks: list[list[Command]]
        if self.stream:
            commands = self.stream.commands()
            blocks = list(groups(commands, bytes_in, WRITTEN_BYTES_AT_ONCE, STREAM_COMMANDS_AT_ONCE))
        else:
            blocks = [[(ADD[self.kind], self.key, *(word for item in part for word in item))] for part in parts] or [[]]
        blocks[0].insert(0, ("DEL", self.key))
        if self.expires_at_ms > 0:
            blocks[-1].append(("PEXPIREAT", self.key, self.expires_at_ms))
        return blocks


def packed(command: Command) -> bytes:
    words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
    return b"*%d\r\n%b" % (len(words), b"".join([b"$%d\r\n%b\r\n" % (len(word), word) for word in words]))


def is_passing(reply: Any) -> bool:
    if isinstance(reply, redis.ResponseError):
        return isinstance(reply, redis.exceptions.TryAgainError) or str(reply).startswith("UNKNOWN ")
    is_lost = isinstance(reply, redis.ConnectionError | redis.TimeoutError)
    return is_lost and not isinstance(reply, redis.AuthenticationError)


def is_unknown_command(reply: Any) -> bool:
    return isinstance(reply, redis.ResponseError) and str(reply).startswith("unknown command")


def checked(reply: Any) -> Any:
    if isinstance(reply, Exception):
        raise reply
    return reply


class Store:
    def __init__(self, url: str, name: str) -> None:
        self.name = name
        self.client: Any = redis.Redis.from_url(url, socket_timeout=15, protocol=2)
        self.client.response_callbacks.clear()
        self.connection: Any = self.client.connection_pool.make_connection()
        self.has_set_order = False
        # This is not repeated, so that a wrong address fails at once.
        self.is_onetrip = b"once_ttl_s" in self.client.execute_command("INFO", "onetrip")  # type: ignore[no-untyped-call]
        if self.is_onetrip and name == "Redis":
            raise ValueError("the first address is Onetrip's; give the Redis first, also with --back")
        # Redis has had this command since 7.0.
        self.has_exact_expiry = not is_unknown_command(self.replies([("PEXPIRETIME", "any")])[0])
        self.kinds_with_expiring_items = {
            kind
            for kind, (command, word) in ITEM_EXPIRY.items()
            if not is_unknown_command(self.replies([(command, "any", word, 1, "any")])[0])
        }
        self.database = int(self.client.get_connection_kwargs().get("db", 0))
        self.refuse_cluster_replica()

    def refuse_cluster_replica(self) -> None:
        """It answers MOVED for its own keys too, so none of them would be looked at."""
        if not self.is_onetrip and {b"cluster_enabled:1", b"role:slave"} <= set(self.ask_one("INFO").split()):
            raise ValueError("this node of the Redis Cluster is a replica now; give the address of its primary")

    def replies(self, commands: list[Command], is_block: bool = False) -> list[Any]:
        """The commands must be safe to repeat. A reply may be an error, but no passing one."""
        end_s = time.monotonic() + PATIENCE_S
        while True:
            try:
                replies = self.exchange(commands)
            except redis.RedisError as error:
                self.connection.disconnect()
                self.has_set_order = False
                if not is_passing(error):
                    raise
                replies = [error]
            if not any(is_passing(reply) for reply in replies if isinstance(reply, Exception)):
                return replies
            if len(commands) > 1 and not is_block:
                # A node closes a connection whose replies outgrow its buffers.
                half = len(commands) // 2
                return self.replies(commands[:half]) + self.replies(commands[half:])
            if time.monotonic() > end_s:
                raise redis.ConnectionError(f"{self.name} does not answer: {next(filter(is_passing, replies))}")
            time.sleep(0.5)

    def exchange(self, commands: list[Command]) -> list[Any]:
        """It is several times as quick as redis-py's pipeline."""
        if not commands:
            return []
        if self.is_onetrip and not self.has_set_order:
            # Otherwise reads of keys with no tags would wait for each other.
            self.has_set_order = True
            self.exchange([("CLIENT", "ORDER", "TAG")])
        self.connection.send_packed_command([b"".join(map(packed, commands))])
        read, replies = self.connection.read_response, []
        for _ in commands:
            try:
                replies.append(read())
            except redis.ResponseError as error:
                replies.append(error.with_traceback(None))
        return replies

    def ask(self, commands: list[Command]) -> list[Any]:
        return list(map(checked, self.replies(commands)))

    def ask_one(self, *words: Any) -> Any:
        return self.ask([words])[0]

    def ask_of_each(self, name: str, keys: list[bytes], if_missing: Any) -> dict[bytes, Any]:
        """Leaves out the keys of a Redis Cluster's other shards."""
        replies = dict.fromkeys(keys, if_missing)
        possible = [key for key in keys if len(key) <= NAME_LIMIT or not self.is_onetrip]
        replies.update(zip(possible, self.replies([(name, key) for key in possible]), strict=True))
        return {key: checked(it) for key, it in replies.items() if not isinstance(it, redis.exceptions.MovedError)}

    def scan(self) -> Iterator[list[bytes]]:
        cursor = None
        while cursor != b"0":
            cursor, keys = self.ask_one("SCAN", cursor or 0, "COUNT", ITEMS_AT_ONCE)
            yield keys

    def lacks(self, keys: list[bytes]) -> list[bytes]:
        return [key for key, exists in self.ask_of_each("EXISTS", keys, 0).items() if not exists]

    def listed_libraries(self) -> list[dict[bytes, Any]]:
        [reply] = self.replies([("FUNCTION", "LIST", "WITHCODE")])
        listed = [] if is_unknown_command(reply) else checked(reply)
        return [dict(zip(words[::2], words[1::2], strict=True)) for words in listed]

    def libraries(self) -> dict[bytes, bytes]:
        return {library[b"library_name"]: library[b"library_code"] for library in self.listed_libraries()}

    def read(self, keys: list[bytes]) -> Iterator[list[Entry]]:
        """Gives the keys in groups. One that is a misfit by its outline alone has no items."""
        kinds = self.ask_of_each("TYPE", keys, b"none")
        there = [key for key, kind in kinds.items() if kind in SIZE]
        sizes = dict(zip(there, self.ask([(SIZE[kinds[key]], key) for key in there]), strict=True))
        expiries_ms = dict(zip(there, self.expiries_ms(there), strict=True))
        entries = (Entry(key, kind, sizes.get(key, 0), expiries_ms.get(key, -2), []) for key, kind in kinds.items())
        for group in groups(entries, Entry.guessed_bytes, READ_BYTES_AT_ONCE):
            wanted = [entry for entry in group if entry.exists() and not entry.misfit()]
            self.fill_streams({entry.key: entry for entry in wanted if entry.kind == b"stream"})
            wanted = [entry for entry in wanted if entry.kind in ADD]
            first_pages = self.replies([entry.page(0, FIRST_PAGE_ITEMS) for entry in wanted])
            for entry, page in zip(wanted, first_pages, strict=True):
                self.read_on(entry, page)
            self.find_expiring_items([entry for entry in wanted if entry.kind in self.kinds_with_expiring_items])
            yield group

    def fill_streams(self, entries: dict[bytes, Entry]) -> None:
        for key, stream in read_streams(self.replies, list(entries)):
            entry = entries[key]
            if isinstance(stream, Stream):
                entry.stream, entry.items = stream, stream.facts()
            elif self.lacks([key]):
                entry.kind, entry.size, entry.expires_at_ms = b"none", 0, -2
            else:
                raise stream

    def read_like(self, others: list[Entry]) -> list[Entry | None]:
        """Reads keys in one round trip, taking them for copies of these. It gives None for one that is of
        another kind, or that has a second page."""
        if not self.has_exact_expiry:
            return [None] * len(others)
        entries = [Entry(other.key, other.kind, 0, 0, []) for other in others]
        questions = [(("PEXPIRETIME", it.key), it.page(0, FIRST_PAGE_ITEMS)) for it in entries]
        replies = self.replies([command for pair in questions for command in pair])
        found: list[Entry | None] = []
        for entry, other, expires_at_ms, page in zip(entries, others, replies[::2], replies[1::2], strict=True):
            is_whole = not (isinstance(expires_at_ms, Exception) or isinstance(page, Exception) or entry.add_page(page))
            if is_whole and entry.items and other.kind not in self.kinds_with_expiring_items:
                entry.size = len(entry.items[0][0] if entry.kind == b"string" else entry.items)
                entry.expires_at_ms = expires_at_ms
            # A list's page does not say whether it is the last, unless it is short.
            found.append(entry if entry.size and len(entry.items) < FIRST_PAGE_ITEMS else None)
        return found

    def find_expiring_items(self, entries: list[Entry]) -> None:
        """Also drops those that have expired since they were read, or a copy would keep them for good."""
        pages = [(entry, page) for entry in entries for page in groups(entry.items, len, READ_BYTES_AT_ONCE)]
        commands = []
        for entry, page in pages:
            command, word = ITEM_EXPIRY[entry.kind]
            commands.append((command, entry.key, word, len(page), *(item[0] for item in page)))
        for (entry, page), ends_ms in zip(pages, self.ask(commands), strict=True):
            entry.has_expiring_items |= max(ends_ms) >= 0
            if gone := {item for item, end_ms in zip(page, ends_ms, strict=True) if end_ms == -2}:
                entry.items = [item for item in entry.items if item not in gone]
                entry.size = len(entry.items)

    def expiries_ms(self, keys: list[bytes]) -> list[int]:
        if self.has_exact_expiry:
            return self.ask([("PEXPIRETIME", key) for key in keys])
        (now_s, now_us), *lives_ms = self.ask([("TIME",), *(("PTTL", key) for key in keys)])
        return [life_ms if life_ms < 0 else int(now_s) * 1000 + int(now_us) // 1000 + life_ms for life_ms in lives_ms]

    def read_on(self, entry: Entry, page: Any) -> None:
        """Takes smaller pages if a reply would be too large."""
        cursor, count = 0, ITEMS_AT_ONCE
        while True:
            if isinstance(page, Exception) and count > 1:
                count //= 2
            elif not (cursor := entry.add_page(checked(page))):
                return
            [page] = self.replies([entry.page(cursor, count)])

    def write(self, entry: Entry) -> None:
        blocks = entry.blocks()
        for block in blocks:
            end = ("ONCE", secrets.token_hex(16), "EXEC") if self.is_onetrip else ("EXEC",)
            *_, results = map(checked, self.replies([("MULTI",), *block, end], is_block=True))
            for result in results:
                checked(result)
        # Redis has no tokens, so a repeat may have added some elements twice.
        if len(blocks) > 1 and self.ask_one(SIZE[entry.kind], entry.key) > entry.size:
            raise redis.ResponseError("a connection was lost meanwhile; run the repair again")
