# D3426: renaming a queue and renaming it back lost a put-back

## How it showed

A test of the fixes to blocking pops found it, with no fault. The queue was renamed and renamed back
while the element of a caller that had gone was out. `COPY` with `REPLACE`, `SORT` with `STORE` and
the sorted sets' `STORE` commands had the same mistake. So had `GETDEL`, which removes no list.

## The cause

The first `RENAME` left the loan at the old name. The second ended it, though it replaced nothing.

## The fix

Only `DEL`, `UNLINK` and a whole trim end the loan of a key that is absent. A deadline that `RENAME`
or `COPY` brings along replaces the one that the key had lost, as that of `EXPIRE` does.

## The test

`a_queue_that_is_moved_away_and_back_keeps_its_loan_but_one_that_is_replaced_does_not` and
`a_queue_that_is_renamed_back_brings_its_deadline_with_it`. Two older cases expected the loan of an
absent key to end. The one for `RENAME` now fills the key first, and the one for `COPY` expects the
element back.

A test of this fix found that the element still expired if the queue came back without a deadline.
`RENAME` and `COPY` now bring that along too. After a `STORE` command, it keeps the deadline that it had.

## The cost

A loan does not say why its key is absent, which would take a new stored form. So the last element of
a queue also goes back after another list has been stored under the emptied name. A value of another
type waits there for up to 2 s, as that of `SET` does.
[W8530](W8530-put-back-enters-a-replacement.md) has since ended both.
