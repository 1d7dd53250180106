# O1212: a pop behind another in a batch timed out early

## How it showed

An outside test of the packages found it. Pops of 12 s and 8 s were both answered after 12 s.

## The cause

The batch's age was taken for the time that each of its pops had waited.

## The fix

A pop that follows another keeps the time at which it began under a token, once it is repeated or
asks to be.

## The test

`a_pop_behind_another_in_a_batch_gets_its_whole_time`.

## The cost

Two writes for each repeat of such a pop. If its connection is lost in its first 10 s, it waits up
to that much longer.
