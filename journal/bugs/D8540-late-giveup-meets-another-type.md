# D8540: a late GIVEUP puts nothing back if its key has got another type

## How it showed

We found it while mending [D1225](D1225-put-back-meets-another-type.md), of which it is the rest.

## The cause

Once a batch's reply has been written, no node knows that its element may come back. So a write of
another type waits only for 2 s after the pop. It then ends the loan, and GIVEUP cannot tell that
from a deletion.

## The fix

It is open. Holding such a write for the five minutes in which a package may give up would refuse it
after every pop. The packages would have to confirm their pops, which was not tried.

## The test

`known-issues/slow/D8540-*`.

## The cost

None yet.
