# D491: clocks that were wrong in turn made a majority

**How it showed.** On real processes, a minority's clocks were set a month ahead. Every second or
two they were put right, and another minority's were set ahead. Of 40 keys with a day to live, 19
were gone after 17 turns in three regions, and 31 in five.

**Cause.** Since [D9](D9-leader-with-a-fast-date-deletes-keys.md), a node goes by each
peer's latest heartbeat. If it heard that one clock had gone wrong before it heard that another was
right again, it had a majority of wrong readings for a moment. They did not even have to agree, since
the middle one counts. Its leaders then expired every key that a request or a sweep met.

**Fix.** A peer's reading that differs from its last, or that follows a silence, counts only once
all the other clocks have been read since (`node/dates.rs`). Meanwhile the node keeps its date, or
takes a peer's. A heartbeat shows no reading that is over 100 ms old, so the receiver knows how old
one can be.

**Test.** `clocks_that_are_wrong_in_turn_make_no_majority` in `crates/sim/tests/expiry/dates/`, and
the scenario `clocks_that_are_wrong_in_turn_expire_nothing` with the break `ClocksOfTwoMomentsAgree`.
The simulator's judge used to excuse any date once half of the nodes had had a wrong clock. It now
does so only if they had one at the same time.

**Cost.** When most clocks really step, the date follows one or two heartbeats later than it did. If
all step at once, requests are held for that much longer. Heartbeats keep their form.

**The review.** It changed the wrong minority at random, with cut and slow links and restarts. In 217
of 3,000 simulated runs a date was over 2 s out. The causes were
[D635](D635-clock-that-was-right-unheard-makes-a-majority.md), whose fix has senders say when their
clocks stepped, and [D636](D636-nodes-without-a-date-take-it-from-clocks-wrong-in-turn.md). After
those fixes none of 8,000 was. The judge's change excuses nothing that the old one did not. It
cannot change the verdict on a random schedule, whose wrong clocks are always the same minority.
