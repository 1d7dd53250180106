# H152: a new Rust client never learnt the date while one shard was down

**How it showed.** A review of D10's fix killed one node of two in a single region. A new client
then failed a read of the other node's shards, after waiting for ten seconds.

**Cause.** A client always asked the replicas of the same shard for the date, and sends nothing
without it.

**Fix.** It picks a shard anew for each question.

**Test.** `a_new_client_learns_the_date_although_some_shards_are_down`, with real processes.

**Cost.** None.
