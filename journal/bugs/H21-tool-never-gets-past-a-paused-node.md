# H21: the tool never got past a paused first node

## How it showed

With no password, `onetrip status --at a,b,c` failed for as long as `a` was paused.

## The cause

An address counted as working once it had accepted a connection, which the kernel does for a paused
process. Only a login showed more.

## The fix

With several addresses and no password, the tool first asks for a `PING`. It remembers the address
that worked, so a command that connects often waits only once.

## The test

`the_tool_gets_past_a_first_address_that_never_answers`.

## The cost

One more connection and round trip in that case.
