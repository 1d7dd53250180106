# H7608: after one TRYAGAIN, a connection's reads voided each other for ever

**Who found it.** An outside test of the proxy.

**How it showed.** A client read one key every 10 to 40 ms, and one other command needed a repeat. Its reads then got no reply for over a minute.

**Cause.** A failed send voided every trailing send of its link, and each void send then counted as a failed one.

**Fix.** It voids only those that trail it, and no batch is sent behind a void one.

**Test.** `reads_that_trail_each_other_get_past_a_refusal`.

**Cost.** None.
