"""redis-py for Onetrip. Use `onetrip.Redis` in place of `redis.Redis`, and every write takes effect
once, whichever nodes fail meanwhile."""

import time
from typing import Any

import redis

from ._batches import REPEAT_FOR_S, Batch, UnknownOutcome, next_reply
from ._common import Repeating, protect

__all__ = ["Redis", "UnknownOutcome", "from_url"]


class _Repeating(Repeating):
    def connect(self) -> None:
        """An outage is left for the next batch to wait out."""
        if self._is_direct:
            super().connect()
            return
        try:
            self._connect_once()
        except (redis.ConnectionError, redis.TimeoutError) as error:
            if not self._conversation.may_wait_out(error):
                raise

    def disconnect(self, *args: Any, **options: Any) -> None:
        self._forget()
        super().disconnect(*args, **options)

    def can_read(self, timeout: float = 0) -> bool:
        return bool(super().can_read(timeout) if self._is_direct else self._conversation.replies)

    def send_command(self, *args: Any, **options: Any) -> None:
        self.send_packed_command([args])

    def send_packed_command(self, commands: Any, check_health: bool = True) -> None:
        if self._is_direct:
            super().send_packed_command(self._encode(commands), check_health=False)
            return
        encoded = None
        batch = Batch(self._conversation, commands)
        for pause_s in batch.pauses_s():
            if pause_s:
                time.sleep(pause_s)
            encoded = encoded or self._encode(batch.commands)
            try:
                self._connect_once()
                self._exchange(batch, encoded)
            except (redis.ConnectionError, redis.TimeoutError) as error:
                batch.note_lost_connection(error)
        batch.finish()

    def read_response(self, disable_decoding: bool = False, *args: Any, **options: Any) -> Any:
        if self._is_direct:
            return super().read_response(disable_decoding, *args, **options)
        return next_reply(self._conversation, self.encoder, disable_decoding)

    def _connect_once(self) -> None:
        if not self.is_connected:
            with self._direct():
                self.connect_check_health(check_health=False, retry_socket_connect=False)
            self._conversation.note_connected()

    def _exchange(self, batch: Batch, encoded: list[bytes]) -> None:
        with self._direct():
            super().send_packed_command(self._with_header(batch, encoded), check_health=False)
            for place in range(1 + len(batch.commands)):
                try:
                    batch.note_reply(place, super().read_response(disable_decoding=True))
                except redis.ResponseError as error:
                    batch.note_reply(place, error)


class Redis(redis.Redis):
    """redis.Redis, with the same arguments. It repeats a command for `repeat_for_s`, and then
    raises UnknownOutcome. A `connection_pool` that is given to it is changed to do the same."""

    def __init__(self, *args: Any, repeat_for_s: float = REPEAT_FOR_S, **options: Any) -> None:
        super().__init__(*args, **options)
        if protect(self.connection_pool, _Repeating, repeat_for_s) and self.connection:
            self.connection = self.connection_pool.get_connection()


from_url = Redis.from_url
