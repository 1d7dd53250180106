"""How long a batch may be. A node says nothing until it has up to 1 MiB of one, and a long silence counts
as its death. So a batch holds what the link and the cluster get through in about two seconds."""

from ._commands import ENDS_BLOCK, Command

_LEAST_BYTES = 256 << 10
_TARGET_S = 2.0


class Window:
    def __init__(self) -> None:
        self._bytes: float = _LEAST_BYTES

    def fitting(self, commands: list[Command]) -> int:
        """How many of them go next. The rest begins neither within a block nor with a message."""
        room_bytes, is_in_block = self._bytes, False
        for place, command in enumerate(commands):
            if room_bytes <= 0 and not is_in_block and not command.is_message:
                return place
            room_bytes -= len(command.packed)
            is_in_block = (is_in_block or command.name == b"MULTI") and command.name not in ENDS_BLOCK
        return len(commands)

    def note(self, commands: list[Command], took_s: float) -> None:
        """The time of a short batch says nothing of the link's speed."""
        sent_bytes = sum(len(command.packed) for command in commands)
        if sent_bytes >= _LEAST_BYTES:
            self._bytes = max(sent_bytes * _TARGET_S / max(took_s, 0.001), _LEAST_BYTES)
