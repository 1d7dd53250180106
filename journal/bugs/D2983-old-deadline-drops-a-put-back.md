# D2983: a deadline from before its push kept an element from being put back

## How it showed

An outside test of the fix of [D2405](D2405-put-back-goes-by-an-old-deadline.md) found it. The key was
made persistent and emptied while the element was out.

## The cause

The loan still had the deadline of an earlier element, which had passed.

## The fix

That of [W2982](W2982-expired-element-is-put-back.md), which tells the two deadlines apart.

## The test

`a_deadline_that_had_passed_before_the_push_does_not_drop_an_element`.

## The cost

None beyond that of W2982.
