# W7601: an operator's change lay in wait, and a lost finalizing crashed a majority

**Who found it.** An outside test of the operator's tools.

**How it showed.** The node that ran `user password` was killed. The old password worked for over 30 s more, until somebody
ran `config get`. After a finalizing was lost in the same way, `onetrip upgrade` said that the cluster could go back. On 0.5.0,
`user list` then read the stored map and crashed each node that it asked.

**Cause.** A change commits the map to a hidden key, and only its author then spread it. `upgrade` went by the nodes' maps.

**Fix.** Every node that stores that key looks at it four times a second, and spreads a newer map. `status` says that the
cluster can go back only after it has read the stored map, and otherwise says that it does not know. Finalizing now
returns as other changes do, once no node can serve by the old map. [The options](../changes-without-their-author.md).

**Test.** `a_change_of_users_or_settings_outlives_its_author` and `a_change_of_nodes_or_regions_outlives_its_author`.

**Cost.** Four local reads a second, on the replicas of one shard. Between the last upgrade and finalizing, `status` takes
one more round trip. A store gets an entry 250 ms after its commit, or up to 10 s if its shard has very many sessions.
