# Folded waiters, silence and put-backs

Outside tests of 0.6.0 overtook a waiter in six ways, and lost an element on its way back. The line in
the header was sound. Each bug was in something that was decided beside it.

## More waiters than a line lists

| Option | Why not |
|---|---|
| List them all. | Each push would rewrite 180 kB for 15,000 waiters. |
| A full line drops its youngest waiter and leaves a marker, which moves on after 1.5 s. | The usher cannot know of a waiter that was just dropped, so it must wait. Workers with timeouts of a second would all stand behind such a marker for their whole wait. Not built. |
| The usher writes its guests into the line. | A guest may have been served elsewhere, and would then hold the line up for 1.5 s. Only a try can check the token. Not built. |
| Every try joins the line, up to 1,024, and the usher folds those that are its guests. | Built first. Each newcomer then rewrote up to 12 kB. With 3,000 workers and timeouts of a second, on a crowded machine, 45% of the pops were refused, where 0.6.0 refused none. |
| **A newcomer to a full line writes nothing, and the usher counts it in. Nobody is dropped.** | Chosen. Such a pop waits from a round trip later, which no caller can tell from a slower first try. |

The simulator ran it with lines of one and two waiters. Of its first 98 schedules, 26 failed:

| The fault | The fix |
|---|---|
| A fold that ran again took a waiter for listed which was not. A change of leader could do the same. | A fold names the waiters that it takes for listed, and the shard counts those that it lacks. |
| A waiter that had been served was counted as folded until its reply came. That was stuck behind the write that waited for the overflow. | The usher hears when the leader's own run ends a wait, for all the pop's keys. An overflow grows only by folds. |
| Folds were repeated on a timer, and kept a clogged session clogged. | A fold is repeated only once it has failed. |

With 15,000 waiters on one key, a job took 6.8 ms of the leader's processor, against 4.3 ms with them on
500 keys. That is one run on a crowded machine. With 0.6.0 the outside test had measured 79 to 99 ms.

The simulator still runs no moves, put-backs or restores. Two more breaks were written, for a paused
usher and for a new one. Its guests come too promptly to notice either, so unit tests cover those rules.

## Silence

The usher had three timers, and each could run out against a healthy node. The one for offers is gone.
The other two count pings that were sent and polls that were made, so a pause of the leader's node
counts for nothing.

## Put-backs

| Option | Why not |
|---|---|
| No put-back: take the element only once the reply is written. | The reply names the element, so it must be reserved first. Every command on that key would wait for the caller's node. |
| No put-back, as in Redis. | There the gap is microseconds. Here it is two round trips, or the length of a fault. |
| Each node says when it has written a reply. | One more write for each pop, and a node that dies never says so. |
| Keep the element beside the value of the other type. | No worker looks there, and SET NX would have succeeded on a queue that had a job. |
| **The leader asks the borrowers when a write would change the type.** | Chosen. Pops pay nothing. |

Two leads were traced by reading:

- A backup between a pop and its put-back lacks the element. The put-back is a write that came after the
  backup, and is lost with all others. So is the job of any worker that was busy then.
- An element is put back after `UNKNOWN`. That is right, since the caller never got it and has no token
  to ask with. The page of differences now says so.
