# O7404: three common pipelines took a round trip for each key

**Who found it.** An outside test of the gateway.

**How it showed.** For each of 150 keys a client sent `ZADD`, `PEXPIRE 20` and `ZCARD`, or `SCRIPT LOAD` and `EVALSHA`, or `HSET`
and `MEMORY USAGE`. Most timed out on an idle cluster.

**Cause.** A decision stopped at a collection whose life had run out on the way, and at a question about a value that it
had changed. No decision can run `SCRIPT LOAD`.

**Fix.** Lives count from the decision, `MEMORY USAGE` looks through the changes that are yet to be written, and
`SCRIPT LOAD` is sent at once, outside the connection's order. Each pipeline now takes 0.2 to 0.4 s.

**Test.** `common_pipelines_take_a_few_round_trips`.

**Cost.** None.
