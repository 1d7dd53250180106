# W5: TIME went backwards between scripts on one key

**How it showed.** A script that pays a coin for each millisecond since its last run paid 9,213 coins
for 7,975 ms.

**Cause.** `TIME` answered when the request had reached its gateway, and a request from a nearer
region can overtake it on the way to the leader.

**Fix.** A request that asks the time leaves it in the header of each key that it changes, and `TIME`
answers no less than what the request's keys hold. That depends on the keys alone, so it holds in a
replay, across shards and across leaders, and keeps the fast path. The leader's clock would have
cost every such script the ordered path. A time over ten minutes ahead is ignored, so that a wrong
date does not stick. A request that changes nothing, or deletes the key, leaves no time behind.

**Test.** `time_does_not_go_back_from_one_script_on_a_key_to_the_next` in
`crates/commands/tests/keyspace.rs`.

**Cost.** Only such keys' headers grow, by 7 bytes (`FORMAT_VERSION` 8), and such a script writes a
hash's header along with its fields.

**The review.** A script that deleted its key before it asked the time, and then wrote it again,
still saw `TIME` go back. The keys' times are now read before the request runs. See
`time_does_not_go_back_when_the_key_is_replaced`.

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`time_does_not_go_back_after_a_script_that_changed_nothing` shows it, and is expected to fail.
