# D273: two names were trusted that another process may have left unsynced

## How it showed

A review found both by reading. They need a file system that promises no more than POSIX does.

- `onetrip feed` synced its cursor's folder only if it had made the file itself. If the operator had
  made it, or a run that was killed, a power cut could take the name back. The next run would then
  start from now, and skip changes.
- A node that was killed just after it renamed `set-aside/next` never synced that. A later power cut
  could bring the name back beside the new data. With that state made by hand, the node failed at
  every start, since it could not move the new data in on top of the old.

## The cause

Each took a name that it could see for one that was on the disk.

## The fix

Every save of a cursor syncs its folder, and every start syncs `set-aside/` if there is one.

## The test

`saving_a_cursor_syncs_its_name_though_the_file_was_there_before` and
`a_start_syncs_what_a_killed_process_had_set_aside`. They watch the calls of `fsync`, and cut no
power.

## The cost

Up to five more syncs a second in `onetrip feed`.
