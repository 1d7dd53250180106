# D7908: what 0.6.0 had answered was replayed with other results

**Who found it.** An outside test of the upgrade from 0.6.0. No release has it.

**How it showed.** With the log held back, 0.6.0 refused `SET IFEQ`, and ran a script that fell back from `XADD` to `RPUSH`. After a crash
and a start on this program, the `SET`s had taken effect and the acknowledged pushes were gone.

**Cause.** Streams and the new options were built while 0.6.0 was thought unreleased, so they depended on the release that its requests carry.

**Fix.** They depend on `Release::V0_7`. That test also found that 0.6.0 could finalize a cluster which had nodes of this release, so
a node now refuses every dialer of 0.6.0.

**Tests.** `what_earlier_releases_have_refused_is_replayed_with_their_errors`, and
`a_dialer_is_refused_unless_it_speaks_the_required_wire_version`.

**Cost.** A cluster of 0.6.0 must stop for the upgrade even if it was never finalized.
