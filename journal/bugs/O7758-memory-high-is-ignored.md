# O7758: a control group's `memory.high` was ignored

**Who found it.** An outside test of the machines around a node.

**How it showed.** Under a limit of 400 MiB, a node planned with all of the machine's memory.

**Cause.** It read only `memory.max`.

**Fix.** It takes the lower of the two.

**Test.** `the_lowest_memory_limit_above_the_process_counts`.

**Cost.** None.
