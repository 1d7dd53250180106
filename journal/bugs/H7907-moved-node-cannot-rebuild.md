# H7907: a moved node could not start on an empty disk after `node place`

**Who found it.** An outside test of the operator's tools. No release has `region move`.

**How it showed.** The node exited at each start, and said that its config disagreed with the cluster.

**Cause.** Its config names the place that it was added in. A node without a map accepted that only while the place kept its name.

**Fix.** A name that the config's own list lacks is wrong only if it now is another region's.

**Test.** `regions_move_to_other_places_but_no_majority_to_one` has the case, and fails on the earlier program.
