# Keeping an element that cannot go back yet

Three bugs had one cause: time alone decided how long something was kept for a popped element. Two
seconds were too short to save it from [a change of type](bugs/D8540-late-giveup-meets-another-type.md),
and 30 days too long to erase [a reply](bugs/O7360-popped-elements-outlast-erasure.md) or
[a name](bugs/O7361-put-back-keeps-a-deleted-keys-name.md). Only the chosen options were built.

## A put-back that meets another type

| Option | Why not |
|---|---|
| Hold the write for as long as a pop can be given up. | It would be refused for five minutes after every pop. |
| The packages confirm each pop. | It needs a write for each pop, since a node's memory dies with it. One crashed worker still holds the key for five minutes. |
| GIVEUP answers an error, and no more. | The answer is true, but the element is lost, since its caller has gone. |
| The GIVEUP's node tries again from its memory. | A restart loses it. |
| The element lies in the header, and the command that deletes the value pushes it. | Every deletion and expiry would be a push of up to 8 MB. |
| **A deposit in the shard, which the leader's node tries again.** | Chosen. It goes back by an ordinary write under its old token, so locks, waiters and repeats need no new rule. |

With deposits no element is lost if a change of type never waits. That would delete the inquiry of loans,
the notices of GIVEUP and the two seconds. We kept them, since they keep the element in sight: without
them `SET` with `NX` would succeed beside any paused worker, and hide its job for as long as that value stays.

A `DEL` of the other value does not end the loan. Its sender has never been shown a queue there, and a
marker is usually deleted to open the queue again. So a request runs without such a loan, which is put
back in the header afterwards. That spares each command a rule of its own.

A deposit holds commands that a node will run, so it is one of the cluster's own keys. Our first plan made
it a token, but any user can write a token of any name. A receipt stays a token, so that a rollback ends it.

## When a receipt goes

| Option | Why not |
|---|---|
| A short life, renewed while its node is out of reach. | It loses the element of a node that is in reach and stuck. |
| The node that wrote it deletes it, once the waiter's node has answered. | It stays for 30 days if the writer restarts. |
| The waiter's node deletes it. | That node does not know of it, and its write may come later than the deletion. |
| **The sweep has the waiter's node asked.** | Chosen. It needs no new message, and any leader goes on with it. |

So both records have one rule: the timer says when to ask, and only the answer removes them.

## What we got wrong

We took it that a timer starts wherever it is set. [An expiry started none](bugs/W8547-expiry-starts-no-timer.md).
We also hoped to end [W8546](bugs/W8546-put-back-enters-a-new-list-after-a-rename.md) by letting a loan follow its
queue, until we saw that this loses jobs in the commonest use of `RENAME`.
