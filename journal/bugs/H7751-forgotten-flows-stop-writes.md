# H7751: a firewall that forgot its flows stopped writes for 14 s

**Who found it.** An outside test of links, with real packets.

**How it showed.** New connections got through at once, yet no region wrote for 14 s.

**Cause.** Each connection found out by itself that it was dead. The log's waited 10 s, and an idle one began to count
only when a new leader used it.

**Fix.** When the control lane times out and the kernel has had no acknowledgement either, the peer's log and recovery
lanes are dialed again. With that evidence those lanes also time out after 3 s by themselves. Writes then stopped for
3.7 to 5.2 s, on a machine with twice as much work as cores.

**Test.** `idle_lanes_are_dialed_again_once_the_network_has_cut_the_control_lane`.

**Cost.** A real cut of over 3 s now costs the log's connections, which must warm up again.
