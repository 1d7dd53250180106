# H1752: overlapping clean restarts wait for a silent region

This is open. An outside test cut one region of three off, stopped the other two in turn, and started
them again. They served nothing, where 0.4.0 had served and had promised to.

## The cause

A stop [no longer fences](H1704-clean-stops-leave-a-majority-waiting.md#the-cost) a silent region.
The second stop voids the first one's note, and has no custodian for a note of its own.

## What could be done

After a crash of the custodian, no protocol serves both this case and the one that H1704 fixed. After
its clean stop, one might. It could save its counts in a note, and the two could resume together.
That needs a new rule for `trust-disks`, which could let the custodian serve with the silent region
behind the other's back. It has not been modelled or built.

## The test

`overlapping_clean_restarts_do_not_wait_for_a_silent_region` is expected to fail.
