# Two readers

An author cannot see what a document leaves out. So two readers who knew Raft, and had never seen
this project, each read only the README, ARCHITECTURE.md and docs/protocol.md. Each had to explain
why a write on the fast path survives its leader, say where three changes of their own choosing
would go, and quote every sentence that they had read twice. The second read the text as mended
after the first, and saw the first's notes only afterwards.

| | First reader | Second reader |
|---|---|---|
| Explained why three named witnesses are enough | yes | yes |
| Gaps found in the written argument | 9 | 5 |
| Wrong statements found | 4 | 1, while checking the mended text against the code |
| Changes, of three, that the documents placed well | 2, and one in part | 1, and one in part |
| Passages read twice | 142 | 58 |
| Of those, in the README, ARCHITECTURE.md and the protocol | 17, 13 and 112 | 10, 5 and 43 |

Two people do not stumble equally often, so the fall from 142 to 58 is only a rough measure.

## What they could not explain

The first reader could follow the argument only for one change of leader, with fixed homes and no
locks. The text did not say that homes stand still during recovery, why a write that meets a lock is
replayed with the same result, or that a leader stops serving reads after a handoff. It also said
that a dead witness costs 10 ms in the example, where it costs 80 ms.

The second reader could follow all of that, but found five cases that the argument skipped: a closed
session, a tag that gets its first home during recovery, two uncommitted moves of one home, and the
earlier and the later writes of the recovered write's own session. The wrong statement was the time
between batches of reads, which is 45 ms and not 25 ms. The map of the code did not say where a key
is judged to be hot.

The code already had a rule for every gap. Neither reader found a bug in it.

## The kinds of fault

The first reader marked each passage with one or more kinds of fault: 59 were dense or ambiguous, 57
lacked a premise, 34 used an undefined term, 16 seemed to contradict another passage, and 15 had a
number without a label.

The second reader's passages were mostly of three kinds: an "it" or "its" that could mean two
things, a reason packed into one clause, and a table cell with no subject. Several were sentences
that had been written to mend the first reader's, and had gained a premise without gaining a
sentence.

The second reader mended the five gaps and 54 of the 58 passages. The other four report measurements
in the README, and were left to be rewritten with their figures. No third reader has checked the
result.
