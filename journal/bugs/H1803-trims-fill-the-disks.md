# H1803: Large trims fill nearly full disks

## How it showed

An outside test of operations, on small disks. Four large ZREMRANGEBYRANKs made two nodes of three
exit.

## The cause

A large trim is a job, which writes all the members that stay once more.

## The fix

A leader drops an unfinished job once its shard is full, and refuses its write with advice to trim
in steps.

## The test

`a_full_shard_stores_no_script_no_copy_of_a_value_and_no_result_of_a_job`, in the cluster tests.

## The cost

On a full shard, a sorted set must be trimmed about 1,000 members at a time.
