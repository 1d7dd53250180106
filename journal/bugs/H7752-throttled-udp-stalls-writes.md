# H7752: throttled UDP kept stalling writes

**Who found it.** An outside test of links, with real packets.

**How it showed.** Where a policer let 2.4 Mbit/s of UDP through, large writes took 10 s or failed.

**Cause.** QUIC's backlog was judged by the bytes in flight, which leaves out the megabytes that wait in the library.

**Fix.** A channel counts what it has written and what is acknowledged. If losses have shrunk its window and the rest
would take 3 s, the path's connections are dialed again on TCP, and QUIC is refused both ways for 48 s, and then for
384.

**Test.** `a_link_is_dialed_again_rather_than_let_a_burst_trickle_through_a_policer`, and the unit test in
`quic/backlog.rs`.

**Cost.** Each new try of QUIC on such a network can still hold a burst up for some seconds.
