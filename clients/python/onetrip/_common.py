"""What the blocking and the asyncio connections share."""

import contextlib
import functools
from collections.abc import Iterable, Iterator
from typing import Any

from redis.backoff import NoBackoff

from ._batches import REPEAT_FOR_S, SILENCE_S, Batch, Command, Conversation

# It is mixed into whichever class of connection the pool had.
Base: Any = object


class Repeating(Base):  # type: ignore[misc]
    """Sends each write to the socket as a batch, and keeps the replies until they are read."""

    def __init__(self, *args: Any, repeat_for_s: float = REPEAT_FOR_S, **options: Any) -> None:
        options["socket_timeout"] = max(options.get("socket_timeout") or 0, SILENCE_S)
        # While this is set, commands go straight to the socket. A subscriber's always do.
        self._is_direct = False
        super().__init__(*args, **options)
        self._conversation = Conversation(self._host_error(), repeat_for_s)
        # Each of the library's own repeats would be a new batch, with a time limit of its own.
        self._retries = self.retry, type(self.retry)(NoBackoff(), 0)
        self.retry: Any = self._retries[1]

    def register_connect_callback(self, callback: Any) -> None:
        """A subscriber does this as it takes the connection."""
        super().register_connect_callback(callback)
        self._is_direct, self.retry = True, self._retries[0]

    def deregister_connect_callback(self, callback: Any) -> None:
        super().deregister_connect_callback(callback)
        self._is_direct, self.retry = False, self._retries[1]

    def pack_commands(self, commands: Iterable[Command]) -> Any:
        """Leaves them as they are, since a batch needs their names. It encodes them itself."""
        return list(commands)

    def _encode(self, commands: list[Command]) -> Any:
        return super().pack_commands(commands)

    def _with_header(self, batch: Batch, encoded: list[bytes]) -> list[bytes]:
        """One packet carries both the header and a short command."""
        return [b"".join([*self._encode([batch.header()]), encoded[0]]), *encoded[1:]]

    @contextlib.contextmanager
    def _direct(self) -> Iterator[None]:
        self._is_direct = True
        try:
            yield
        finally:
            self._is_direct = False

    def _forget(self) -> None:
        """The library has closed the connection, and with it what was begun on it."""
        if not self._is_direct:
            old = self._conversation
            self._conversation = Conversation(old.address, old.repeat_for_s)


@functools.cache
def _mixed(mixin: type, plain: type) -> type:
    return type(plain.__name__, (mixin, plain), {})


def protect(pool: Any, mixin: type, repeat_for_s: float) -> bool:
    """Has the pool make repeating connections. False if it already did."""
    if issubclass(pool.connection_class, mixin):
        return False
    pool.connection_class = _mixed(mixin, pool.connection_class)
    pool.connection_kwargs.setdefault("repeat_for_s", repeat_for_s)
    pool.reset()
    return True
