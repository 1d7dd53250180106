# O7916: a blocking pop waits behind others of its connection

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** It gets `TRYAGAIN` if those have waited for `request_timeout_ms` in all. Give each worker its own connection.

**Cause.** Its first try goes by the time at which it arrived.

**Fix.** Its time counts from the answer to the pop before it, for which the node had just found its client to be there. A pop with
a token or behind `SENT` still goes by its arrival, since its client counts on that time, and repeats.

**Test.** `pops_behind_a_pop_are_served_however_long_that_has_waited_but_no_other_write_is`.

**Cost.** None.
