# H7614: ioredis's imports collapsed, and Python's callers starved

**Who found it.** An outside test of the packages.

**How it showed.** An import ended 303,000 of 400,000 writes in `UNKNOWN` on a busy cluster, and 27,000 of 30,000 at 300 kB/s. Ten of 110 tasks never
got a connection. `max_connections=2**31` hung the constructor. Pipelines with a message ignored `retry after`.

**Cause.** ioredis kept 4 MiB under way whatever the rate, and gave a brief repeat's share to new batches. redis-py's blocking pool has no
queue, and a list with a place for each connection. A message's refusal lacked the hint.

**Fix.** The window starts at 256 KiB, and follows what gets through in two seconds. A plain pool stays one, behind a queue, and Jedis's pool
is fair. Messages and the node's own commands repeat their batch's refusal.

**Test.** The packages' cases `import_begins_slowly_on_a_link_of_unknown_speed` and `calls_wait_for_a_connection`.

**Cost.** An import through ioredis takes four round trips to reach its full window.
