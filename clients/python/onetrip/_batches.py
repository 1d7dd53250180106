"""What to send and when to give up, without any IO. docs/clients.md describes BATCH."""

import random
import secrets
import time
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any

from redis.exceptions import AuthenticationError, RedisError, ResponseError, TryAgainError

Command = Sequence[Any]

# A node answers by itself after 10 s, unless its machine has gone.
SILENCE_S = 15.0
REPEAT_FOR_S = 60.0

_UNANSWERED = object()
# An address that has never answered is more likely a mistake than an outage.
_reached: set[str] = set()


class UnknownOutcome(ResponseError):
    """The command may or may not have been applied. It is no ConnectionError, since libraries
    answer those by sending the command again."""


class Conversation:
    """What a connection remembers from one batch to the next."""

    def __init__(self, address: str, repeat_for_s: float) -> None:
        self.address, self.repeat_for_s = address, repeat_for_s
        self.replies: deque[Any] = deque()
        self.is_watching = False
        self.has_lost_watch = False
        # A block must be in one batch, so its commands wait here for their EXEC.
        self.open_block: list[Command] = []

    def note_connected(self) -> None:
        _reached.add(self.address)
        self.has_lost_watch = True

    def may_wait_out(self, error: RedisError) -> bool:
        return self.address in _reached and not isinstance(error, AuthenticationError)


class Batch:
    """The commands of one write to the socket, until each has a reply that is final."""

    def __init__(self, conversation: Conversation, commands: list[Command]) -> None:
        self.conversation = conversation
        self.token, self.began_s = secrets.token_urlsafe(12), time.monotonic()
        self.last_reply_s = self.began_s
        self.was_watching = conversation.is_watching
        self.was_sent = False
        # The age at which a blocking pop was last known to be waiting.
        self.waited_ms = 0
        self.pause_s = 0.0
        self.problem: RedisError | None = None
        self.is_hopeless = False

        # The caller has had a reply for the commands that were held.
        self.held = len(conversation.open_block)
        self.commands: list[Command] = []
        for command in commands:
            self._add(command)
        self.replies: list[Any] = [_UNANSWERED] * len(self.commands)

    def _add(self, command: Command) -> None:
        conversation, name = self.conversation, _name(command)
        if name == "MULTI" or conversation.open_block:
            conversation.open_block.append(command)
            if name in ("EXEC", "DISCARD"):
                self.commands += conversation.open_block
                conversation.open_block, conversation.is_watching = [], False
            return
        self.commands.append(command)
        if name in ("WATCH", "UNWATCH"):
            conversation.is_watching = name == "WATCH"

    def pauses_s(self) -> Iterator[float]:
        """How long to wait before each try. It ends when no more are needed or allowed."""
        while self._answered() < len(self.replies) and not self.is_hopeless:
            end_s = self.last_reply_s + self.conversation.repeat_for_s
            if self.pause_s and time.monotonic() + self.pause_s > end_s:
                return
            yield self.pause_s * random.uniform(0.5, 1)
            self.pause_s = min(max(2 * self.pause_s, 0.05), 1.0)

    def header(self) -> Command:
        """Begins a send."""
        words: list[Any] = ["BATCH", self.token, len(self.commands)]
        if self.was_sent:
            words += ["AGAIN", self._age_ms(), self._answered()]
        if self.waited_ms:
            words += ["WAITED", self.waited_ms]
        if self.was_watching and (self.was_sent or self.conversation.has_lost_watch):
            words.append("LOSTWATCH")
        self.was_sent = True
        return words

    def note_reply(self, place: int, reply: Any) -> None:
        """The header has place 0."""
        if _invites_repeat(reply):
            self.problem = self.problem if self.is_hopeless else reply
            if str(reply) == "UNKNOWN still waiting":
                self.last_reply_s, self.pause_s = time.monotonic(), 0.0
                self.waited_ms = self._age_ms()
        elif place == 0:
            if isinstance(reply, ResponseError):
                self.problem, self.is_hopeless = reply, True
        elif self.replies[place - 1] is _UNANSWERED and not self.is_hopeless:
            self.replies[place - 1], self.last_reply_s = reply, time.monotonic()

    def note_lost_connection(self, error: RedisError) -> None:
        self.problem = error
        self.is_hopeless |= not self.conversation.may_wait_out(error)

    def finish(self) -> None:
        """Leaves a reply for each of the caller's commands in the conversation."""
        conversation = self.conversation
        if self.problem and not self.was_sent:
            raise self.problem
        # A WATCH that this batch began is on the connection that answered it.
        conversation.has_lost_watch &= conversation.is_watching and (
            self.was_watching or self.problem is not None
        )
        unknown = UnknownOutcome(f"UNKNOWN it may or may not have been applied: {self.problem}")
        replies = [unknown if reply is _UNANSWERED else reply for reply in self.replies]
        replies += [b"QUEUED" if at else b"OK" for at in range(len(conversation.open_block))]
        conversation.replies.extend(replies[self.held :])

    def _age_ms(self) -> int:
        return int((time.monotonic() - self.began_s) * 1000)

    def _answered(self) -> int:
        unanswered = (at for at, reply in enumerate(self.replies) if reply is _UNANSWERED)
        return next(unanswered, len(self.replies))


def _invites_repeat(reply: Any) -> bool:
    """redis-py moves a first word that it knows, such as ERR, from the text to `status_code`."""
    if isinstance(reply, ResponseError) and reply.status_code is None:
        return str(reply).startswith("UNKNOWN ")
    return isinstance(reply, TryAgainError) and bool(str(reply))


def next_reply(conversation: Conversation, encoder: Any, disable_decoding: bool) -> Any:
    reply = conversation.replies.popleft()
    if isinstance(reply, ResponseError):
        raise reply
    if disable_decoding or not encoder.decode_responses:
        return reply
    try:
        return _decoded(reply, encoder)
    except UnicodeDecodeError:
        # The library reads no more of a pipeline, and the next command must not get the rest.
        conversation.replies.clear()
        raise


def _decoded(reply: Any, encoder: Any) -> Any:
    if isinstance(reply, list):
        return [_decoded(item, encoder) for item in reply]
    if isinstance(reply, dict):
        return {encoder.decode(key): _decoded(item, encoder) for key, item in reply.items()}
    return encoder.decode(reply)


def _name(command: Command) -> str:
    """Of the command itself, if it is under a ONCE of the application's own."""
    word = command[0]
    name = (word.decode(errors="replace") if isinstance(word, bytes) else str(word)).upper()
    return _name(command[2:]) if name in ("ONCE", "PX") and len(command) > 2 else name
