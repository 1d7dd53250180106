"""Searches the nodes' files for some bytes, also inside zstd frames."""

import ctypes
import hashlib
import itertools
import os
from collections.abc import Iterator

import lab

try:
    ZSTD = ctypes.CDLL("libzstd.so.1")
except OSError:
    lab.not_set_up("there is no libzstd.so.1")
ZSTD.ZSTD_findFrameCompressedSize.restype = ZSTD.ZSTD_decompress.restype = ctypes.c_size_t
SERIALS = itertools.count()
ROOM = ctypes.create_string_buffer(64 << 20)


def secret(size: int = 32) -> bytes:
    """New bytes each time, which lz4 leaves as they are. None is a brace, so they may stand in a key."""
    return hashlib.shake_128(b"%d" % next(SERIALS)).digest(size).replace(b"{", b"(").replace(b"}", b")")


def frames(data: bytes) -> Iterator[bytes]:
    start, at = ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value, 0
    while (at := data.find(b"\x28\xb5\x2f\xfd", at)) >= 0:
        size = ZSTD.ZSTD_findFrameCompressedSize(ctypes.c_void_p(start + at), ctypes.c_size_t(len(data) - at))
        if size <= len(data):
            length = ZSTD.ZSTD_decompress(
                ROOM, ctypes.c_size_t(len(ROOM)), ctypes.c_void_p(start + at), ctypes.c_size_t(size)
            )
            if length <= len(ROOM):
                yield ctypes.string_at(ROOM, length)
        at += 4


def holders(cluster: lab.Lab, wanted: dict) -> dict:
    """For each name in `wanted` whose bytes are in some file: those files, as paths from the lab's folder."""
    found = {}
    for node in cluster.names:
        for folder, _, names in os.walk(cluster.node(node)["data"]):
            for path in (os.path.join(folder, name) for name in names):
                try:
                    data = open(path, "rb").read()
                except OSError:
                    continue
                data = b"".join([data, *frames(data)])
                for name, value in wanted.items():
                    if value[8:24] in data:
                        found.setdefault(name, []).append(os.path.relpath(path, cluster.dir))
    return found
