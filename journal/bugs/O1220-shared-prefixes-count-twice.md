# O1220: prefixes that a node already had were counted again

## How it showed

An outside stress test found it. A second connection with the same 150 prefixes was refused.

## The cause

The command's prefixes were added to the table's number.

## The fix

Only new ones count, under the table's lock.

## The test

`prefixes_that_connections_share_count_once`.

## The cost

None.
