# H340: a slow reader could get the bytes of a reused log file

## How it showed

By reading, in the review of H111, and then in a unit test. No node has been seen to meet it.

## The cause

A reader takes a file's handle and then reads. If its thread stands still in between, the file can be
purged, reused and overwritten. A shorter file makes raft-engine panic. A batch of the same size at
the same place even has a good checksum, since that of the entries does not name the file. We noticed
only a file that had been deleted. This was so before H111's fix too, but that reuses the latest
purged file first.

## The fix

After each read we check that the file is still in the log. If not, the entry is looked up again.

## The test

`a_slow_reader_of_a_purged_file_never_gets_what_its_reuse_has_written`.

## The cost

One short lock for each read of the log.

## The review

The entry was looked up again only twice: see
[D391](D391-purges-overtook-a-read-and-condemned-the-disk.md).
