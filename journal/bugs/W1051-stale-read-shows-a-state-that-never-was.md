# W1051: a stale read found a key gone, and another alive that ended before it

## How it showed

An outside test of clocks set the leader's clock 0.45 s ahead. After `READONLY 500`, 92 of 4,598
`MGET`s of one tag found the later key gone and the sooner one alive.

## The cause

The fix of [W1006](W1006-skewed-leaders-show-a-state-that-never-was.md) left stale reads out. Their
checkpoint held expiries by the leader's date, and they judged its other keys by their own node's.

## The fix

A checkpoint carries the date of its last expiry, and reads go by that if it is later.

## The test

`a_key_that_ends_before_the_last_expiry_is_left_to_the_leader`.

## The cost

A read of such a key goes to the leader.
