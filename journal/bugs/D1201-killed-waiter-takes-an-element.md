# D1201: a pop whose connection the node had closed took the next element

## How it showed

An outside stress test found it. Twenty jobs of twenty vanished when they were pushed just after
CLIENT KILL.

## The cause

The pop lived on while the connection lingered, and an element counted as delivered once it was in a
channel.

A connection also took its pop's reply before it read its socket, and so wrote that reply to a
client whose hang-up had already arrived. That may be how twelve elements vanished in the outside
check of 0.3.0, whose records do not say.

## The fix

Every end of a connection detaches its session at once. The reply comes with a handover, which is
completed when its last byte is written, and otherwise has the element put back. The socket is
checked before the reply is taken.

## The test

`a_connection_that_has_ended_takes_nothing`.

## The cost

One system call for each turn of a connection that has a pop under way.
