# S517: a read-only user broke others' scans, and could keep them from connecting

## How it showed

While a read-only user sent `SCAN 0`, an admin's cursor became invalid within seconds. By reading,
the same user could hold every connection that a node allows, on either port.

## The cause

All users shared one list of 8,192 cursors, and one bound on each port's connections.

## The fix

Read-only users have a list of cursors of their own. A tenth of each port's connections is not open
to them.

## The test

`readers_cursors_push_out_only_their_own`, `readers_leave_places_for_other_users_connections` with a
real node, and `readers_leave_places_for_other_users_clients`, which checks only the two bounds.

## The cost

A node may remember twice as many cursors. Read-only users are refused a tenth sooner.
