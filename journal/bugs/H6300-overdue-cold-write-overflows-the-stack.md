# H6300: an overdue write to a cold tag overflowed its leader's stack

## How it showed

Five of 175 overloaded nodes aborted with a stack overflow within 15 minutes. No answer was wrong. They left no trace
of the stack, so we listed the cycles in the program's call graph, and made this one overflow in a test. The code of
0.5.0 has it too. The trial has not been run with the fix.

## The cause

A request that misses the cache, and finds no room to be parked, is tried again at once with disk reads allowed. Only
the running of a command passed that on to the store. An overdue write runs no command, but still reads its tags. So it
missed again, and was tried again, for ever. The simulator's misses come by chance, so there a later try always hit.

## The fix

Every try tells the store whether it may read the disk, before anything is read.

## The test

`an_overdue_write_on_a_cold_tag_is_refused_though_there_is_no_room_to_park_it`, which overflowed its stack before.

## The cost

None was measured: it sets one flag for each request.
