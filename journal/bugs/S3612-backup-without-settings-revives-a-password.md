# S3612: restoring a backup of 0.1.0 brought a revoked password back

## How it showed

Found by an outside test of the operator's tools. A config's password was revoked, every folder was
emptied, and a backup of 0.1.0 was restored. The revoked password read the data, though every node had
its note.

## The cause

Such a backup has no settings, so the tool sent no `Change::Restore`, and only that consults the notes.

## The fix

The tool always sends it. For such a backup it has settings that raise nothing.

## The test

`a_backup_without_settings_brings_back_no_revoked_password`.

## The cost

None.
