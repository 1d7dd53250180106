# H746: two nodes of three lost the date if their monotonic clocks drifted

**How it showed.** At 0a6bb29, `onetrip-sim run --forgetful` failed `Progress` with seeds 25209871,
25211327, 25236899, 25419757 and 25427944, of 200,000. None gave a wrong answer. Each had a lasting
fault that left a bare majority hearing each other, and a wrong wall clock among them. Their
monotonic clocks were off by up to a fifth. All lost the date, and refused requests until another
node was back.

**Cause.** Two wall clocks that disagree only bound the date, so each node counts on by its monotonic
clock. A node dropped its count once that had drifted half a second from its wall clock or out of
the bounds, and took its peer's. If the peer had dropped its own too, nothing brought either back.

**Fix.** A node that finds no peer's date within the bounds goes on with its own count. If that has
left the bounds by up to a second, it is moved to the nearer one (`node/dates.rs`). The right date
lies within the bounds, so a wrong clock cannot pull the count away from it, however slowly it
creeps. The rule does not hold once the wall clock has stepped, which may mean a suspension
([D710](D710-suspended-machine-goes-by-its-old-date.md)).

A first version kept the count whenever the wall clock had only crept. But then a node that was cut
off went by a drifting count without limit, and never preferred a peer's date. The rule that is in
applies only where a node would otherwise have no date, and only while it hears a majority's clocks.

**Test.** `two_of_three_keep_a_date_beside_a_wrong_clock_though_their_monotonic_clocks_are_slow` and
`counts_that_drift_out_of_the_bounds_are_moved_back` in `crates/sim/tests/expiry/dates/` fail
without the fix, and the five seeds pass with it. Its limits are guarded by
`a_wrong_clock_that_creeps_does_not_take_its_own_count_along`, and by the scenario
`frozen_machine_does_not_count_on` with the break `CountOutlivesSuspension`.

**Cost.** None. Heartbeats keep their form. Counts that both drift over a second out of the bounds
while the nodes do not hear each other are still dropped. PROMISES.md assumes that monotonic clocks
run at the right speed.

**A fresh sweep.** Of 37,500 `--forgetful` schedules from seed 26000000, and 12,500 harsh and restless
ones from 26200000, one failed. Seed 26202478 fails `Progress` at b551501 too, and gives no wrong
answer. Dates play no part in it. It is [H755](H755-a-full-log-serves-near-gateways-first.md).

**The review** read the rule against clocks that creep or are wrong in turn, and against suspensions
that are short or are slewed away, and found nothing.
