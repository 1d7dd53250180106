# W2986: on nearly full disks, a waiter got nil beside an element

## How it shows

A test of the fixes had a `BLPOP` time out with nil, though its list had had an element for seconds.

## The cause

Since the fix of D2310, a try that is refused for want of room leaves the waiter in line, and its
timeout did not tell of the refusal.

The test had filled the list by a `BLMOVE` in a block, which skipped the check for room. By itself that
command has a token, and so is checked by the size of its reply.

## The fix

A waiter that has lost its place after accepting an offer, for whatever reason, tries once more when its
time is up. So it gets the element, or nil if that has gone, or the refusal. A blocking move in a block
is refused as `LMOVE` is.

## The test

`a_waiter_with_no_room_for_its_element_gets_no_nil_and_a_block_cannot_move_it`.

## The cost

Such a timeout is answered a round trip later.
