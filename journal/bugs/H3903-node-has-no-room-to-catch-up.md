# H3903: a node has no room to catch up

This bug is open. It was left by [the work on full disks](../full-disks.md#what-remains).

A node that was stalled for want of room cannot store what it has missed. So it cannot stand in for a
region that fails.

`known-issues/slow/H3903-node-has-no-room-to-catch-up.py` then gets no deletion through in 30 s, with
two of three regions up.
