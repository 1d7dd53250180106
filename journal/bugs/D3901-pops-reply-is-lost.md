# D3901: a pop's element is lost with its reply

This bug is open. It has been a documented limit since blocking pops came.

As in Redis, a node cannot tell whether a reply that it has written was read. So it cannot put the
element back. A pop under `ONCE` keeps its reply for a repeat.

`known-issues/slow/D3901-pops-reply-is-lost.py` closes a connection with the reply unread.

## Since 0.6.0

Redis loses an element in this way too, so it stands among the differences from Redis, and is no
longer a known issue.
