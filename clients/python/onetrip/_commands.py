"""Finds the commands in what redis-py has packed."""

from collections.abc import Iterator
from typing import NamedTuple

ENDS_BLOCK = {b"EXEC", b"DISCARD", b"RESET"}
ENDS_WATCH = ENDS_BLOCK | {b"UNWATCH"}
BLOCKING_POPS = set(b"BLPOP BRPOP BLMOVE BRPOPLPUSH BLMPOP BZPOPMIN BZPOPMAX BZMPOP".split())
SETS_ORDER = b"CLIENT ORDER"
# As in ONCE token PX ms EXEC.
_WORDS_UP_TO_NAME = 5


class Command(NamedTuple):
    # Of the command itself, if it is under a ONCE of the application's own.
    name: bytes
    packed: bytes
    # A PUBLISH with no ONCE, which no token keeps from going out twice.
    is_message: bool = False


def split(packed: bytes) -> Iterator[Command]:
    at = 0
    while at < len(packed):
        start, words = at, []
        count, at = _number(packed, at)
        for place in range(count):
            length, at = _number(packed, at)
            if place < _WORDS_UP_TO_NAME:
                words.append(packed[at : at + min(length, 16)].upper())
            at += length + 2
        is_message = words[0] in (b"PUBLISH", b"SPUBLISH")
        if words[:2] == [b"CLIENT", b"ORDER"] and len(words) == 3:
            words = [SETS_ORDER]
        while len(words) > 2 and words[0] in (b"ONCE", b"PX"):
            words = words[2:]
        yield Command(words[0], packed[start:at], is_message)


def stand_in_for(command: Command) -> Command:
    """What a node refuses whoever sends it, and what ends a block if the command would."""
    return command._replace(packed=pack("DISCARD" if command.name == b"EXEC" else "NOPERM"))


def pack(*words: object) -> bytes:
    return (f"*{len(words)}\r\n" + "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)).encode()


def prefixed(packed: bytes, *words: str) -> bytes:
    """The command with these words before its own."""
    count, at = _number(packed, 0)
    return b"*%d\r\n" % (len(words) + count) + pack(*words).split(b"\r\n", 1)[1] + packed[at:]


def _number(packed: bytes, at: int) -> tuple[int, int]:
    """The number on the line that begins here, and where the next line begins."""
    end = packed.index(b"\r\n", at)
    return int(packed[at + 1 : end]), end + 2
