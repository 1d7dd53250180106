"""Use `onetrip.asyncio.Redis` in place of `redis.asyncio.Redis`."""

import asyncio
from typing import Any

import redis.asyncio

from ._batches import REPEAT_FOR_S, Batch, UnknownOutcome, next_reply
from ._common import Repeating, protect

__all__ = ["Redis", "UnknownOutcome", "from_url"]


class _Repeating(Repeating):
    async def connect(self) -> None:
        """An outage is left for the next batch to wait out."""
        if self._is_direct:
            await super().connect()
            return
        try:
            await self._connect_once()
        except (redis.ConnectionError, redis.TimeoutError) as error:
            if not self._conversation.may_wait_out(error):
                raise

    async def disconnect(self, *args: Any, **options: Any) -> None:
        self._forget()
        await super().disconnect(*args, **options)

    async def can_read(self) -> bool:
        return bool(self._conversation.replies)

    async def send_command(self, *args: Any, **options: Any) -> None:
        await self.send_packed_command([args])

    async def send_packed_command(self, commands: Any, check_health: bool = True) -> None:
        if self._is_direct:
            await super().send_packed_command(self._encode(commands), check_health=False)
            return
        encoded = None
        batch = Batch(self._conversation, commands)
        for pause_s in batch.pauses_s():
            if pause_s:
                await asyncio.sleep(pause_s)
            encoded = encoded or self._encode(batch.commands)
            try:
                await self._connect_once()
                await self._exchange(batch, encoded)
            except (redis.ConnectionError, redis.TimeoutError) as error:
                batch.note_lost_connection(error)
        batch.finish()

    async def read_response(self, disable_decoding: bool = False, *args: Any, **options: Any) -> Any:
        if self._is_direct:
            return await super().read_response(disable_decoding, *args, **options)
        return next_reply(self._conversation, self.encoder, disable_decoding)

    async def _connect_once(self) -> None:
        if not self.is_connected:
            with self._direct():
                await self.connect_check_health(check_health=False, retry_socket_connect=False)
            self._conversation.note_connected()

    async def _exchange(self, batch: Batch, encoded: list[bytes]) -> None:
        with self._direct():
            await super().send_packed_command(self._with_header(batch, encoded), check_health=False)
            for place in range(1 + len(batch.commands)):
                try:
                    batch.note_reply(place, await super().read_response(disable_decoding=True))
                except redis.ResponseError as error:
                    batch.note_reply(place, error)


class Redis(redis.asyncio.Redis):
    """redis.asyncio.Redis, with the same arguments. It repeats a command for `repeat_for_s`, and then
    raises UnknownOutcome. A `connection_pool` that is given to it is changed to do the same."""

    def __init__(self, *args: Any, repeat_for_s: float = REPEAT_FOR_S, **options: Any) -> None:
        super().__init__(*args, **options)
        protect(self.connection_pool, _Repeating, repeat_for_s)


from_url = Redis.from_url
