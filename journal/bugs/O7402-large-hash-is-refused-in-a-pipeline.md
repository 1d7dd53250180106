# O7402: a large hash could not be read behind a write

**Who found it.** An outside test of the gateway.

**How it showed.** `HGETALL` of 5 MB got a final error about other shards if a `SET` was pipelined ahead of it, and its token
kept that error. So did a hash of 20 KB among 300 such.

**Cause.** A chain's last command, or one that had lacked data too often, fell through to the rules for a transaction,
which refuse what cannot travel.

**Fix.** By [the one rule for chains](../chains-as-a-shortcut.md), a shared attempt refuses nothing. The command goes alone.

**Test.** `a_large_hash_is_read_behind_a_write`.

**Cost.** None.
