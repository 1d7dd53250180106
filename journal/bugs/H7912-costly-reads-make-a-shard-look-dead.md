# H7912: costly reads make a shard look dead

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** If all of a node's requests to a shard wait behind costly reads for 3 s, that node refuses every other command
for it.

**Cause.** A session takes its leader for silent when no request is answered, and then keeps out the cheap ones whose answers
would end the silence.

**Status.** It is open, and was not attempted. It belongs to the redesign of the door, which is to be built against a seeded model.

**Test.** `known-issues/slow/H7912-costly-reads-make-a-shard-look-dead.py`.
