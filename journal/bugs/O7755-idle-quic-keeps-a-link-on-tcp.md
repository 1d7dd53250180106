# O7755: a channel that had timed out kept its link on TCP

**Who found it.** An outside test of links.

**How it showed.** After UDP had been away for half a minute, a lossy link no longer stayed on QUIC.

**Cause.** The end that only listens never noticed that its channel had ended, and ignored every request for a new
one.

**Fix.** It looks whenever it hears a signal.

**Test.** `the_end_that_only_listens_makes_a_new_offer_once_its_channel_has_ended`.

**Cost.** None.
