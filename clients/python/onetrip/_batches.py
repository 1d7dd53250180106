"""What to send and when to give up, without any IO. docs/clients.md describes BATCH."""

import os
import random
import secrets
import time
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any

from redis.exceptions import ConnectionError, RedisError, ResponseError

from ._clock import Clock
from ._commands import BLOCKING_POPS, ENDS_BLOCK, ENDS_WATCH, SETS_ORDER, Command, pack, prefixed, split, stand_in_for
from ._errors import (
    in_doubt,
    invites_repeat,
    is_denial,
    is_out_of_touch,
    is_outage,
    may_be_published,
    retry_after_s,
    text_of,
)
from ._window import Window

# A node answers by itself after 10 s, unless its machine has gone.
SILENCE_S = 15.0
REPEAT_FOR_S = 60.0
# Whatever pause a refusal asks for, there is time for so many.
LEAST_TRIES = 8
# A node takes a long batch only as fast as it runs it, so each write gets its own time.
_WRITE_BYTES = 64 << 10
# A batch is written before any reply is read, and a node stops reading if too many are unread.
_BATCH_BYTES = 4 << 20
_COMMAND_BYTES = 256
# A longer batch may be overdue when it has crossed a slow link, so the node keeps it for a repeat.
_KEEP_BYTES = 16 << 10

# An address that has never answered is more likely a mistake than an outage.
_reached: set[str] = set()
_UNANSWERED = object()


class Conversation:
    """What a connection remembers from one call to the next."""

    def __init__(self, address: str, repeat_for_s: float) -> None:
        self.address, self.repeat_for_s = address, repeat_for_s
        self.replies: deque[Any] = deque()
        # The caller has been told that a WATCH succeeded, and has not ended it.
        self.is_watching = False
        self.has_lost_watch = False
        # A block must be in one batch, so its commands wait here for their EXEC.
        self.open_block: list[Command] = []
        # That of the connection. A node of 0.5.0 has none.
        self.clock: Clock | None = None
        # The epoch rises as a socket is lost or given up, so that a message which its node still holds is dropped.
        # It stays when the application closes one, whose last messages may be on their way.
        self.sender_id = self.epoch = 0
        # The process that drew the id. If a fork shared it, the highest epoch would silence the others.
        self.sender_pid: int | None = None
        # The application's own CLIENT ORDER.
        self.order: list[bytes] = []
        self.window = Window()

    def greeting(self) -> list[bytes]:
        """The first commands of a new socket. An earlier release refuses them."""
        if self.sender_pid != os.getpid():
            self.sender_id, self.epoch, self.sender_pid = secrets.randbits(63), 0, os.getpid()
        return [pack("CLIENT", "FROM", self.sender_id, self.epoch), *self.order, pack("SENT")]

    def note_connected(self, replies: list[Any]) -> None:
        """Takes those of the greeting."""
        for reply in replies:
            if isinstance(reply, Exception) and is_outage(reply):
                raise reply
        reading = replies[-1]
        _reached.add(self.address)
        self.has_lost_watch = True
        self.clock = Clock(reading) if isinstance(reading, list) else None

    def may_wait_out(self, error: Exception) -> bool:
        if text_of(error):
            _reached.add(self.address)
        return self.address in _reached and is_outage(error)


class Batch:
    """Commands that are sent together, until each has a reply that is final."""

    def __init__(self, conversation: Conversation, commands: list[Command]) -> None:
        self.conversation, self.commands = conversation, commands
        self.replies: list[Any] = [_UNANSWERED] * len(commands)
        self.token, self.began_s = secrets.token_urlsafe(12), time.monotonic()
        self.last_reply_s = self.began_s
        self.began_date_s, self.age_s = time.time(), 0.0
        self.first_cluster_date_s: float | None = None
        # Those that may have run something.
        self.sends = 0
        # Each send of messages is a first one, and has only those that all earlier sends had refused.
        self.is_messages = bool(commands) and commands[0].is_message
        # Those of the commands of the latest send.
        self.places: Sequence[int] = range(len(commands))
        # The clock of the connection whose node keeps the commands, and of one that will once it has answered.
        self.kept_by: Clock | None = None
        self.to_be_kept_by: Clock | None = None
        self.reason_to_leave: Exception | None = None
        # The age at which a blocking pop was last known to be waiting.
        self.waited_ms = 0
        self.pause_s = 0.0
        self.problem: Exception | None = None
        self.is_hopeless = False

    def may_go_on(self) -> bool:
        """Whether another try is needed and allowed."""
        repeat_for_s = self.conversation.repeat_for_s
        self.pause_s = max(self.pause_s, min(2 * retry_after_s(self.problem), repeat_for_s / LEAST_TRIES))
        end_s = self.last_reply_s + repeat_for_s
        is_late = self.pause_s and time.monotonic() + self.pause_s > end_s
        return not (self.is_hopeless or is_late or self.is_answered())

    def next_pause_s(self) -> float:
        pause_s, self.pause_s = self.pause_s, min(max(2 * self.pause_s, 0.05), 1.0)
        return pause_s * random.uniform(0.5, 1)

    def begin_send(self) -> list[bytes]:
        clock = self.conversation.clock
        # It comes before the age, so that a pause between the two makes the send overdue.
        stamp = ["SENT", clock.stamp_ms()] if clock else []
        if self.is_messages:
            self.places = [place for place, reply in enumerate(self.replies) if reply is _UNANSWERED]
            for place in self.places:
                self.replies[place] = in_doubt("the connection was lost")
        words: list[object] = ["BATCH", self.token, len(self.places)]
        if not self.sends:
            self.first_cluster_date_s = clock.date_s() if clock else None
        elif not self.is_messages:
            words += ["AGAIN", self._age_ms(), self._answered()]
        if self.waited_ms:
            words += ["WAITED", self.waited_ms]
        if self.conversation.is_watching and (self.sends or self.conversation.has_lost_watch):
            words.append("LOSTWATCH")
        words += stamp
        self.sends, self.reason_to_leave = self.sends + 1, None
        commands = [self.commands[place].packed for place in self.places]
        if clock and clock is self.kept_by:
            words, commands = [*words, "KEPT"], []
        elif clock and not self.is_messages and sum(map(len, commands)) > _KEEP_BYTES:
            words, self.to_be_kept_by = [*words, "KEEP"], clock
        self.kept_by = None
        data = b"".join([pack(*words), *commands])
        return [data[at : at + _WRITE_BYTES] for at in range(0, len(data), _WRITE_BYTES)]

    def last_words(self) -> bytes:
        """Tells the node that no repeat of a pop will come, so that it puts back what that has taken."""
        return pack("QUIT", self.token) if self.commands[0].name in BLOCKING_POPS else b""

    def note_header(self, reply: Any) -> None:
        """Raises the reply if no more of this send's replies count."""
        if isinstance(reply, RedisError):
            raise reply
        if isinstance(reply, list) and (clock := self.conversation.clock):
            clock.hear(reply)
            if self.sends == 1:
                self.first_cluster_date_s = clock.date_s()

    def note_reply(self, place: int, reply: Any) -> None:
        if self.is_messages:
            self.replies[place] = _UNANSWERED
        if invites_repeat(reply):
            self.problem = reply
            if is_out_of_touch(reply):
                self.reason_to_leave = reply
            if self.is_messages and text_of(reply).startswith("UNKNOWN "):
                self.replies[place] = in_doubt(reply)
            if text_of(reply) == "UNKNOWN still waiting":
                self.last_reply_s, self.pause_s = time.monotonic(), 0.0
                self.waited_ms = self._age_ms()
        elif self.replies[place] is _UNANSWERED:
            if self.commands[place].name in (b"AUTH", b"HELLO"):
                reply = getattr(reply, "as_plain", reply)
            if may_be_published(reply):
                reply = in_doubt(reply)
            if is_denial(reply):
                # The user may have more rights at a repeat.
                self.commands[place], self.to_be_kept_by = stand_in_for(self.commands[place]), None
            self.replies[place], self.last_reply_s = reply, time.monotonic()

    def end_send(self) -> None:
        """Raises a reply after which the next send needs a new connection."""
        self.kept_by = self.to_be_kept_by
        if self.is_messages and all(reply is _UNANSWERED for reply in self.replies):
            self.sends = 0
        if self.reason_to_leave:
            raise self.reason_to_leave

    def note_failed_try(self, error: Exception) -> None:
        self.problem = error
        self.is_hopeless |= not self.conversation.may_wait_out(error)

    def is_answered(self) -> bool:
        return self._answered() == len(self.replies)

    def note_settings(self) -> None:
        conversation = self.conversation
        for command, reply in zip(self.commands, self.replies, strict=True):
            if command.name == b"RESET":
                conversation.order = []
            elif command.name == SETS_ORDER and reply in (b"OK", b"QUEUED"):
                conversation.order = [command.packed]
            if command.name in ENDS_WATCH:
                conversation.is_watching = False
            elif command.name == b"WATCH" and reply == b"OK":
                conversation.has_lost_watch &= conversation.is_watching
                conversation.is_watching = True

    def _age_ms(self) -> int:
        """Tokens expire while this machine is suspended, and only its date counts that time.
        If it is frozen with its clocks, only the cluster's does."""
        self.age_s = max(self.age_s, time.monotonic() - self.began_s, time.time() - self.began_date_s)
        if self.first_cluster_date_s and (clock := self.conversation.clock) and (date_s := clock.date_s()):
            self.age_s = max(self.age_s, date_s - self.first_cluster_date_s)
        return int(self.age_s * 1000)

    def _answered(self) -> int:
        unanswered = (at for at, reply in enumerate(self.replies) if reply is _UNANSWERED)
        return next(unanswered, len(self.replies))


class Call:
    """What the library has written at once. docs/clients.md says where its batches must end."""

    def __init__(self, conversation: Conversation, packed: bytes) -> None:
        self.conversation = conversation
        # The caller has had a reply for the commands that were held.
        self.held = len(conversation.open_block)
        self.parts: list[list[Command]] = [[]]
        self.part_bytes = 0
        for command in split(packed):
            self._add(command)
        self.batch = Batch(conversation, [])
        self.replies: list[Any] = []
        self.is_abandoned = False
        # Another thread or task has closed the socket, and taken its buffers from under the call.
        self.was_disturbed = False

    def _add(self, command: Command) -> None:
        block = self.conversation.open_block
        follows_messages = self.parts[-1] and self.parts[-1][0].is_message and not command.is_message
        if self.part_bytes >= _BATCH_BYTES or follows_messages:
            self.parts.append([])
            self.part_bytes = 0
        self.part_bytes += len(command.packed) + _COMMAND_BYTES
        if command.name == b"MULTI" or block:
            block.append(command)
            if command.name in ENDS_BLOCK:
                self.parts[-1] += block
                block.clear()
        elif command.name in BLOCKING_POPS:
            self.parts += [[command], []]
        elif command.name == b"WATCH":
            self.parts[-1].append(command)
            self.parts.append([])
        else:
            self.parts[-1].append(command)

    def _batches(self) -> Iterator[list[Command]]:
        for rest in self.parts:
            while rest:
                count = self.conversation.window.fitting(rest)
                yield rest[:count]
                rest = rest[count:]

    def tries(self, has_socket: bool) -> Iterator[float]:
        """How long to wait before each send of `self.batch`."""
        for commands in self._batches():
            self.batch = batch = Batch(self.conversation, commands)
            if not has_socket and [command.name for command in commands] == [b"UNWATCH"]:
                # Tidying up after an outage need not wait for its end.
                batch.note_reply(0, b"OK")
            while batch.may_go_on() and not self.is_abandoned:
                yield batch.next_pause_s()
            self.conversation.window.note(commands, time.monotonic() - batch.began_s)
            self.replies += batch.replies
            batch.note_settings()
            if not batch.is_answered():
                return

    def note_failed_try(self, error: Exception) -> None:
        if self.was_disturbed and isinstance(error, AttributeError | TypeError | ValueError):
            error = ConnectionError("the connection was closed")
        if not isinstance(error, RedisError):
            raise error
        self.batch.note_failed_try(error)

    def is_popping(self) -> bool:
        return len(self.batch.commands) == 1 and self.batch.commands[0].name in BLOCKING_POPS

    def giving_up(self) -> bytes | None:
        """The command that has the element put back, if the call ends with a pop that is unanswered."""
        batch = self.batch
        if self.is_popping() and batch.sends and not batch.is_answered():
            return prefixed(batch.commands[0].packed, "GIVEUP", batch.token)
        return None

    def finish(self) -> None:
        """Leaves a reply for each of the caller's commands, or raises an error if none was sent."""
        batch = self.batch
        if batch.problem and not batch.sends and len(self.replies) == len(batch.replies):
            raise batch.problem
        unknown = in_doubt(batch.problem)
        replies = [unknown if reply is _UNANSWERED else reply for reply in self.replies]
        replies += [unknown] * self.skip_rest()
        replies += [b"QUEUED" if at else b"OK" for at in range(len(self.conversation.open_block))]
        self.conversation.replies.extend(replies[self.held :])

    def skip_rest(self) -> int:
        """Returns the number of commands in the batches that have not ended."""
        rest = [command for part in self.parts for command in part][len(self.replies) :]
        self.conversation.is_watching &= not any(command.name in ENDS_WATCH for command in rest)
        return len(rest)


def next_reply(conversation: Conversation, encoder: Any, disable_decoding: bool) -> Any:
    if not conversation.replies:
        raise in_doubt("the connection was closed")
    reply = conversation.replies.popleft()
    if isinstance(reply, ResponseError):
        raise reply
    try:
        if isinstance(reply, RedisError):
            raise reply
        return reply if disable_decoding or not encoder.decode_responses else _decoded(reply, encoder)
    except BaseException:
        # The library reads no more of a pipeline, and the next command must not get the rest.
        conversation.replies.clear()
        raise


def _decoded(reply: Any, encoder: Any) -> Any:
    if isinstance(reply, list):
        return [_decoded(item, encoder) for item in reply]
    if isinstance(reply, dict):
        return {encoder.decode(key): _decoded(item, encoder) for key, item in reply.items()}
    return encoder.decode(reply)
