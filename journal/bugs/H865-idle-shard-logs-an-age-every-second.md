# H865: an idle shard logged its age every second while a drop of tokens waited

**How it showed.** At 9c18509, `onetrip-sim run --forgetful` failed `Settles` with seed 28050890,
one of 200,000: "n0 has not stored all that is committed". No answer was wrong, and nothing was
stuck. The idle shards each logged an entry a second, and the stores took each entry up to a second
late, so no look in a minute found every store level with its log.

**Cause.** Before a leader drops tokens, an age at least half the usual grace beyond their lives
must have been committed for a quarter of that grace
([D8](D8-late-first-send-outlives-its-token.md), [H121](H121-new-sends-are-refused-as-late.md)). For
as long as that was not so, it logged a new age every second. Ages that are too low do not help, and
nor does any after the first that is high enough. With the default settings that went on for 15 s,
or for 41 s if a token had asked for a very short life, as here. It came with the fix of D8.

**Fix.** The leader logs an age for a drop only if the last in its log is too low and the present
one is high enough (`may_drop` in `replica/leader/tail/tokens.rs`). The condition for the drop
itself is unchanged, and so is the simulator's judge.

**Test.** `a_drop_that_waits_for_the_usual_grace_logs_one_age` fails without the fix. The seed
passes with it.

**Cost.** On an idle shard, the age that clients have heard at a drop is up to a quarter of a grace
older than it was. New sends still have the half of a grace that the rule is meant to leave them. If
an idle shard's leader changes during the wait, the age loses more, so the tokens are kept longer.

**The review.** It was reviewed by reading only. A new leader notes the committed age at its first
tick, so a drop never waits for an age that will not be logged.

**Not explained.** In the same schedule, one shard's lead was handed between three nodes about every
0.4 s for 17 s, and then came to rest. Its log held 1,500 bytes, and its delay for placement was a
fifth of the default. We did not find out why the nodes disagreed about the best place.
