# W1125: a demoted user's repeat got NOPERM, though it had run

## How it showed

An outside test of the client packages made a user read-only between two sends.

## The cause

Rights are checked before the token is asked.

## The fix

In a repeated batch, an unanswered command gets UNKNOWN in place of NOPERM. A read-only user may not
ask a token for its reply, since that is a write.

## The test

`a_user_who_may_no_longer_write_is_not_told_that_nothing_has_run`.

## The cost

None.
