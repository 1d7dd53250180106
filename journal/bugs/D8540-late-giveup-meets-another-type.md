# D8540: a late GIVEUP puts nothing back if its key has got another type

## How it showed

We found it while mending [D1225](D1225-put-back-meets-another-type.md), of which it is the rest.

## The cause

Once a batch's reply has been written, no node knows that its element may come back. So a write of
another type waits only for 2 s after the pop. It then ends the loan, and GIVEUP cannot tell that
from a deletion.

## The fix

The loan stays beside the new value, and outlasts it. A put-back that meets that value is stored in the
shard as a deposit, which the leader's node tries again every few seconds. GIVEUP answers `WRONGTYPE`
then, and says that the element is kept. [The journal](../custody.md) has the options.

The write of the other type has been acknowledged by then, so the element cannot be shown while that
value stays.

## The test

`an_element_that_is_given_up_late_outlasts_a_value_of_another_type_and_a_restart`, and
`crates/commands/tests/custody.rs`.

## The cost

A key that gets another type keeps its loan, about 30 bytes, and its header stays for ten minutes after
it is deleted. A deposit costs a read and three writes about every four seconds, for as long as the other
value stays.
