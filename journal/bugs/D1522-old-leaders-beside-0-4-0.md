# D1522: leaders of 0.3.0 dropped scripts and keys that 0.4.0 had acknowledged

## How it showed

An outside test of upgrades showed three cases while both releases ran. A loaded `#!lua` script was
gone after its leader's crash, another could not be loaded, and a restore lost a key that a job had
marked.

## The cause

0.4.0 changed the result of storing such a script, and the cells of backups, with no version to
guard either.

## The fix

The two releases that disagreed no longer meet. This release refuses 0.3.0 as a peer, and gives
0.4.0's results until the upgrade is finalized. That ends the cases rather than mending them for
users of 0.4.0, who can go straight from 0.3.0 to this release with all nodes stopped. The
reproducers can no longer set up beside 0.3.0, so we ran them beside 0.4.0.

## The test

`folders_keep_the_old_formats_until_every_node_takes_part_in_finalizing`, and the tests of the
folders that 0.3.0 and 0.4.0 stored.

## The cost

The upgrade from 0.3.0 needs a stop.
