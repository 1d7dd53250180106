# H1802: Refused scripts fill the disks

## How it showed

An outside test of operations, on small disks. EVALs with ever new texts were refused, yet a node
exited within 10 s. SCRIPT LOAD did the same.

## The cause

Storing a script is a write of its own, and `may_grow` was false for everything but users' commands.

## The fix

Every write grows unless it is listed, and the check has moved from the session into the driver.

## The test

`a_full_shard_stores_no_script_no_copy_of_a_value_and_no_result_of_a_job`, in the cluster tests.

## The cost

SCRIPT LOAD gets TRYAGAIN on a full shard.
