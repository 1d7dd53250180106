# D1521: a batch that 0.3.0 had run was applied again after the upgrade

## How it showed

An outside test of upgrades sent a batch to 0.3.0, and repeated it at 0.4.0. A write behind an
`FCALL`, or behind a script that names `setresp`, ran twice. Such a script was also refused as a
repeat under `ONCE`.

## The cause

A group's token is named after its first command's place. 0.3.0 ended a round at an `FCALL`, which
it did not know, and 0.4.0 ended one at a script that it refused until the upgrade was finalized.

## The fix

This release does not run beside 0.3.0, and so refuses no such script. A gateway that starts on a
map of 0.3.0 answers `UNKNOWN` to an `FCALL` in a batch that is older than the gateway, which stops
the rest of that batch.

A node that restarts again after finalizing, within half of `once_ttl_s` of the stop, no longer
knows. That takes an application which sent `FCALL` to a release that had none.

The reproducers upgrade one node at a time, and so can no longer set their cases up.

## The test

`a_batch_that_0_3_0_may_have_grouped_otherwise_does_not_run_again`.

## The cost

None.
