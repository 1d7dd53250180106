# T885: a test asked a node before its HTTP port was open

## How it showed

`a_removed_node_that_is_emptied_does_not_help_an_old_disk_to_serve` failed twice with "Connection
refused", at load averages of about 150. One of those runs was the whole of CI, at 5e7d773. It did
not fail in 140 crowded rounds of its own.

## The cause

The lab calls a node started once its Redis port is open. The node opens its HTTP port just after
that, and the test asked for `/readyz` at once. The logs show that each node did open the port, and
that none restarted.

## The fix

The two tests that ask for `/readyz` right after a start now wait for the port as part of that
start. Their other steps and their assertions are the same. A first fix had every request wait for
the port. A review found that less strict, since it would overlook a running node whose port had
closed.
A second review found the present one as strict as the old tests.

## The test

With a pause of 300 ms planted between the two ports, that test fails in the same way without the
fix, and passes with it.

## The cost

None.
