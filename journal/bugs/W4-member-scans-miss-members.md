# W4: SSCAN and ZSCAN missed members that were always there

## How it showed

A full scan of 1,000 members missed up to half of them, if between two pages the collection was the
destination of a `STORE` command or a `RENAME`, or a block removed a member and added it again.

## The cause

The cursor is a serial number, and the scan goes from the newest member to the oldest. Those
commands gave members new serial numbers, which could be behind the cursor.

## The fix

A member that is added by a request which may just have removed it gets a number that depends only
on its name. These numbers lie in a range of their own, which a scan visits last. So a member that
stays in the collection either keeps its place or moves ahead of the cursor.

Numbering every member by its name would be simpler. But each added member would then touch a leaf
of its own, which makes loading a large set several times dearer, and the collections in old backups
would need converting. Starting the scan again after a rebuild would never end on a board that is
rebuilt often.

## The test

`a_scan_meets_every_member_that_is_removed_and_added_again_in_one_step` runs seven such steps, after
each page in turn and after every page.

## The cost

Members that are numbered by name take about seven more bytes each, and their leaves are less full.
A scan may return a member twice, as in Redis. Stored collections keep their form.

## The review

Some 500 scans of sets, sorted sets and hashes ran with random atomic steps between their pages, on
one shard and across shards. All ended, and none missed a member. One case was left: a script that
made a collection, scanned it, and replaced it meanwhile. Its members are now numbered by name too,
and `a_script_that_scans_a_set_of_its_own_making_meets_every_member_though_it_is_replaced` tests it.

The largest collection that one request can put in the place of another is up to 2% smaller than it
was. A script that copies a set over another by `DEL` and `SADD`, 1,000 members at a time, now meets
its limit at about 9,000 members, where it met it at about 12,000.
