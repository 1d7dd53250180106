"""A script across shards checks nine fields, one by one, of a hash that is too large to travel.

Each try learns one name, and after eight it is refused as needing over 4 MiB.
"""
import sys
from lab import Err, Lab

CHECK = """for _, key in ipairs(KEYS) do for i = 1, 9 do
             if not redis.call('HGET', key, 'item' .. i) then return 0 end
           end end return 1"""

with Lab("huge-hash", "single-node", memory_mb=1024) as lab:
    conn, keys = lab.conn(), ["{ana}:items", "{bo}:items"]
    for key in keys:
        for first in range(0, 30000, 5000):
            pairs = [word for i in range(first, first + 5000) for word in (f"item{i}", "v" * 200)]
            assert conn("HSET", key, *pairs) == 5000
    reply = conn("EVAL", CHECK, 2, *keys)
print(f"the script answered {reply!r}")
sys.exit(int(isinstance(reply, Err)))
