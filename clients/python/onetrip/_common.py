"""What the blocking and the asyncio connections share."""

import contextlib
import functools
import socket
import struct
import threading
from typing import Any

from redis.backoff import NoBackoff

from ._batches import REPEAT_FOR_S, SILENCE_S, Call, Conversation
from ._errors import Base, FallibleCredentials, KeepingText

# Half of a token's usual life.
_GIVE_UP_FOR_S = 300.0
# Each pop that is being given up has a thread and a connection.
_room_to_give_up = threading.Semaphore(256)


class Repeating(Base):  # type: ignore[misc]
    """Sends each write to the socket in batches, and keeps the replies until they are read.

    Invariant: while `_call` is None, the socket is closed or owes no reply."""

    def __init__(self, *args: Any, repeat_for_s: float = REPEAT_FOR_S, **options: Any) -> None:
        self._new_twin = functools.partial(type(self), *args, repeat_for_s=_GIVE_UP_FOR_S, **options)
        options["socket_timeout"] = max(options.get("socket_timeout") or 0, SILENCE_S)
        if provider := options.get("credential_provider"):
            options["credential_provider"] = FallibleCredentials(provider)
        self._is_greeting = self._is_subscriber = False
        self._call: Call | None = None
        # Empty unless a whole pop is unanswered. Behind half of one, it could become part of a value.
        self._last_words = b""
        super().__init__(*args, **options)
        self._conversation = Conversation(self._host_error(), repeat_for_s)

    @property
    def _is_direct(self) -> bool:
        """Whether the library uses the socket as it is."""
        return self._is_greeting or self._is_subscriber

    @property
    def _has_socket(self) -> bool:
        return bool(super().is_connected)

    @property
    def is_connected(self) -> bool:
        """A lost WATCH is remembered until the library ends it, which it does only if connected."""
        return self._has_socket or not self._is_direct and self._conversation.is_watching

    @property
    def retry(self) -> Any:
        """Each of the library's own repeats would be a new batch, with a token of its own."""
        return self._subscribers_retry if self._is_subscriber else self._no_retry

    @retry.setter
    def retry(self, retry: Any) -> None:
        self._subscribers_retry, self._no_retry = retry, self._retry_class(NoBackoff(), 0)

    def set_parser(self, parser_class: type) -> None:
        super().set_parser(mixed(KeepingText, parser_class))

    def register_connect_callback(self, callback: Any) -> None:
        """A subscriber does this as it takes the connection."""
        super().register_connect_callback(callback)
        self._is_subscriber, self._parser.is_in_batch = True, False
        # It takes new sockets without asking for their clocks.
        self._conversation.clock = None

    def deregister_connect_callback(self, callback: Any) -> None:
        super().deregister_connect_callback(callback)
        self._is_subscriber = False

    def _begin_call(self, packed: Any) -> Call:
        """It copies the bytes, since the caller may change a buffer of its own before a repeat."""
        self._call = Call(self._conversation, packed if isinstance(packed, bytes) else b"".join(packed))
        return self._call

    def _give_up(self, call: Call) -> None:
        """A QUIT needs a sound connection, and comes too late for a reply that is on its way."""
        if command := call.giving_up():
            # No thread starts once the program is ending.
            with contextlib.suppress(RuntimeError):
                threading.Thread(target=self._send_if_room, args=(command,), daemon=True).start()

    def _send_if_room(self, command: bytes) -> None:
        if _room_to_give_up.acquire(blocking=False):
            with contextlib.suppress(Exception):
                self._new_twin()._send_alone(command)
            _room_to_give_up.release()

    def _call_outlives_disconnect(self) -> bool:
        """Another thread or task may close the pool. That ends a wait, but leaves no write in doubt."""
        call = self._call
        if call:
            call.was_disturbed = True
        return call is not None and not call.is_popping()

    def _abandon_call(self) -> None:
        """Forgets all that was begun, but for a WATCH, whose EXEC must not run unguarded."""
        if self._call:
            self._call.is_abandoned = True
            self._call.skip_rest()
        self._conversation.replies.clear()
        self._conversation.open_block.clear()


def reset_at_close(sock: Any, resets: bool) -> None:
    """After a plain close the kernel goes on sending, so a write that was given up could land minutes later."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))


@functools.cache
def mixed(mixin: type, plain: type) -> type:
    return type(plain.__name__, (mixin, plain), {})


def protect(pool: Any, mixin: type, repeat_for_s: float | None) -> None:
    """Has the pool make repeating connections, unless it already does."""
    if getattr(pool, "cache", None) is not None:
        raise ValueError("redis-py's client-side cache does not work with Onetrip; leave it out")
    options = pool.connection_kwargs
    limit_s = float(options.get("repeat_for_s", REPEAT_FOR_S if repeat_for_s is None else repeat_for_s))
    if repeat_for_s not in (None, limit_s):
        raise ValueError(f"this pool already repeats for {limit_s} s; use another pool for another `repeat_for_s`")
    if not issubclass(pool.connection_class, mixin):
        if any(pool._get_in_use_connections()):
            raise ValueError("a plain client is using this pool's connections; give onetrip a pool of its own")
        pool.connection_class, options["repeat_for_s"] = mixed(mixin, pool.connection_class), limit_s
        pool.reset()
