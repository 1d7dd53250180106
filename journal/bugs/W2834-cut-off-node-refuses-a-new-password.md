# W2834: a cut-off node answers WRONGPASS to a new password

## How it showed

An outside test of the clients found it. A password was added with `--keep-old` during a cut. The
Python package then failed at once at the cut-off node, where it waits with the old password. 0.4.0
has it too.

## The cause

`Session::log_in` goes by the node's list of users also when the node has no lease.

## The fix

Without a lease, a failed login of any user but `@node` gets `TRYAGAIN`. Its connection is closed,
since a library would take the next `NOAUTH` as final. The same mistake was in two more places. A node
that had missed the cluster's first user said that no password is configured, and a node that had
lost its disk went by the users in its config. `onetrip bootstrap` still fails at once, since empty
nodes learn no password by waiting.

A test of earlier fixes also found that a node with no lease answered `PUBSUB CHANNELS`, even to a
revoked password. That reply now needs the lease, as other data does.

## The test

`a_node_that_may_have_missed_a_new_password_does_not_call_it_wrong`.

## The cost

A client whose password really is wrong repeats its login for as long as its node has no majority.
