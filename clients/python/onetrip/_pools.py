"""Has calls wait for a connection in turn, since a failover keeps many under way.

The library's plain pool would fail them. Its blocking one has no queue, so a caller that has just given a
connection back takes it again, and it fills a list with a place for each possible connection."""

import asyncio
import contextlib
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from concurrent import futures
from typing import Any

from redis.exceptions import ConnectionError

from ._batches import SILENCE_S
from ._common import mixed
from ._errors import Base


class _Turns:
    """A semaphore that serves its oldest waiter, in a thread or in a task."""

    def __init__(self, count: int) -> None:
        self._lock, self._free = threading.RLock(), count
        self._waiting: deque[futures.Future[None]] = deque()

    def ask(self) -> futures.Future[None]:
        turn: futures.Future[None] = futures.Future()
        with self._lock:
            self._waiting.append(turn)
            self._hand_out()
        return turn

    def end(self) -> None:
        with self._lock:
            self._free += 1
            self._hand_out()

    def _hand_out(self) -> None:
        while self._free and self._waiting:
            if (turn := self._waiting.popleft()).set_running_or_notify_cancel():
                self._free -= 1
                turn.set_result(None)


class _Queueing(Base):  # type: ignore[misc]
    def reset(self) -> None:
        self._turns = _Turns(self.max_connections)
        self._longest_wait_s = self.connection_kwargs["repeat_for_s"] + SILENCE_S
        super().reset()

    @contextlib.contextmanager
    def _turn(self) -> Iterator[tuple[futures.Future[None], Callable[[Any], Any]]]:
        """Also gives a function that leaves the turn to a connection, until that is released or collected."""
        turns = self._turns
        turn = turns.ask()

        def lend(connection: Any) -> Any:
            connection.end_turn = weakref.finalize(connection, turns.end)
            return connection

        try:
            yield turn, lend
        except BaseException as error:
            if not turn.cancel():
                turns.end()
            if isinstance(error, futures.TimeoutError | asyncio.TimeoutError):
                raise ConnectionError("No connection available.") from None
            raise

    @contextlib.contextmanager
    def _ending_turn(self, connection: Any) -> Iterator[None]:
        end_turn = vars(connection).pop("end_turn", None)
        try:
            yield
        finally:
            if end_turn:
                end_turn()


class ThreadsQueueing(_Queueing):
    def get_connection(self, *args: Any, **options: Any) -> Any:
        self._checkpid()
        with self._turn() as (turn, lend):
            turn.result(self._longest_wait_s)
            return lend(super().get_connection(*args, **options))

    def release(self, connection: Any) -> None:
        with self._ending_turn(connection):
            super().release(connection)


class TasksQueueing(_Queueing):
    async def get_connection(self, *args: Any, **options: Any) -> Any:
        with self._turn() as (turn, lend):
            if not turn.done():
                await asyncio.wait_for(asyncio.wrap_future(turn), self._longest_wait_s)
            return lend(await super().get_connection(*args, **options))

    async def release(self, connection: Any) -> None:
        with self._ending_turn(connection):
            await super().release(connection)


def make_queueing(pool: Any, mixin: type) -> None:
    """It is changed in place, since the application and the library may refer to it."""
    plain: type = type(pool)
    pool.__class__ = mixed(mixin, plain)
    pool.reset()
