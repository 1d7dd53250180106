# S3613: a password that was too long for a login was accepted

## How it showed

Found by an outside test of the operator's tools. `onetrip user password` was given 5,000 bytes, and
revoked the old password. Neither could log in, so the last admin was locked out. 0.4.0 has the bug too.

## The cause

A request before a login may have 4 KiB, and the tool did not check the length.

## The fix

Every command that reads a new password refuses one of over 3,584 bytes, which leaves room for the rest
of a `HELLO`.

## The test

`a_password_is_accepted_only_if_a_login_can_hold_it`.

## The cost

A slightly longer password, which `AUTH` alone could send, can no longer be set. One that has been set
still works.
