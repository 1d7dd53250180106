# O7757: links were left on Reno where an algorithm was not allowed

**Who found it.** An outside test of the machines around a node.

**How it showed.** On a host that allows only Reno and BBR, a node that was not root ended on Reno.

**Cause.** A change of algorithm went through Reno, and ignored that its second step had failed.

**Fix.** Only a new beginning of the same algorithm goes through Reno.

**Test.** `a_connection_keeps_its_algorithm_if_it_cannot_have_the_next`.

**Cost.** None.
