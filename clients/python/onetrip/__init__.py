"""redis-py for Onetrip. Use `onetrip.Redis` in place of `redis.Redis`, and every write takes effect
at most once, whichever nodes fail meanwhile."""

import contextlib
import os
import time
from typing import Any

import redis
from redis.retry import Retry

from ._batches import Batch, Call, next_reply
from ._common import Repeating, protect, reset_at_close
from ._errors import UnknownOutcome
from ._pools import ThreadsQueueing, make_queueing

__all__ = ["Redis", "UnknownOutcome", "from_url"]


class _Repeating(Repeating):
    _retry_class = Retry

    def connect(self) -> None:
        """The pool calls this for each new user. An outage is left for the next batch to wait out."""
        if self._is_direct:
            super().connect()
            return
        if self._call or self._conversation.replies:
            self._reset()
        try:
            self._connect_once()
        except redis.RedisError as error:
            if not self._conversation.may_wait_out(error):
                raise

    def disconnect(self, *args: Any, **options: Any) -> None:
        if not self._is_direct and not self._call_outlives_disconnect():
            self._abandon_call()
            self._quit()
        super().disconnect(*args, **options)

    def can_read(self, timeout: float = 0) -> bool:
        return bool(super().can_read(timeout) if self._is_direct else self._conversation.replies)

    def send_packed_command(self, command: Any, check_health: bool = True) -> None:
        if self._is_direct:
            super().send_packed_command(command, check_health)
            return
        if self._call:
            self._reset()
        call = self._begin_call(command)
        try:
            self._run(call)
        except BaseException:
            self._reset()
            raise
        finally:
            self._give_up(call)
        self._call = None

    def _send_alone(self, command: bytes) -> None:
        self.send_packed_command(command)
        self.disconnect()

    def read_response(self, disable_decoding: bool = False, *args: Any, **options: Any) -> Any:
        if self._is_direct:
            return super().read_response(disable_decoding, *args, **options)
        return next_reply(self._conversation, self.encoder, disable_decoding)

    def _run(self, call: Call) -> None:
        if self._has_socket and self._was_closed_by_node():
            self._hang_up()
        for pause_s in call.tries(self._has_socket):
            if pause_s:
                time.sleep(pause_s)
            try:
                self._connect_once()
                if not call.is_abandoned:
                    self._exchange(call.batch)
            except Exception as error:
                call.note_failed_try(error)
                if call.batch.may_go_on() or call.batch.is_answered():
                    self._hang_up()
        if not call.batch.is_answered():
            self._quit()
            self._hang_up()
        self._last_words = b""
        call.finish()

    def _was_closed_by_node(self) -> bool:
        try:
            self._parser.can_read(0)
        except (redis.ConnectionError, OSError):
            return True
        return False

    def _connect_once(self) -> None:
        if self._has_socket:
            return
        try:
            self._is_greeting = True
            self.connect_check_health(check_health=False, retry_socket_connect=False)
            reset_at_close(self._sock, True)
            greeting = self._conversation.greeting()
            super().send_packed_command([b"".join(greeting)], check_health=False)
            self._conversation.note_connected([self._receive() for _ in greeting])
        except BaseException:
            self._hang_up()
            raise
        finally:
            self._is_greeting = False

    def _exchange(self, batch: Batch) -> None:
        self._parser.is_in_batch, self._last_words = True, b""
        try:
            for part in batch.begin_send():
                self._sock.sendall(part)
        except OSError as error:
            raise redis.ConnectionError(f"Error while writing to socket: {error!r}") from error
        self._last_words = batch.last_words()
        batch.note_header(self._receive())
        for place in batch.places:
            batch.note_reply(place, self._receive())
        batch.end_send()

    def _receive(self) -> Any:
        try:
            return super().read_response(disable_decoding=True, disconnect_on_error=False)
        except redis.ResponseError as error:
            return error

    def _reset(self) -> None:
        self._abandon_call()
        self._quit()
        self._hang_up()
        self._call = None

    def _quit(self) -> None:
        last_words, self._last_words = self._last_words, b""
        # After a fork, the call is still the parent's.
        if last_words and (socket := self._sock) and self.pid == os.getpid():
            with contextlib.suppress(OSError):
                socket.setblocking(False)
                socket.send(last_words)
                # At a reset, a load balancer may drop what it has not passed on.
                reset_at_close(socket, False)

    def _hang_up(self) -> None:
        self._last_words = b""
        self._conversation.epoch += 1
        super().disconnect()


class Redis(redis.Redis):
    """redis.Redis, with the same arguments. It repeats a command for `repeat_for_s`, which is a
    minute by default, and then raises UnknownOutcome. A `connection_pool` that is given to it is
    changed to do the same."""

    def __init__(self, *args: Any, repeat_for_s: float | None = None, **options: Any) -> None:
        self._repeat_for_s = repeat_for_s
        super().__init__(*args, **options)

    @property
    def connection_pool(self) -> Any:
        return self._protected_pool

    @connection_pool.setter
    def connection_pool(self, pool: Any) -> None:
        """The library sets this before it takes a first connection."""
        protect(pool, _Repeating, self._repeat_for_s)
        if type(pool) is redis.ConnectionPool:
            make_queueing(pool, ThreadsQueueing)
        self._protected_pool = pool


from_url = Redis.from_url
