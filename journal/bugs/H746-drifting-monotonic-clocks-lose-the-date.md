# H746: two nodes of three lose the date if their monotonic clocks drift (open)

## How it showed

At 0a6bb29, `onetrip-sim run --forgetful` failed `Progress` with seeds 25209871, 25211327 and
25236899. None gave a wrong answer. Each had three regions, a lasting fault that left two nodes
hearing each other, and a wrong wall clock on one of those two. Their monotonic clocks were off by up
to a fifth. Both lost the date, and refused requests until the third node was back.

Seeds 25419757 and 25427944 failed in the same way. The second has five regions, of which two were
down, so any bare majority with one wrong clock can meet this. The other 199,995 of those 200,000
schedules passed, and 50,000 of them were harsh and restless.

## The cause

Two wall clocks that disagree only bound the date, so each node counts on by its monotonic clock. A
node drops its count once its wall clock has drifted half a second from it, and takes its peer's.
In all three traces both had dropped theirs at the same time. A count that has drifted out of the
bounds is of no use either. PROMISES.md assumes that monotonic clocks run at the right speed, but the
simulator does not. We did not find out whether the fixes of D490 and D635 brought this about.

## What is left to try

A wall clock that creeps is no sign of a suspension, so a node could keep its count then. And a count
that has just left the bounds could be moved back to them, which always brings it nearer to the right
clock. With both, all five seeds and the test below pass. But no scenario then catches the break
`PeersDateBearsOutClock`, and nobody has reviewed the change, so it is not in yet.

## The test

`two_of_three_keep_a_date_beside_a_wrong_clock_though_their_monotonic_clocks_are_slow` is expected to
fail.
