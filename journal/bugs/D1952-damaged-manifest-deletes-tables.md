# D1952: A damaged manifest has RocksDB delete intact tables

## How it showed

A test of the fix for [D1519](D1519-refused-start-cuts-the-log.md) zeroed one sector of a lone
node's manifest. The start was refused, and of 250 values in the folder 159 were left.

## The cause

The manifest was cut at the bad record, as after a power cut. RocksDB then deleted the tables that
it no longer named, before the node found that its log did not reach back so far.

## The fix

A start first opens the store only to read it, and checks that the log reaches back to each
replica's state. Linking the tables aside whenever we cut the manifest would have missed one that
was short already.

## The test

`a_manifest_that_goes_back_further_than_the_log_costs_no_file`, in the tests of storage.

## The cost

Each start reads the manifest twice.
