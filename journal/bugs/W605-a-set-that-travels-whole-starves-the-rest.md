# W605: a set that was read in the hope that it would fit starved the rest of its request

## How it showed

With the first fix of [W570](W570-trade-between-sets-is-refused-as-too-large.md), a script that
asked one member of a set of 20,000 and 300 fields of a hash timed out, where it had taken 0.5 s.
Others ran fifty times slower. One that listed a hash of 3.8 MB beside a set of 8,000 was refused as
too large. None of this was released.

## The cause

Reading the whole set used up the step's meter, so the request lost all its guesses. Or the set took
the room of a hash that had to travel whole, and the gateway gave up without trying with less.

## The fix

Such guesses get half of a step's meter between them, which is about 5,000 members, and one that
runs out is dropped. A gateway narrows a request before it refuses it.

## The test

`a_set_that_travels_in_the_hope_that_it_fits_takes_nothing_from_a_hash`.

## The cost

None.
