# D2401: an element was not put back after its key had been renamed

## How it showed

A review suspected it, and the test of loans even expected it.

## The cause

RENAME deleted its source, which ended the loan, although it had removed no element.

## The fix

The source keeps its loan, so the element goes back under the old name, as if it had been pushed
again. Following the list to its new name would need a transaction for each step.

## The test

`a_loan_outlasts_pushes_and_pops_but_no_deletion`.

## The cost

An element can come back although the renamed list has since been deleted.
