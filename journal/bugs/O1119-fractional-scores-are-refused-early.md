# O1119: listing fractional scores was refused at 35,000 members, where the limit says 85,000

## How it showed

A check of the table of limits found it.

## The cause

The C library printed such scores, at 100 steps or more each.

## The fix

Under version 0.5, scores from 0.0001 to 1e17, zero and infinity are printed with 128-bit integers,
for 16 steps. Others cost what they did.

## The test

`as_many_members_are_listed_with_fractional_scores_as_the_limits_say` and
`everyday_doubles_are_printed_as_by_the_c_library`.

## The cost

None.
