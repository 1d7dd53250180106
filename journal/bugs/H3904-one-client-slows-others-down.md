# H3904: one client slows others down

This bug is open. Reviews of isolation between users found its cases.

[The page on security](../../docs/security.md#what-one-client-can-take) lists them.

`known-issues/slow/H3904-reader-holds-writers-up.py` shows what is left of
[S792](S792-readers-that-ask-the-time-starve-trades.md). A read-only user's scripts held a trade up
for 4 s. The other cases have no test.
