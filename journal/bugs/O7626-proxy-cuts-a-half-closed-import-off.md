# O7626: The proxy cuts a half-closed import off

**Found by** an outside test of the proxy.

**How it showed.** 80,000 `INCR`s were sent at once and followed by a half close, as `nc -N` does. The connection ended after 3,072 replies,
with no error. Only a band of sizes failed.

**Cause.** The proxy stops reading when it has no room and 256 KiB wait. If that was all of the data, the half close lay unread for 0.5 s, and
the proxy took its own delay for a client that had waited and given up.

**Fix.** A client's silence counts only from when the proxy listens again.

**Test.** `a_half_close_that_the_proxy_reads_late_ends_no_pipeline`.
