# T250: the lab did not start a node that was still dying

**How it showed.** A test killed a node by its process id, and ran `onetrip-lab fault start` at once.
The command said that it had started the node, or that the node "did not start", and the node stayed
down.

**Cause.** A process can be reaped only when its last thread has gone. Until then the lab took it to
be running, and its port still accepted connections.

**Fix.** `start` first waits for the end of a process that has been killed, has begun to exit, or was
told to end by the lab.

**Test.** `a_node_that_is_still_dying_is_started_again`.

**Cost.** None.
