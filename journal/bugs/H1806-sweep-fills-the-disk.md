# H1806: A sweep fills the disk

## How it showed

An outside test of operations, on small disks. Deleting a quarter of the keys made a store of text
grow until the disk was full.

## The cause

A sweep moved values from blob files into tables, which compress less well. Its step was a tenth of
the store, whatever was free.

## The fix

Within the reserve, values stay in blob files. A step takes at most a third of the unclaimed room,
and reserves it. A small disk gets small blob files, so that one of them fits.

## The test

`a_sweep_waits_for_room_and_reserves_it` and `within_the_reserve_a_sweep_leaves_values_in_blob_files`.
Each fails without its rule. They fill no real disk, so the outside script was rerun too.

## The cost

Sweeps take more steps on a disk that is short of room.
