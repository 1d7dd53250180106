# D1204: a pop under ONCE took a second element after a long pause

## How it showed

An outside test of the server found it. The repeat had got a job elsewhere. Once the token had gone,
the first send woke and took another.

## The cause

Each try got a fresh stamp, so none was ever late.

## The fix

A waiter knows when it last found its token unused. It accepts an offer only within the token's life
from then, and ends with UNKNOWN if the token may have come and gone.

## The test

`a_paused_nodes_waiters_take_nothing_then_or_later`.

## The cost

A wait under a token ends with UNKNOWN after a fault that outlasts tokens.
