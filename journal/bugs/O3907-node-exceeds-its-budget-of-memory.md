# O3907: a node takes more memory than `memory_mb`

This bug is open. A review of the documents listed it.

[The journal of the budget](../one-budget.md#what-was-not-done) says what lies outside it.

`known-issues/slow/O3907-jobs-exceed-the-budget-of-memory.py` runs four jobs at once, which took a
node with a budget of 400 MB to 554 MB. The other cases have no test.
