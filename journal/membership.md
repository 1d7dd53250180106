# Changing members without a new term

**Problem.** The fast path counts witnesses, so the set of voters must not change under it. The starting
design pauses the fast path, changes members, and resumes in a new term. An election makes the shard
unavailable for a vote and an announcement, some 200 ms, for every shard that moves.

**Choice.** `Pause`, committed; a joint-consensus swap; `Resume{voters}` in the same term, treated like any
change of rule (no fast verdict until it commits). Writes continue throughout, through the leader's commit.
The new term was there to keep old and new members' accepts apart. We get that from replica ids instead:
every answer names its replica, the client counts only the voters of its view, and it forgets its counts
when they change. `model-check.md` has the exhaustive check of this.

It also gives a shortcut: a log that ends paused holds every fast write itself, so its leader need ask no
witness. A leader that hands over logs `Pause` first, and its successor skips a round trip.

**When the leader's own replica moves.** Handing over to another region, swapping, and handing back makes
three interruptions, and cannot work with one region. Instead the leader enters the joint configuration and
hands over to its own replacement, next door, which finishes the swap.

**Hand-over.** Raft waits for the successor to confirm the last entry before telling it to stand. We send
that order right behind the entry, on the same connection, which saves a round trip (70 ms between the two
US regions). If the entry is lost the successor may lose the election, which costs time only.
