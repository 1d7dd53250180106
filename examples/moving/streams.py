"""Reads a whole stream with its groups, and makes the commands that build it anew. stores.py uses it."""

from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from typing import Any

import redis

Command = tuple[Any, ...]
Words = tuple[bytes, ...]
# It yields each question and is sent the reply, or has that raised if it is an error.
Dialogue = Generator[Command, Any, Any]

PAGE_ROWS = 1000


def order_of(entry_id: bytes) -> tuple[int, ...]:
    return tuple(map(int, entry_id.split(b"-")))


def named(words: list[Any]) -> dict[bytes, Any]:
    return dict(zip(words[::2], words[1::2], strict=True))


def rows(before: Command, after: Command = ()) -> Dialogue:
    """Pages through XRANGE or XPENDING, and takes smaller pages if a reply would be too large."""
    start, count, found = "-", PAGE_ROWS, []
    while True:
        try:
            page = yield (*before, start, "+", *after, count)
        except redis.ResponseError:
            if count == 1:
                raise
            count //= 2
            continue
        found += page
        if len(page) < count:
            return found
        ms, seq = order_of(page[-1][0])
        start = f"{ms}-{seq + 1}"


@dataclass
class Group:
    info: dict[bytes, Any]
    consumers: list[bytes]
    # Each has an id, a consumer, an idle time and a count of deliveries.
    pending: list[list[Any]]


@dataclass
class Stream:
    key: bytes
    info: dict[bytes, Any]
    entries: dict[bytes, list[bytes]]
    groups: dict[bytes, Group]

    def facts(self) -> list[Words]:
        """What must be equal in a copy. RedisShake keeps neither times, counters nor consumers with nothing pending."""
        facts = [(self.info[b"last-generated-id"],), *((at, *words) for at, words in self.entries.items())]
        for name, group in sorted(self.groups.items()):
            facts.append((name, group.info[b"last-delivered-id"]))
            facts += [(at, consumer, b"%d" % deliveries) for at, consumer, _, deliveries in group.pending]
        return facts

    def largest_entry_bytes(self) -> int:
        return max((sum(map(len, words)) for words in self.entries.values()), default=0)

    def names(self) -> list[bytes]:
        return [name for own, group in self.groups.items() for name in [own, *group.consumers]]

    def commands(self) -> Iterator[Command]:
        """An entry can be made pending only while it exists, so one that has gone is there for a moment."""
        key, info = self.key, self.info
        gone = {row[0] for group in self.groups.values() for row in group.pending} - self.entries.keys()
        # No other command makes a stream with no entries.
        yield from [("XGROUP", "CREATE", key, "", 0, "MKSTREAM"), ("XGROUP", "DESTROY", key, "")]
        for at in sorted(gone | self.entries.keys(), key=order_of):
            yield "XADD", key, at, *self.entries.get(at, ["", ""])
        for name, group in self.groups.items():
            count = group.info.get(b"entries-read")
            counted = () if count is None else ("ENTRIESREAD", count)
            yield "XGROUP", "CREATE", key, name, group.info[b"last-delivered-id"], *counted
            yield from (("XGROUP", "CREATECONSUMER", key, name, consumer) for consumer in group.consumers)
            for at, consumer, idle_ms, deliveries in group.pending:
                yield "XCLAIM", key, name, consumer, 0, at, "IDLE", idle_ms, "RETRYCOUNT", deliveries, "FORCE", "JUSTID"
        first = next(iter(self.entries), None)
        if gone:
            yield ("XTRIM", key, "MINID", first) if first else ("XTRIM", key, "MAXLEN", 0)
        yield from (("XDEL", key, at) for at in gone if first and order_of(at) > order_of(first))
        counters: Command = ()
        if b"entries-added" in info:
            deleted = min(info[b"max-deleted-entry-id"], info[b"last-generated-id"], key=order_of)
            counters = "ENTRIESADDED", info[b"entries-added"], "MAXDELETEDID", deleted
        yield "XSETID", key, info[b"last-generated-id"], *counters


def reading(key: bytes) -> Dialogue:
    info = named((yield "XINFO", "STREAM", key))
    entries = {row[0]: row[1] for row in (yield from rows(("XRANGE", key), ("COUNT",)))}
    groups = {}
    for group in map(named, (yield "XINFO", "GROUPS", key)):
        name = group[b"name"]
        consumers = [named(it)[b"name"] for it in (yield "XINFO", "CONSUMERS", key, name)]
        groups[name] = Group(group, consumers, (yield from rows(("XPENDING", key, name))))
    return Stream(key, info, entries, groups)


def read_streams(
    replies_to: Callable[[list[Command]], list[Any]], keys: list[bytes]
) -> Iterator[tuple[bytes, Stream | redis.ResponseError]]:
    """The streams share their round trips: each pipeline has the next question of each."""
    dialogues = {key: reading(key) for key in keys}
    questions = {key: next(dialogue) for key, dialogue in dialogues.items()}
    while questions:
        for key, reply in zip(list(questions), replies_to(list(questions.values())), strict=True):
            try:
                dialogue = dialogues[key]
                questions[key] = dialogue.throw(reply) if isinstance(reply, Exception) else dialogue.send(reply)
            except (StopIteration, redis.ResponseError) as end:
                del questions[key]
                yield key, end.value if isinstance(end, StopIteration) else end
