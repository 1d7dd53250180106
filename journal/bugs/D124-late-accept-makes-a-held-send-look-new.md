# D124: a send on a connection that was accepted late ran again

## How it showed

A node was paused as it started, with its port open. A send under `ONCE` waited there, was repeated
elsewhere, and ran again when the node resumed after the token had gone. A disk that hangs at a
start would do the same, as would any other delay in accepting while the network threads run.

## The cause

The fix of [D8](D8-late-first-send-outlives-its-token.md) dates a connection by its handshake, until
a turn runs out of input. From then on it goes by the thread's beat. But the first read of a new
socket finds nothing, since the runtime has yet to look at it. So the date of the handshake was
replaced at once, and the beat was old enough only just after a pause of a running gateway.

## The fix

A beat counts for a connection only if it came after that connection was accepted.

## The test

`input_that_waited_to_be_accepted_is_old_though_the_first_read_misses_it`.

## The cost

For its first 0.4 s, a connection's sends are taken to be as old as the connection.
