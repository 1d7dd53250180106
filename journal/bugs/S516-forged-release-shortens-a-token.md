# S516: a writer could have another client's write run twice

## How it showed

It was found by reading, and shown on the executor. A writer locked the `ONCE` token of another's
`INCR`, and released it with a life of a millisecond. The repeat then ran again.

## The cause

The fix of [S8](S8-forged-token-aborts-leaders.md) checked the header that a release gives a token,
but not that the token was unused.

## The fix

A release leaves a token as it is if it has a reply. No decision changes such a token.

## The test

`a_release_cannot_cut_short_the_token_of_anothers_write`.

## The cost

None.
