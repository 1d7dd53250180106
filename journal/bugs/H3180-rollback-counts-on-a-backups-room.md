# H3180: a rollback counts on room that an unfinished backup keeps

## How it shows

An outside test of the operator's tools stopped a folder backup with Ctrl-C, on disks that were 59%
full, and then ran `restore --replace`. That passed its check for room, deleted all keys, filled every
disk, and gave up after 218 s. The cluster stayed closed.

## The cause

The nodes keep an interrupted backup's cells for 15 minutes, so clearing the shards freed nothing.
The check counted the whole store as free.

## The fix

A node that keeps cells for a backup offers only the room beside its data. The rollback is then
refused with nothing changed, and says why. The tool asks again for 4 s, since each restore point
keeps cells for a moment.

Dropping the backup would let the rollback go on. But that backup may be the only copy of the data
that is about to be deleted.

A backup that begins between the check and the closing of the gates is not seen. Until an upgrade is
finalized, only the node at `--at` is asked.

## The test

`a_rollback_does_not_count_on_the_room_that_an_unfinished_backup_keeps`.

`known-issues/slow/H3180-backup-begins-just-as-a-rollback-does.py` shows what remains.

## The cost

On disks that are over half full, the operator must first finish the other backup, or wait up to 15
minutes. A refusal for want of room takes 4 s longer.
