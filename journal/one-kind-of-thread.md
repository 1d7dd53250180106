# One kind of thread, which reads, works and then writes

## The problem

In 0.5.0 the network threads wrote and then read, and other threads ran the workers. So whatever a
node read in one round left in the next, and a link could skip that one too. A forwarded write
visits five nodes, and waited for 7.6 to 9.5 rounds in all. A prototype with one thread a node
waited for 4.1. But a real node needs two to four threads, and [we had
expected](pacing-once.md#why-there-are-still-two-kinds-of-thread) each crossing between them to cost
a round, and a long script to hold up the sockets.

## The design

- **A thread owns nothing.** Tokio runtimes and workers are jobs, which threads take afresh in each
  round. Each begins with those of its seat, and goes on to any that nobody has begun. So there is
  no plan of who runs what, and a thread that wakes late delays nobody.
- **They meet once**, after reading. The last to finish its workers wakes the log and writes the
  links, so the others need not wait a second time.
- **Replies are written during the sync, and links after it.** Witnesses' answers then leave in the
  round that brought the write. Links do not wait for a log that takes over half a round.
- **A stuck thread loses its seat** to a spare, within 10 ms. One that meets long scripts or a hot
  key leaves the rounds with that worker, so only the first such script delays the sockets.
- **A quiet node is as before.** Each runtime has a thread that waits for its sockets.
