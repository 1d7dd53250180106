# O4: a node that is restarted beside a lost minority never serves (open)

## How it showed

With one region of three down, a clean restart of one more node stopped the cluster until the
operator ran `onetrip trust-disks`.

## The cause

The node cannot tell its own disk from an old copy, and too few peers are left to say.

## The fix

None yet. A node that stops cleanly could leave a note that running peers vouch for. That comes
after every fix of lost data and wrong answers.

## The test

`known-issues/O4-restart-beside-a-lost-minority-waits.py` shows it, and is expected to fail.
