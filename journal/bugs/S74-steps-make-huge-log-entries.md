# S74: a writer's steps could make a log entry too large to send

## How it showed

It was found by reading. A release of some 300 kB could write over 128 MB, since each field's cell
repeats its key. Locks with chosen ids could grow one cell of the ledger without bound, and each
step writes that cell whole.

## The cause

Only the number of fields was bounded, and the ledger not at all.

## The fix

The names that a release writes are bounded by what a decision can make. A step that would grow a
cell of the ledger beyond 16 MiB gives way, and its client tries again.

## The test

`a_release_cannot_write_far_more_than_it_is_long`, and
`locks_cannot_grow_a_cell_of_the_ledger_beyond_what_the_log_carries`.

## The cost

An honest attempt waits if others have 16 MiB of keys in the same one of the 256 cells.

## The review

A release could still be too large, by the headers that it writes again
([S140](S140-release-too-large-to-send.md)).
