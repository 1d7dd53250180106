# W1412: a cursor that began during a job got a part of the job's value

**Who found it.** An outside test of the core.

**How it showed.** A consumer ended with 158,216 of 405,000 members, and no error.

**Cause.** `FEED NOW` and a backup's marker could fall between the entries that stage a value.

**Fix.** A leader logs no fence while a job has staged something. A backup's marker has such a job
start again instead, since all shards must log theirs at once. Restore points give no cursor, and
leave jobs alone. Restarting jobs for `FEED NOW` would let any reader starve them.

**Test.** `no_cursor_begins_within_a_job`.

**Cost.** `FEED NOW`, and a node's first tracking connection, wait for the job. A backup may make a
job miss its deadline. The backup's part needs version 0.5.
