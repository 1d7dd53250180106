# S3611: a note of revoked passwords that could not be read was ignored

## How it showed

Found by an outside test of the operator's tools. A copy of `onetrip.toml.cluster` had a byte order
mark, was in UTF-16 or was cut short. Nothing complained, a restore brought a revoked password back, and
the node replaced the file.

## The cause

The node took every failure to read the note for an empty note.

## The fix

The note is read as the config is. If that fails, the node still starts, since a power cut just after a
copy can empty the file. It logs an error, leaves the file alone, and writes its own note beside the
data folder. Asked for its seed, it answers `Done`, and the restore stops and names the node. Where both
places list one cluster, the newer list counts.

## The test

`a_restore_heeds_a_note_in_utf_16_and_waits_for_one_that_is_damaged`.

## The cost

The operator must mend or delete the file, and restart that node, before another cluster's backup can be
restored. No message has a new form.
