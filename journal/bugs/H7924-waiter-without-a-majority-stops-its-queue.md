# H7924: a waiter whose node had no majority stopped its queue

**Who found it.** An outside test of the fixes to blocking pops, which had brought it.

**How it showed.** A region lost all its links but that to the leader. Its waiter under `ONCE` then kept every younger one from being served.

**Cause.** Offers no longer time out, and the node still answered pings. Before accepting, the waiter read its token, which never ended.

**Fix.** While it reads, it keeps asking its connection, and declines as soon as that has no lease. Reading the gate no longer makes it deaf either.

**Test.** `a_waiter_whose_node_reaches_only_the_leader_holds_up_no_other`.

## Found with it: a held PUBLISH outlived a revocation

A message that waited behind a write went out after its user had been removed, as in 0.6.0. Its login is now checked again as its turn
comes, and `writes_that_were_held_back_do_not_start_once_their_password_is_revoked` has the case.
