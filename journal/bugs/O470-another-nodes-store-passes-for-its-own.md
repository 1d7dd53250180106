# O470: another node's store passed for a node's own

## How it showed

A review put folders together from parts of several. One node of three was stopped, given the
`store` of a node of another cluster, and started. It ran, and the cluster never became whole. A
backup through that node succeeded, and of its 40 keys 16 had the other cluster's values and 15 were
missing. A neighbour's store was taken too, which holds other shards.

## The cause

The log names each replica's cells by a number, and every log counted from one. So any store had
cells of those numbers, and they were taken if their index lay within the log.

## The fix

A new log begins to count at a random number below 2^31. Another log's store then lacks the cells
that this one names, which is damage, and the folder is set aside. That is now checked before
anything in the store is deleted as garbage.

## The test

`another_logs_store_is_damage_and_is_left_as_it_was`. The same backup now has all 40 keys right.

## The cost

The numbers of the log's groups take up to four more bytes wherever a batch names one. The format is
unchanged, and a folder that was made before keeps its small numbers.
