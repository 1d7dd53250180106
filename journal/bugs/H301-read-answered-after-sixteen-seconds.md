# H301: a read was answered after 16 s, where 10 are promised

## How it showed

It happened once, in the outside checker's run of a8cc957 with seed 91204, on five regions of two
nodes. A `STRLEN` was sent to eu-2 with nothing ahead of it on its connection. The right answer came
16.0 s later, where `TRYAGAIN` was due after 10. That breaks P18.

The read came 2 s after two killed nodes had been started again, while reads across shards were
timing out on the same key ([H300](H300-reads-across-shards-time-out-with-no-fault.md)). From 8 to
13 s after it was sent, eu-2 could reach no majority.

The checker excused the wait, since the nodes were short of cores. That does not explain it. Between
the tenth second and the answer, eu-2 gave 242 other replies, of which 173 were `TRYAGAIN` or
`UNKNOWN`.

## The cause

The history shows what came before on that key at eu-2: a pipeline of reads across shards, which had
just been answered `UNKNOWN`. Such a job stays in the coordinator until its decision is known, so
that nothing overtakes it. The `STRLEN` waited there behind it. It then went to its shard's session,
which counted 10 s afresh. So any command behind a transaction could take 20 s.

Three other waits came on top of the timeout in the same way: that of a command under `ONCE` for its
stamp, that of a refused transaction before the question to its token, and that for the date.

## The fix

The coordinator keeps the caller of a command that it passes on, and answers when the first 10 s are
up (`transaction/passed_on.rs`). A read gets `TRYAGAIN`, and a write `UNKNOWN`, since it has been
sent. It answers for a refused transaction too. A command that was held for the date goes through
the coordinator, with the time at which its client got it.

## The test

`crates/sim/tests/deadlines.rs` sends a read and a write behind a transaction while no node answers.
`a_command_that_was_held_for_the_date_gets_no_second_timeout` tests the coordinator's part of the
wait for the date. The checker's run was not repeated, since it showed the bug once and by chance.

## The cost

A write that has waited for most of the timeout may now get `UNKNOWN`, where it would have got a
late answer. A new Rust client whose first commands wait for the date now allocates its table of hot
keys, of about 400 KB. Commands that wait for nothing are not affected, and no format changes.

## The review

A command without keys, such as a step of a scan, could still wait for the date and then for its
shard, 10 s each. It now passes through the coordinator too
(`a_held_command_without_keys_gets_no_second_timeout`). By reading, a command that is passed on keeps
its stamp and its place in its pipeline, and only a read gets `TRYAGAIN` once it has been sent.

A second review found nothing wrong in that path. But its test had let the fake host take a command
without keys in every test. Now only that test may send one, and its shard is checked.
