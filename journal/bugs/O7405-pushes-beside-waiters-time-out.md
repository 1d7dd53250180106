# O7405: pipelined pushes timed out beside waiters for several queues

**Who found it.** An outside test of the gateway.

**How it showed.** With 20 workers on four untagged queues, pipelines of up to five `LPUSH`es got `TRYAGAIN` with no fault.

**Cause.** The waiters' tries go before all other jobs, so a chain seldom found its keys free. When it did, an urgent waiter
made it give way, and it began again unchanged.

**Fix.** By [the one rule for chains](../chains-as-a-shortcut.md), a push that meets a waiter goes alone. So do a few commands that have waited
to share an attempt for as long as they would have taken alone.

**Test.** `a_few_commands_go_alone_while_their_keys_stay_taken` and `a_chain_answers_as_its_commands_would_alone`.

**Cost.** Such pushes run one after another. Three producers got 120 pipelines through in 35 s, against 39 to 70
before, and 300 to 500 with `CLIENT ORDER TAG`.
