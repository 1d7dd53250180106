# W1116: FCALL ran a function whose name differs in case

## How it showed

An outside test of everyday use registered `grant` and `GRANT` in one library.

## The cause

Duplicates within a library were sought by the exact name, but calls ignore case.

## The fix

Such a library is refused. In one that is stored already, the exact name wins.

## The test

`names_that_differ_only_in_case_are_refused_or_else_told_apart`.

## The cost

None.
