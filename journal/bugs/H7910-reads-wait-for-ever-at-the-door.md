# H7910: a read waits for a whole outage

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** If pipelines of untagged keys have used up a shard's credit just as it goes out of reach, reads of it get no
reply until it is back.

**Cause.** Only the session for plain commands can call a shard down, and the door lets no plain command reach it. A read waits
there with no deadline.

**Fix.** A read waits at the door for three quarters of the timeout at most, as a write does, and
[has one deadline](../one-deadline.md). The script's ten reads were answered after 7.5 s, where none had been after 30 s.

**Test.** `a_writes_wait_counts_from_its_arrival_and_a_reads_from_the_last_answer`, and the door's model in
`every_command_is_answered_in_time_while_its_shard_is_silent`.

**Cost.** A read whose connection has had no answer for 7.5 s is refused if its shard has no room, where it would have waited on.

**The room's half.** A shard's two sessions share one count of the leader's silence, and the shard is down when that reaches 3 s, however few
requests wait and in whichever session. The door then lets commands through, and the session refuses all but sixteen.

**Its test.** `a_silent_leader_is_down_however_few_requests_of_either_session_wait_for_it`.

**Its cost.** A burst that arrives late in an outage is refused at once, where it used to get 3 s of its own.
