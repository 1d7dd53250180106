# H7753: marks for congestion choked a link on QUIC

**Who found it.** An outside test of links, with real packets.

**How it showed.** When a router marked 1% of the packets, writes took seconds. When it dropped them, all was well.

**Cause.** Each mark shrank the window by a quarter, where 3% of losses are taken for chance.

**Fix.** The socket does not read marks, so the library stops asking for them, and routers drop packets as they do for
TCP. The rule for marks is gone.

**Test.** `a_port_does_not_see_marks_for_congestion`.

**Cost.** None.
