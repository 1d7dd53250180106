# H8537: a key that was kept for a waiter stalled the sweep of its shard

## How it showed

A review suspected it, and a test of the shard's rules showed it.

## The cause

The sweep began again at that key until the waiter was served. No later key was removed meanwhile,
unless a command met it.

## The fix

The sweep files the key again under the present time, and goes on.

## The test

`a_key_that_is_kept_for_a_waiter_holds_up_the_expiry_of_no_other`.

## The cost

A small write in each step of the sweep while a key is kept.
