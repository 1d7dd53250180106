# D1202: a hang-up behind a long pipeline went unnoticed

## How it showed

An outside test of the server found it. A client sent BLPOP and a SET of 300 kB, and left. The next
job vanished.

## The cause

The connection stopped reading at 64 KiB, and no hang-up can arrive at a full socket.

## The fix

While a pop waits, its connection reads on. At 64 MiB, or when its user's buffers are tight, the
wait ends with TRYAGAIN.

## The test

`a_connection_that_has_ended_takes_nothing`.

## The cost

A waiter may hold more of the buffers.
