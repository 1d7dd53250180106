"""Checks a Redis before a move, or compares it with Onetrip after one.

    python3 compare.py REDIS_URL                         lists what would not fit into Onetrip
    python3 compare.py REDIS_URL ONETRIP_URL             lists the keys and the libraries of functions
                                                         that differ or do not fit; stop all writes first
    python3 compare.py REDIS_URL ONETRIP_URL --repair    also copies those again

It exits with 1 if it listed anything, and with 2 if it could not finish. It needs redis-py.
"""

import argparse
import os
import re
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from functools import cache

import redis
import survey
from stores import FIRST_PAGE_ITEMS, ITEMS_AT_ONCE, Entry, Store, packed
from streams import Command

# RedisShake copies the time that is left, so its own delay is added.
EXPIRY_SLACK_MS = 60_000
# For the same reason, a difference between the stores' clocks may end a key a little earlier.
CLOCK_SLACK_MS = 2000
DELETED_FILE = "deleted-from-redis.resp"
# A job mostly waits for its round trips between regions.
JOBS = min(4 * (os.cpu_count() or 1), 32)

jobs_options: argparse.Namespace


def expression_of(part: re.Match[bytes]) -> bytes:
    """The regular expression for one part of a pattern: a class, an escaped byte, or any other byte."""
    negation, members, escaped = part.groups()
    if members is None:
        return {b"*": b".*", b"?": b"."}.get(part[0]) or re.escape(escaped or part[0])
    spans = [sorted(b"".join(ends)) for ends in re.findall(rb"\\(.)|(.)-(.)|(.)", members, re.DOTALL)]
    taken = bytes(byte for byte in range(256) if any(ends[0] <= byte <= ends[-1] for ends in spans) != bool(negation))
    return b"[%s]" % re.escape(taken) if taken else b"(?!)"


@cache
def compiled(pattern: bytes) -> re.Pattern[bytes]:
    """Reads a pattern as SCAN does. Python's own patterns have no backslash, and take [^a] to match a."""
    parts = rb"\[(\^?)((?:\\.|[^]]-.|[^]])*)]?|\\(.)|."
    return re.compile(re.sub(parts, expression_of, pattern, flags=re.DOTALL), re.DOTALL)


def matches(name: bytes, patterns: list[bytes]) -> bool:
    return any(compiled(pattern).fullmatch(name) for pattern in patterns)


def batches(store: Store, left_out: list[bytes]) -> Iterator[list[bytes]]:
    for keys in store.scan():
        wanted = [key for key in keys if not matches(key, left_out)] if left_out else keys
        yield from (wanted[at : at + ITEMS_AT_ONCE] for at in range(0, len(wanted), ITEMS_AT_ONCE))


def misfits(source: Store, options: argparse.Namespace) -> Iterator[str]:
    yield from survey.misfits(source, options.leave_out_db)
    for finding in survey.missing_writes(source):
        # Redis does not say which keys they ran on.
        if options.leave_out or options.leave_out_db:
            print(f"note: {finding}, unless its keys are left out")
        else:
            yield finding
    for keys in batches(source, options.leave_out):
        for entries in source.read(keys):
            yield from (f"{entry.key!r} {why}" for entry in entries if (why := entry.misfit()))


class Comparison:
    """Takes the source to be right. Only the target is ever changed."""

    def __init__(self, old: Store, new: Store, options: argparse.Namespace) -> None:
        self.source, self.target = (new, old) if options.back else (old, new)
        self.options = options
        # On the way back, a time that differs a little may be one that the game has changed.
        self.earlier_ms = 0 if options.back and old.has_exact_expiry else CLOCK_SLACK_MS
        self.later_ms = self.earlier_ms if options.back else EXPIRY_SLACK_MS

    def findings(self) -> Iterator[str]:
        if not self.options.back:
            yield from survey.misfits(self.source, self.options.leave_out_db)
        yield from self.differing_libraries()
        in_redis = (self.target if self.options.back else self.source).ask_one("DBSIZE")
        jobs = min(self.options.jobs, 1 + in_redis // ITEMS_AT_ONCE)
        with ProcessPoolExecutor(jobs, initializer=begin_job, initargs=(self.options,)) as pool:
            for store, are_sources in [(self.source, True), (self.target, False)]:
                keys = batches(store, self.options.leave_out)
                yield from in_order((pool.submit(job, it, are_sources) for it in keys), 2 * jobs)

    def findings_among(self, keys: list[bytes], are_sources: bool) -> Iterator[str]:
        if are_sources:
            for entries in self.source.read(keys):
                yield from self.differing_keys({entry.key: entry for entry in self.unless_plainly_copied(entries)})
        else:
            for entries in self.target.read(self.source.lacks(keys)):
                yield from self.extra_keys([entry for entry in entries if entry.exists()])

    def unless_plainly_copied(self, rights: list[Entry]) -> list[Entry]:
        """Most keys are small and equal, which one round trip shows."""
        small = [right for right in rights if 0 < len(right.items) < FIRST_PAGE_ITEMS and right.kind != b"stream"]
        pairs = zip(self.target.read_like(small), small, strict=True)
        copied = {right.key for found, right in pairs if found and self.is_copy(found, right)}
        return [right for right in rights if right.key not in copied]

    def differing_libraries(self) -> Iterator[str]:
        right, found = self.source.libraries(), self.target.libraries()
        for name in sorted(found.keys() - right.keys()):
            yield f"the library {name!r} is only in {self.target.name}{self.advice_on(name)}"
            if self.may_delete(name):
                self.keep_for_undoing([("FUNCTION", "LOAD", found[name])])
                yield from self.change_library(name, "DELETE", name)
        for name, code in right.items():
            if found.get(name) != code:
                yield f"the library {name!r} differs"
                if self.options.repair:
                    yield from self.change_library(name, "LOAD", "REPLACE", code)

    def change_library(self, name: bytes, *words: str | bytes) -> Iterator[str]:
        try:
            self.target.ask_one("FUNCTION", *words)
        except redis.ResponseError as error:
            yield f"the library {name!r} could not be repaired: {error}"

    def differing_keys(self, rights: dict[bytes, Entry]) -> Iterator[str]:
        for entries in self.target.read(list(rights)):
            differing = [it for it in entries if not self.is_copy(it, rights[it.key])]
            # Keys go on expiring when writes have stopped. One that is still there was read whole.
            expired = set(self.source.lacks([found.key for found in differing]))
            for found in differing:
                if found.key not in expired:
                    yield from self.differing_key(rights[found.key], found)

    def is_copy(self, found: Entry, right: Entry) -> bool:
        """Equal bytes are not enough, if Onetrip cannot do with them what Redis does."""
        return found.equals(right, self.earlier_ms, self.later_ms) and (self.options.back or not right.misfit())

    def differing_key(self, right: Entry, found: Entry) -> Iterator[str]:
        if why := (found if self.options.back else right).misfit():
            is_half_moved = found.exists() and not self.options.back
            yield half_moved(right.key, why) if is_half_moved else never_moved(right.key, why)
            return
        yield (
            f"{right.key!r} differs: type, size and expiry are {right.outline()} in {self.source.name}, "
            f"and {found.outline()} in {self.target.name}"
        )
        if self.options.repair:
            try:
                self.target.write(right)
            except redis.ResponseError as error:
                yield f"{right.key!r} could not be copied, and may be there in part: {error}"

    def extra_keys(self, entries: list[Entry]) -> Iterator[str]:
        doomed = []
        lives_ms = self.target.ask([("PTTL", entry.key) for entry in entries])
        for entry, left_ms in zip(entries, lives_ms, strict=True):
            if self.options.back and (why := entry.misfit()):
                yield never_moved(entry.key, why)
                continue
            if left_ms == -1 or left_ms >= self.later_ms:
                yield f"{entry.key!r} is only in {self.target.name}{self.advice_on(entry.key)}"
            if self.may_delete(entry.key):
                doomed.append(entry)
        self.keep_for_undoing([command for entry in doomed for block in entry.blocks() for command in block])
        self.target.ask([("DEL", entry.key) for entry in doomed])

    def may_delete(self, name: bytes) -> bool:
        """What was never moved looks just like what the game has deleted since, so the user must say."""
        return bool(self.options.repair) and (not self.options.back or matches(name, self.options.delete))

    def advice_on(self, name: bytes) -> str:
        is_kept = self.options.repair and not self.may_delete(name)
        return ", and is kept; if it was deleted since the move, name it with --delete" if is_kept else ""

    def keep_for_undoing(self, commands: list[Command]) -> None:
        if self.options.back and commands:
            with open(DELETED_FILE, "ab", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
                # Other jobs add to it too, so this is one write.
                file.write(b"".join(map(packed, commands)))
                file.flush()
                os.fsync(file.fileno())


def begin_job(options: argparse.Namespace) -> None:
    global jobs_options
    jobs_options = options


@cache
def comparison_of_job() -> Comparison:
    """Each process has connections of its own, from its first job on."""
    return Comparison(Store(jobs_options.redis_url, "Redis"), Store(jobs_options.onetrip_url, "Onetrip"), jobs_options)


def job(keys: list[bytes], are_sources: bool) -> list[str]:
    return list(comparison_of_job().findings_among(keys, are_sources))


def in_order(jobs: Iterable[Future[list[str]]], at_once: int) -> Iterator[str]:
    under_way: deque[Future[list[str]]] = deque()
    for begun in jobs:
        under_way.append(begun)
        if len(under_way) >= at_once:
            yield from under_way.popleft().result()
    for begun in under_way:
        yield from begun.result()


def never_moved(key: bytes, why: str) -> str:
    return f"{key!r} {why} in Redis, and is left as it is; name it with --leave-out"


def half_moved(key: bytes, why: str) -> str:
    return f"{key!r} {why} in Redis, so what Onetrip has is no true copy; delete or rewrite it there"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("redis_url")
    parser.add_argument("onetrip_url", nargs="?")
    parser.add_argument("--repair", action="store_true", help="changes Onetrip, or with --back the Redis")
    parser.add_argument("--back", action="store_true", help="takes Onetrip to be right")
    for flag, meaning in [
        ("--leave-out", "neither compares nor changes these keys"),
        ("--delete", f"lets --back --repair delete these if only the Redis has them; {DELETED_FILE} keeps a copy"),
    ]:
        parser.add_argument(flag, action="append", default=[], type=os.fsencode, metavar="PATTERN", help=meaning)
    meaning = "accepts that this database is not moved"
    parser.add_argument("--leave-out-db", action="append", default=[], type=int, metavar="NUMBER", help=meaning)
    parser.add_argument("--jobs", default=JOBS, type=int, metavar="N", help="how many processes compare at once")
    options = parser.parse_intermixed_args()
    if options.jobs < 1:
        parser.error("--jobs must be at least 1")
    if (options.repair or options.back) and not options.onetrip_url:
        parser.error("--repair and --back need both addresses")
    if options.delete and not (options.back and options.repair):
        parser.error("--delete goes with --back --repair")
    return options


def main() -> int:
    options, count = parse_options(), 0
    try:
        old = Store(options.redis_url, "Redis")
        if options.onetrip_url:
            findings = Comparison(old, Store(options.onetrip_url, "Onetrip"), options).findings()
        else:
            findings = misfits(old, options)
        for finding in findings:
            count += 1
            print(finding)
        # There may have been a failover meanwhile.
        old.refuse_cluster_replica()
        print(f"{old.ask_one('DBSIZE')} keys in Redis, {count} findings")
    except (redis.RedisError, OSError, ValueError, BrokenExecutor) as error:
        print(f"could not finish, after {count} findings: {error}", file=sys.stderr)
        return 2
    return int(count > 0)


if __name__ == "__main__":
    sys.exit(main())
