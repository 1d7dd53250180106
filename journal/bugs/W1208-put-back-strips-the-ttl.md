# W1208: an element that was put back never expired

## How it showed

An outside test of the server found it. Eight keys of eight outlived their 5 s.

## The cause

The pop removed the key with its deadline, and a plain push made a new one.

## The fix

The pop's reply carries the deadline. The put-back restores it if it makes the key anew, and does
nothing once it has passed.

## The test

`an_element_goes_back_with_its_time_to_live`, `only_a_key_that_is_made_anew_gets_its_deadline_back`.

## The cost

About 20 bytes in each pop's token.
