"""Lets a send say when it was made, so that no proxy or kernel can have it take effect late."""

import time

# A node's clock counts at least this much of what ours does.
_RATE = 0.999


class Clock:
    """A time that a connection's clock has surely reached. It errs early, also after a suspend,
    which costs one repeat."""

    def __init__(self, reading: list[int]) -> None:
        self._offset_ms = self._last_stamp_ms = float("inf")
        self.hear(reading)

    def hear(self, reading: list[int]) -> None:
        """Goes by the reading that was quickest on its way, unless this one shows that to be ahead."""
        clock_ms, date_ms = reading
        offset_ms = clock_ms - _own_ms()
        if offset_ms > self._offset_ms or clock_ms < self._last_stamp_ms:
            self._offset_ms = offset_ms
        self._skew_s = date_ms / 1000 - time.time() if date_ms else None

    def stamp_ms(self) -> int:
        self._last_stamp_ms = stamp_ms = max(int(_own_ms() + self._offset_ms), 0)
        return stamp_ms

    def date_s(self) -> float | None:
        """The cluster's date, if the node knew it."""
        return None if self._skew_s is None else time.time() + self._skew_s


def _own_ms() -> float:
    return time.monotonic() * 1000 * _RATE
