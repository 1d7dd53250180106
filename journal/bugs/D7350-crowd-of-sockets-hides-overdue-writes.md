# D7350: after a pause, a crowd of sockets hid how old its writes were

**Who found it.** An outside test of the system's limits.

**How it showed.** A paused node with 15,000 connections ran writes that were 13 s old, over 4,766 newer ones that had
been acknowledged.

**Cause.** Four beats of a thread were taken to have seen every socket, but a look at epoll gives only 1,024. Reading
the code showed three more gaps: a task that had been woken from another thread could run many beats late, a read that
tokio put off counted as an empty socket, and the kernel's age of a connection that waits to be accepted leaves a
suspend out. The proxy's hold after a pause was a count of ten looks too.

**Fix.** A sentinel goes through epoll's queue behind the sockets, and each socket's waker keeps the time of the last
beat. The proxy calls the roll of its connections. [Arrivals](../arrivals.md) has the argument.

**Test.** `no_number_of_sockets_or_beats_makes_input_seem_younger`,
`a_read_that_the_runtime_puts_off_does_not_show_the_socket_to_be_empty` and
`a_hold_outlasts_the_hang_ups_of_a_crowd_that_has_yet_to_be_accepted`. No test suspends a machine with a connection in
its queue.

**Cost.** One allocation for each connection, and a few uncontended locks for each read.
