# S651: one record that stayed kept all later ones on the disk

## How it showed

In a unit test, a witness that held one record took 50 MB of others, which were all committed, and
could delete none of them. It would have gone on so until its disk was full. On real nodes a
read-only user kept a record for some seconds, but our flood did not keep it for longer.

## The cause

Batches of records are deleted in order, and only the records' memory had a bound. A leader drops an
orphan that only reads while readers fill its room, so a read-only user could keep a record for as
long as it kept that room full.

## The fix

A witness refuses records while its saved batches take over twice the bound on its memory, whatever
keeps them.

## The test

`a_record_that_stays_keeps_only_so_many_later_ones_on_the_disk`.

## The cost

Writes that need that witness take the ordered path until the old record has gone. So they do behind
an honest orphan, if that many bytes are written in the seconds that it stays.
