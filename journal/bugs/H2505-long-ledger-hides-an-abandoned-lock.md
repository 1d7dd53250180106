# H2505: a long ledger hid an abandoned lock

## How it showed

A review of the fixes for H60 and H253 found it by reading.

## The cause

The lock resolver's scan reads 16 MiB, and always began at the ledger's first cell.

## The fix

Each scan begins at a cell that the date picks. While scans are incomplete, the resolver remembers the
attempts that they miss, so two sightings are enough. `FEED NOW` still reads the whole ledger.

## The test

`scans_find_the_oldest_attempt_behind_more_than_one_of_them_reads`. The resolver's memory has none.

## The cost

With a ledger of hundreds of megabytes, such a lock still lasts for longer than 5 s.
