# H575: keys that never existed left their homes behind for good

## How it showed

A script asked whether `ban:N` existed and counted a login. Each N left a cell, even after
`FLUSHDB`.

## The cause

A write gives a home to every tag that it names, and only a deletion had a tag checked
([H19](H19-keys-that-expire-together-leave-their-homes.md)).

## The fix

A tag is checked too if it gets its first home from a write that changes nothing in it.

## The test

`keys_that_were_only_named_leave_no_homes_behind`.

## The cost

A write to a new tag looks through its own effects once more.
