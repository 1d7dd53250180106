# H2302: A node with a bad sector exits at every start

## How it showed

It was written down with D2, and left.

## The cause

Every failed call counted as a passing fault of the disk, which leaves the data alone.

## The fix

After `EIO`, the node reads the file again. If one block still fails after three seconds, while the
rest of the file and the other files can be read, that is damage, and the data is set aside. Taking
every `EIO` for damage would let an outage of several regions' volumes empty a majority.

## The test

`a_bad_sector_is_damage_but_a_disk_that_fails_everywhere_keeps_its_data`.

## The cost

After a failed call of the log, the node reads the whole log before it exits.
