# W2981: a member that was put back into an emptied sorted set never expired

## How it showed

An outside test of the fix of [D2405](D2405-put-back-goes-by-an-old-deadline.md) found it. That fix
had brought a part of [W1208](W1208-put-back-strips-the-ttl.md) back.

## The cause

A sorted set that lost its last member to ZREM or ZPOPMIN did not leave its deadline in its loan.

## The fix

The deadline is noted in the one place where a key of any type becomes absent.

## The test

`a_member_goes_back_with_the_deadline_of_a_set_that_was_emptied_since`.

## The cost

None.
