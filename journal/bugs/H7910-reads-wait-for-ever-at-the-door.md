# H7910: a read waits for a whole outage

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** If pipelines of untagged keys have used up a shard's credit just as it goes out of reach, reads of it get no
reply until it is back.

**Cause.** Only the session for plain commands can call a shard down, and the door lets no plain command reach it. A read waits
there with no deadline.

**Status.** It is open, and was not attempted. It belongs to the redesign of the door, which is to be built against a seeded model.

**Test.** `known-issues/slow/H7910-reads-wait-for-ever-at-the-door.py`.
