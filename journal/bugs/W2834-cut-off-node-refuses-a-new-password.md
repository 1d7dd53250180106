# W2834: a cut-off node answers WRONGPASS to a new password

This bug is open.

## How it showed

An outside test of the clients found it. A password was added with `--keep-old` during a cut. The
Python package then failed at once at the cut-off node, where it waits with the old password. 0.4.0
has it too.

## The cause

`Session::log_in` goes by the node's list of users also when the node has no lease.

## The fix

It is open, and no fix was tried. Without a lease, a failed login of any user but `@node` should get
`TRYAGAIN`, and its connection should be closed, or a library takes the next `NOAUTH` as final.
`log_in` in the tests of users accepts only `OK` or `WRONGPASS` just after a cut. The operator's
tool should still say that the password may be wrong.

## The test

`known-issues/slow/W2834-cut-off-node-refuses-a-new-password.py`.
