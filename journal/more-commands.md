# Floats, bits, HSCAN, read-only libraries, and counting keys

Small decisions, each made to match Redis without giving up replay or the shard's thread.

**Float increments.** Redis adds in `long double`, so 0.1 + 0.2 is 0.3 there and 0.30000000000000004
in an `f64`. Calling C would give other digits on ARM than on x86-64, and a replay must agree. We
use the 80-bit type of `rustc_apfloat`, in software. The first price, 100 steps a number, let a
block of 40,000 increments take 111 ms on a busy machine, so it is now 250.

**Long work is charged ahead.** A ration was checked after each command, which was enough while work
followed the bytes read. `LCS` of two 8 kB strings reads little and computes for 4 ms, and would
have done so only to be postponed. `Meter::charge_ahead` fails first. LCS keeps one bit for each
entry of its table, so two strings of 8 kB fit within a request's steps, where a table of lengths
would have allowed about 2 kB.

**HSCAN's cursor** must fit 53 bits, and work on any node and in scripts. A rank shifts when a field
is deleted. A prefix of the name makes one huge page of `item:000001` and its kin. A cursor kept by
the gateway, as SCAN's is, is unknown to scripts. So a field's place is a hash of its name, and each
page walks over all the names. To bound the total, a page has at least a 32nd of the fields, up to
1,000. One page of a hash of 100,000 fields took 65 ms on a busy machine, against 58 ms for `HKEYS`.

**RENAME** writes the value again, since the key is part of each cell's name, so it is limited as
any write is. An id in the header in place of the key would make it constant, within one tag only,
at the price of a new layout for all stored data.

**Read-only libraries.** Redis patches Lua for this, and we keep Lua's sources unchanged. Empty
tables that forward their reads, as we had for `_G`, cost a second lookup for every `redis.call` and
show nothing to `pairs`. Instead the build points Lua's three calls that change a table at a check
of the table's address, since the heap only grows (`guest/readonly.c`). `_G` is a real table again.

**INFO's count of keys.** A counter in each shard would put work on every write, for a figure that
is read once in 15 s. So a gateway walks the keys when it is asked (`gateway/src/key_count.rs`).
Beyond a million keys it walks one shard to its end and takes the others to be alike. With 1,600,001
keys under only 1,600 tags, that gave 1,440,000. Players each have a tag, so their spread is far
more even.

**What the comparisons with Redis found.** All of `cmsgpack` and `struct` agreed at the first try.
BITFIELD did not: Redis refuses `U8` in upper case, and saturates a `SET` of nearly -2^63 to the
field's *greatest* value. We do both now. Following [the guide to
moving](../docs/moving-from-redis.md) showed that RedisShake rounds scores, which no count of keys
would have shown.
