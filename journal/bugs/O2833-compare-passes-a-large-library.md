# O2833: compare.py passed a library that does not fit

## How it showed

An outside test of the clients found it. The first step of a move had no findings for a library of
300 kB, which a node refuses.

## The cause

Only the sum of the libraries was checked.

## The fix

Each library is checked too.

## The test

`test_a_library_that_is_too_large_by_itself_does_not_fit`.

## The cost

None.
