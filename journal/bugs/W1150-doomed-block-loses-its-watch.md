# W1150: the repeat of a block ran unguarded after its script could not be fetched

## How it showed

An outside test of the fixes to repeats cut a node off under a watched block with an EVALSHA. `ONCE
t EXEC` got TRYAGAIN, and its repeat overwrote a rival's gold. No release had this.

## The cause

Dooming a block drops its ops. So the watch was kept for a block with no keys, which the repeat did
not match.

## The fix

A block hashes each command's keys before anything can refuse it, and keeps that hash when it is
doomed.

## The test

`a_block_keeps_its_watch_though_its_script_could_not_be_looked_up`.

## The cost

None.
