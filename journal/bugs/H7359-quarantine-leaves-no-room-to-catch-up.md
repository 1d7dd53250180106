# H7359: a node's own quarantined data left it no room to catch up

**Who found it.** An outside test of storage.

**How it showed.** One bit flipped on a node whose disk was a little over half full. It set its folder aside, and then gave up copy after copy
for lack of room. The manual said to delete that folder once `verify` passed, which it never did.

**Cause.** The quarantined store stays on the same disk, and the latest copy was never deleted.

**Fix.** If a copy of a shard has lacked room, and every shard of the cluster has a leader that serves, the node deletes the store and the log
of its oldest quarantined copy. Such a leader has every acknowledged write. The copy's other files stay, so the node still refuses to create a new
cluster. Asking only about the node's present shards would not do, since it may have held others.

**Test.** `data_that_was_set_aside_gives_way_to_the_copies_that_replace_it`. No test covers a shard without a leader.

**Cost.** On such a disk the damaged files can no longer be examined.
