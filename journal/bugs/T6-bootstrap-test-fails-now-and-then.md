# T6: a test of the bootstrap failed on a crowded machine

## How it showed

`empty_nodes_create_a_cluster_only_when_asked` failed in one of six crowded rounds, without printing
what it had got. Both nodes that it had started logged nothing for their first 4 s.

## The cause

The test was wrong. It gave `onetrip bootstrap` 3 s, and required it to name only the node that had
not been started. But the lab counts a node as started once its port is bound, which is before it
first touches its disk.

Holding one started node's disk for 4 s gives the failure every time on the old programs: the
command rightly says `no answer from: us-east-1, eu-1`. We cannot prove that the crowded run printed
just this, but its logs fit.

## The fix

The test asks until the message is the expected one, and every try must be refused, as the single
try had to be. It does the same for `status --wait 4`, which had the same flaw. It prints each
answer.

## The test

The test now holds one node's disk during its first try, so the slow start happens in every run.

## The cost

The test takes 3 s longer.

## The review

The new test is as strict: it requires the same two messages, and that every try is refused.

`a_lab_with_a_password_and_no_tls_rejoins_a_wiped_node` had the same flaw. It took the first reply
of a node that was still starting as final, and failed on a very crowded machine. It now asks again
after `TRYAGAIN`, and still requires the value from any other reply.
