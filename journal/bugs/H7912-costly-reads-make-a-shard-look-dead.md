# H7912: costly reads make a shard look dead

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** If all of a node's requests to a shard wait behind costly reads for 3 s, that node refuses every other command
for it.

**Cause.** A session takes its leader for silent when no request is answered, and then keeps out the cheap ones whose answers
would end the silence.

**Fix.** A leader is silent only if it sends no word at all. A session with an overdue request keeps asking for the view, which a
leader answers without running anything.

**Test.** `a_leader_that_answers_only_with_its_view_is_busy_and_not_dead`.

**Cost.** Commands for a leader that runs nothing but is in reach wait for their time, and are not refused after 3 s.
