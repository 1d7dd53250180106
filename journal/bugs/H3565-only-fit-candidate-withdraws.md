# H3565: the only voter that can win withdraws for one that cannot

This bug is fixed.

**Who found it.** The simulator, in seed 33900058 with `--harsh` at 59448381. Later changes have given
that seed another schedule.

**How it shows.** Of five regions one is dead, and the leader loses its links to two others. With
default settings, writes resumed after up to 5.3 s. Five seconds are promised.

**Cause.** The follower that the leader still reaches has the longest log. It usually hands its entries
to another candidate, which wins. If they are too many for that, it is the only voter that can win. But
the old leader campaigns too. When two campaign at the same moment, the one in the later region
withdraws, whether or not the other reaches a majority. In the test it does so twice, for a second each.

In that seed the old leader was even elected, and then resigned. A replaced node had called once after
a restart, and stayed among the mute peers for good. So ballots were still relayed across the cut.

**Fix.** A pre-candidate withdraws only for one that reaches a majority, unless it reaches none itself.
Mute peers that are no members are still not forgotten.

**Test.** `writes_resume_in_time_when_a_busy_leader_is_left_with_one_follower`.
