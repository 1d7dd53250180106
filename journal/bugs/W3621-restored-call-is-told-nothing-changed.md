# W3621: after a restore, the repeat of a call was told that nothing was changed

**Who found it.** An outside test of the operator's tools.

**How it showed.** `ONCE t FCALL` ran on 0.4.0, its library was replaced, and a backup went into a new
cluster. There the repeat got the final error for a reused token, though its write had been restored.

**Cause.** A token of version 0.4 covers the library's text ([W1104](W1104-repeat-of-a-call-gets-an-error.md)).
A gateway doubted that error only shortly after its own cluster's finalizing, but a restore brings tokens
from any time and starts their lives afresh.

**Fix.** Before a gateway gives a lone call that error, it reads the first shard's gate. If a restore has
ever moved that, the answer is `UNKNOWN` until the gateway has seen the same state for a token's life.

**Test.** `a_new_cluster_doubts_the_token_of_a_call_that_a_backup_has_brought`.

**Cost.** The error takes one more read. In a cluster that has ever been restored, each gateway answers
its first such misuse with `UNKNOWN`, and others for a token's life after it.

## Batches

In 0.5.0 the doubts about a batch that 0.4.0 may have handled went by the cluster's own finalizing alone, so a
repeat ran its `FLUSHDB` again in a cluster that had been given the backup. A restore now sets that date. It is
the present for a backup of an earlier release, and else the date that the backup has, since its cluster may
have been upgraded just before. The test is
`a_repeat_runs_no_effect_again_on_the_folders_or_the_backup_of_an_earlier_release`.
