# W2800: an element came back into a list that LTRIM had cleared

## How it showed

An outside test of the core sent `LTRIM jobs 1 0` just after the pop of a caller that had hung up.
The popped job was in the list again afterwards. Release 0.4.0 does the same.

## The cause

A key that loses its last element keeps its loan, so the fix of
[W1209](W1209-put-back-undoes-a-deletion.md) missed the commands that clear a key by a range.

## The fix

An LTRIM or a ZREMRANGE command whose range would clear any key ends the loan, as DEL does. A
narrower range keeps it, since the loan does not say which elements are out.

## The test

`a_loan_outlasts_pushes_and_pops_but_no_deletion` and
`a_loan_ends_with_a_range_that_removes_any_member`.

## The cost

None.
