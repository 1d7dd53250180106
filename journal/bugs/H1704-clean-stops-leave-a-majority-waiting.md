# H1704: after clean stops, a running majority served nothing

An outside test of the known issues showed two cases that 0.3.0 had served. A region was stopped
during another's short cut, and the cut healed. Or two regions of three were stopped together, and
one was started again.

## The cause

[The fence](../fence.md) had replaced the notes of clean stops. So a stop had to fence a silent voter
at once, which cost that voter its vote, and nodes that stopped together counted as crashed.

## The fix

The notes are back once the upgrade is finalized, and a stop then fences nobody. A silent voter is
fenced once the stopped one has resumed, so that the next restart may be a crash. These rules differ
from those of 0.3.0:

- A voter confirms nothing after a later readmission of the asker, which needs no new term.
- A barred voter confirms nothing, since an election by everybody may have done without it.
- A refused connection no longer shows that a custodian has ended, since a firewall can refuse too.
  The operator names it with `--lost`.
- A leader logs no readmission that it cannot commit. That would only have kept the caller from
  resuming.

A run in between may have given a mute vote that is still on its way when the copy resumes. Such a
vote counts only in an election by everybody, which bears a minority of old disks. That region is
among them for as long as the campaign is open, since `status --wait` cannot succeed until then. This
is an argument only: the model takes an election by everybody in one step.

## The tests

Each of the eleven breaks gives a wrong answer in a scenario of its own. `crates/model/src/restarts`
now has a clean stop, the operator's word and the replacement of a voter, beside fences and
readmissions, and finds a counterexample for each of its seven breaks of the notes. It has one stop,
treats the custodians as one flag, and lets a change of members count from when it is logged.
`a_majority_that_was_stopped_together_serves_as_soon_as_one_of_it_is_back` uses real processes.

## The cost

A stop takes two more fsyncs. And one case that 0.4.0 served now waits: a minority has been silent
for under 30 s, a node is stopped, and one of its custodians restarts before it is back. To the
restarted nodes, that looks as if the silent ones had returned and served with the custodian, whose
disk then went back. So no protocol serves both that case and the first one above.
