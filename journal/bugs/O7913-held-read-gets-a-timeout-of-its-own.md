# O7913: a pipeline's reads are answered after several timeouts

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** In an outage, each run of reads that waits for an earlier one takes `request_timeout_ms` more.

**Cause.** A read's time begins only when the planner lets it go.

**Fix.** Its time [counts from its arrival](../one-deadline.md), or from its connection's last answer that was no refusal. The gateway
gives up what it has sent late. The first script no longer showed the bug before this fix, since a node that is cut off now refuses
what it holds. A node that hears a majority whose shard is silent still did.

**Test.** `reads_that_wait_for_each_other_in_an_outage_share_one_timeout` and `a_command_that_is_sent_late_gets_no_timeout_of_its_own`.

**Cost.** A read that is held behind one for a silent shard has only a twentieth of the timeout left, even if its own shard serves.
