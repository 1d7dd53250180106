# H1801: Reads under tokens fill nearly full disks

## How it showed

An outside test of operations, on small disks. Pipelines of GET and EXPIRE, sent as the packages
send them, made a node exit within 8 s.

## The cause

A token is stored with its whole reply, and `may_grow` looked only at whether a verb writes.

## The fix

At first every such read was refused. Since [O1851](O1851-full-disks-refuse-too-much.md), its reply
is judged by its size.

## The test

`a_full_shard_stores_no_script_no_copy_of_a_value_and_no_result_of_a_job`, in the cluster tests.

## The cost

Such a pipeline is refused once its replies no longer fit.
