# D490: two wrong clocks that crept together took the date along

**How it showed.** Two nodes of five were killed, and the wall clocks of two others then ran half as
fast again as they should. Their date gained half a second in each second, without end. Keys with a
minute to live were gone after 41 s, and `onetrip status` named no clock.

**Cause.** With the right clocks in a minority of those that were heard, no majority agreed. A node
whose clock had crept half a second from its date then took the date from a peer, as [D9](D9-leader-with-a-fast-date-deletes-keys.md)
has it. If its own clock was near that date, it went by its own clock again. The peer could be the
other wrong node, which did the same, so each bore the other out.

**Fix.** One peer's date no longer bears out a wall clock. A node keeps its count if the peer's date
agrees with that, and otherwise counts on from the peer's. What it tells its peers is that count,
and never its wall clock's reading (`calendar.rs`).

**Test.** `wrong_clocks_that_run_away_together_do_not_take_the_date_along` in
`crates/sim/tests/expiry/dates/`, and the scenario `wrong_clocks_that_creep_expire_nothing` with
the break `PeersDateBearsOutClock`.

**Cost.** None. Heartbeats keep their form.

**The review.** It had clocks creep at up to eight seconds a second, with cut and slow links and
restarts. No date ran away, but clocks that crept in turn could take it 3 s along, which is
[D635](D635-clock-that-was-right-unheard-makes-a-majority.md).
