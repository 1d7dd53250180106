# W2000: a frozen region gives stale local reads

This bug is open.

## How it shows

An outside test of the known limits froze a region with `local_reads` on. When it woke, it missed
acknowledged writes.

## The cause

Its leases go by clocks that have all stood still.

## What might fix it

Nothing can. Its memory, clocks and messages are those of a region that was never frozen, and that
one must answer by itself. Writers would have to wait for a silent holder without limit.

## The test

`known-issues/slow/W2000-frozen-node-gives-stale-local-reads.py`, which is expected to fail.
