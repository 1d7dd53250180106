"""Use `onetrip.asyncio.Redis` in place of `redis.asyncio.Redis`."""

import asyncio
from typing import Any

import redis.asyncio
from redis.asyncio.retry import Retry

from ._batches import Batch, Call, next_reply
from ._common import Repeating, protect, reset_at_close
from ._errors import UnknownOutcome
from ._pools import TasksQueueing, make_queueing

__all__ = ["Redis", "UnknownOutcome", "from_url"]


class _Repeating(Repeating):
    _retry_class = Retry

    async def connect(self) -> None:
        """The pool calls this for each new user. An outage is left for the next batch to wait out."""
        if self._is_direct:
            await super().connect()
            return
        if self._call or self._conversation.replies:
            await self._reset()
        try:
            await self._connect_once()
        except redis.RedisError as error:
            if not self._conversation.may_wait_out(error):
                raise

    async def disconnect(self, *args: Any, **options: Any) -> None:
        if not self._is_direct and not self._call_outlives_disconnect():
            self._abandon_call()
            self._quit()
        if self._has_socket:
            await super().disconnect(*args, **options)

    async def can_read(self) -> bool:
        return bool(await super().can_read() if self._is_direct else self._conversation.replies)

    async def send_packed_command(self, command: Any, check_health: bool = True) -> None:
        if self._is_direct:
            await super().send_packed_command(command, check_health)
            return
        if self._call:
            await self._reset()
        call = self._begin_call(command)
        try:
            await self._run(call)
        except BaseException:
            await self._reset()
            raise
        finally:
            self._give_up(call)
        self._call = None

    def _send_alone(self, command: bytes) -> None:
        """It has an event loop of its own, since the application's may be closing."""

        async def send() -> None:
            await self.send_packed_command(command)
            await self.disconnect()

        asyncio.run(send())

    async def read_response(self, disable_decoding: bool = False, *args: Any, **options: Any) -> Any:
        if self._is_direct:
            return await super().read_response(disable_decoding, *args, **options)
        return next_reply(self._conversation, self.encoder, disable_decoding)

    async def _run(self, call: Call) -> None:
        if await self._was_closed_by_node():
            await self._hang_up()
        for pause_s in call.tries(self._has_socket):
            if pause_s:
                await asyncio.sleep(pause_s)
            try:
                await self._connect_once()
                if not call.is_abandoned:
                    await self._exchange(call.batch)
            except Exception as error:
                call.note_failed_try(error)
                if call.batch.may_go_on() or call.batch.is_answered():
                    await self._hang_up()
        if not call.batch.is_answered():
            self._quit()
            await self._hang_up()
            # The event loop closes the socket in its next turn, which the caller may put off.
            await asyncio.sleep(0)
        self._last_words = b""
        call.finish()

    async def _was_closed_by_node(self) -> bool:
        # The event loop looks at its sockets in one turn, and this task comes behind them in the next.
        await asyncio.sleep(0)
        await asyncio.sleep(0)
        return self._has_socket and bool(self._reader.at_eof() or self._writer.is_closing())

    async def _connect_once(self) -> None:
        if self._has_socket:
            return
        try:
            self._is_greeting = True
            await self.connect_check_health(check_health=False, retry_socket_connect=False)
            reset_at_close(self._writer.get_extra_info("socket"), True)
            greeting = self._conversation.greeting()
            await super().send_packed_command([b"".join(greeting)], check_health=False)
            self._conversation.note_connected([await self._receive() for _ in greeting])
        except BaseException:
            await self._hang_up()
            raise
        finally:
            self._is_greeting = False

    async def _exchange(self, batch: Batch) -> None:
        self._parser.is_in_batch, self._last_words = True, b""
        try:
            for part in batch.begin_send():
                self._writer.write(part)
                if self._writer.transport.get_write_buffer_size() or self._writer.is_closing():
                    await asyncio.wait_for(self._writer.drain(), self.socket_timeout)
        except (OSError, asyncio.TimeoutError) as error:
            raise redis.ConnectionError(f"Error while writing to socket: {error!r}") from error
        self._last_words = batch.last_words()
        batch.note_header(await self._receive())
        for place in batch.places:
            batch.note_reply(place, await self._receive())
        batch.end_send()

    async def _receive(self) -> Any:
        try:
            return await super().read_response(disable_decoding=True, disconnect_on_error=False)
        except redis.ResponseError as error:
            return error

    async def _reset(self) -> None:
        self._abandon_call()
        self._quit()
        await self._hang_up()
        self._call = None

    def _quit(self) -> None:
        last_words, self._last_words = self._last_words, b""
        if last_words and self._has_socket and not self._writer.is_closing():
            self._writer.write(last_words)
            # At a reset, a load balancer may drop what it has not passed on.
            reset_at_close(self._writer.get_extra_info("socket"), False)

    async def _hang_up(self) -> None:
        self._last_words = b""
        self._conversation.epoch += 1
        if self._has_socket:
            # A plain close would wait for a silent node to take what is unsent.
            self._writer.transport.abort()
            await super().disconnect(nowait=True)


class Redis(redis.asyncio.Redis):
    """redis.asyncio.Redis, with the same arguments. It repeats a command for `repeat_for_s`, which is
    a minute by default, and then raises UnknownOutcome. A `connection_pool` that is given to it is
    changed to do the same."""

    def __init__(self, *args: Any, repeat_for_s: float | None = None, **options: Any) -> None:
        super().__init__(*args, **options)
        protect(self.connection_pool, _Repeating, repeat_for_s)
        if type(self.connection_pool) is redis.asyncio.ConnectionPool:
            make_queueing(self.connection_pool, TasksQueueing)


from_url = Redis.from_url
