# O7406: a job held up pipelines that never named its key

**Who found it.** An outside test of replication.

**How it showed.** While a leaderboard was renamed, connections got no reply for 5 s if they shared counters with one that
also scored on the board.

**Cause.** The leader refused the whole step without saying why. The same attempt was sent again and again, and
stayed the oldest waiter for the counters.

**Fix.** The refusal names the key. The commands ahead of the first on that key run, that one goes alone, and those
behind it stand aside.

**Test.** `a_job_holds_up_no_chain_that_does_not_name_its_key`.

**Cost.** A new variant of a step's reply.
