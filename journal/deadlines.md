# A write's deadline

## The problem

A save in a cut-off region got `UNKNOWN`, its client hung up, and the player saved again elsewhere.
When the link returned, the old save overwrote the new one: 82 times of 82, up to 420 s late. No
check saw it, because every judge allowed a write in doubt to take effect at any later time.

## Which clock

| Option | Why not, or why |
|---|---|
| The cluster's date, with a margin | Nodes' dates may be 4 s apart, so no timeout under that could work, and wrong dates would cost more than keys' lives. |
| The shard's age, as ONCE's stamps use | It errs the wrong way. The age may lose any amount at an election, which is safe for keeping tokens. A deadline needs a clock that never loses. |
| A cluster-wide maximum of all monotonic clocks | A leader may never have heard the node that set the deadline. |
| **The receiver's own monotonic clock** (chosen) | A reading that was slow on its way only brings the deadline forward. Each term has its own clock, and clients resend everything in a new term anyway. |

A handoff keeps the term, and so must keep the clock. Starting a new clock there would have made
every write under way cost another round trip. The transferee instead counts from the last moment at
which its log ended before the entry that the old leader had its word on.

Refusing a write that arrives overdue would fail good writes after a pause or a cut, when a client's
only reading of the clock has lain in a socket. So the leader ignores it, and the client decides.

## Replays

Checking the deadline where the leader runs a write is the easy half. A record that never reached
the leader can be replayed by a successor, after reads that did not see it.

- **Wrong guess: let witnesses refuse late records, and confirm no read while they hold an overdue
  one.** A read needs any majority, and recovery takes a silent witness for a holder. So a record
  that only the cut-off region has still passes when the other two named witnesses die. The evidence
  must be on a majority's disks, or else come from all the named witnesses.
- **The time in every entry** covers the ordered path, but a fast read leaves no entry.
- **A cutoff ahead of the clock** (chosen) covers both, like a closed timestamp. Reads stay free
  while a committed one is ahead. It costs about 10 bytes every 1.25 s, and an idle shard an entry
  as often.
- **Renewing it only after recent reads** would keep idle logs still, but the first read of each
  shard would take the ordered path.
- **In a stall** that outlasts the cutoff, reads must stop, or leave a trace. They become logged
  reads, which existed already. They then conflict across regions. To avoid that, the leader could
  ask all named witnesses for their overdue records, which is a second listing protocol. We did not
  build it.

Working through a second election showed a hole that no time can close. The first successor serves a
key before its barrier, and the second finds a record on it that the first had not heard of. The
cutoff cannot move meanwhile, since completed writes are still to be replayed. Logging the keys
served would grow with the traffic, so the backlog's ids are logged, as runs.

## What the checks found

`crates/model/src/deadline.rs` has seven breaks. The simulator's judge puts each write before all
that is sent after its deadline, in the half of the schedules whose monotonic clocks run right. Of
its first ten breaks, 1,500 random schedules caught seven. A fast read without a cutoff, a growing
backlog and an extended deadline on the fast path needed scenarios.

Seed 99 then found what the model, with its one write, could not. After a restart of all nodes, two
conflicting writes both passed by doubted lists, and were replayed in the order of their ids. The
second had been overdue before the first was sent. A replay now drops its rivals.

At first the client alone knew that a write with an extended deadline must not count its records.
The simulator's check of replays objected, since it saw a fast rule and a quorum. The request now
says so itself, and the leader and the witnesses act on it.

Idle entries changed fourteen scenarios, several of which rely on a log that stands still. Scenarios
now have them only if they ask, and random schedules always do.

## ONCE's stamps stay, for now

With the defaults, a deadline of 10 s refuses a send long before its token's grace of a minute ends,
so random schedules hardly reach the stamps' refusal any more. The stamps still matter when the
timeout exceeds the grace, and for records from 0.1.0. They could go if the grace were never less
than the longest timeout that a later send may have.

## Review

**`ONCEUSED` did without a cutoff.** Only reads of users' keys waited for one. In a stall it could
answer 0 after a send's deadline, and the next leader could still replay that send.

**A frozen gateway renewed its deadlines.** It woke with its writes' time unspent, and put that on a
new reading of the leader's clock. In the scenario the old save came back after 12 s.

| Option | Why not, or why |
|---|---|
| Give up the writes when the node notices the freeze. | The view may come before the heartbeat that shows it. |
| The leader refuses a write whose date is too old. | A gateway with a wrong date could write nothing. |
| Never extend a deadline. | A new term needs a new one all the same. |
| **The date in each reading** (chosen) | A write is overdue by the old reading, so the evidence cannot come too late. A step of the date alone changes nothing, since the other clock does not leap with it. |

Our first version told the writes from before the freeze by their deadlines. Fourteen of 4,000 fresh
schedules then did not settle, since an owner with a long timeout refused the fresh writes of a
gateway with a short one.

**A frozen leader that nobody can replace** loses the time from its term's clock, and that stays
open. Until it hears anybody it cannot know. It could make up the time afterwards, but a suspension
looks to it like a step of the date, and every such step would then fail writes. A gateway that
still runs gives its writes up in time, so this takes a copy that was already on its way.

We found no way to lose a completed write. A rival that a replay drops lacks all the witnesses of a
completed one, which is more than doubted lists are forgiven. A flush is never replayed, and a read
across shards is confirmed by an entry that has a cutoff.

On five regions, clients had no error through a kill, a clean stop and changes of the timeout to
60 s and 1.5 s. In a stall of 20 s, writes stayed at the floor, and reads went from 178 to 319 ms
once the cutoff had lapsed. One pipeline of 800,000 `SET`s had no error. The first write after a
pause of its node may get `TRYAGAIN`, since its socket cannot show when it came. An idle shard's
entries count towards the retained log like any others, so that stays bounded.
