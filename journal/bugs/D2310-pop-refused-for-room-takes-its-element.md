# D2310: A pop that is refused for want of room takes its element

## How it showed

A test of the fix for [O1851](O1851-full-disks-refuse-too-much.md) moved an element to a waiting
`BLPOP` on nearly full disks, and sent an `LPOP` just after. The waiter got `TRYAGAIN`, the `LPOP`
got nil, and the element was gone. No release had this bug.

## The cause

The leader's refusal came as an ordinary reply, which the waiter took for the final one of its
token. But the token was unused, and the leader then ran the same try by itself, ahead of the `LPOP`.

## The fix

The client turns that reply into a failure, as it does with the leader's refusal of a late write. So
the pop stays in line, and learns from its token what it has taken.

## The test

`a_waiting_pop_that_is_refused_for_want_of_room_loses_no_element`. It fails unless a waiter got its
element although its try was refused, so it cannot pass without its case.

## The cost

Such a waiter tries again several times a second, until there is room or its time is up.
