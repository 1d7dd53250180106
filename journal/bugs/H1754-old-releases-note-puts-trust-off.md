# H1754: an old release's note of a clean stop put `trust-disks` off

The existing test `a_node_that_starts_late_has_its_say_in_the_first_settings` showed it, on folders
that 0.1.0 had left.

## The cause

Notes have the form that they had up to 0.3.0, so a node loaded an old one, and waited for its
custodians. Nothing resumes before the upgrade is finalized, so that wait protected nothing.

## The fix

A node that starts before the finalizing deletes the note, as 0.4.0 does.
