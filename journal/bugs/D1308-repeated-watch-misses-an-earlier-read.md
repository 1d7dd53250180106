# D1308: a WATCH that was sent again did not cover an earlier read

## How it showed

Reading the packages for the same mistake found it. A pipeline had UNWATCH, WATCH and two reads, of
which the second was refused. The key changed before the repeat, and the block that followed ran.

## The cause

The repeat watched the key anew, while the first read kept its older reply. Only ioredis took that
for a lost watch if the connection stayed.

## The fix

A watch is lost if its batch keeps a reply from an earlier send.

## The test

`watch_that_is_sent_again_does_not_cover_an_earlier_read` in `clients/tests/cases.py`.

## The cost

None.
