# O1439: a node without shards was ready during a restore

**Who found it.** An outside test of the operator's tools.

**How it showed.** It answered `/readyz` with 200, and every request with TRYAGAIN.

**Cause.** It looked only at its own replicas' gates.

**Fix.** A node with no filled replica asks the others.

**Test.** `a_node_without_shards_is_not_ready_during_a_restore`.

**Cost.** Such a node's `/readyz` takes a round trip to the furthest node.
