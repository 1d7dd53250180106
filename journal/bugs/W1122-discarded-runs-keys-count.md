# W1122: a script with few built keys was refused for having over 256

## How it showed

An outside test of everyday use named a receipt after TIME in a long script, and ran six matchmakers
on one queue.

## The cause

A script is begun again for each key that it builds. When time or a rival changed the names, the
earlier ones still counted.

## The fix

Keys that the last run has not built are dropped. From then on TIME stands still for that request.

## The test

`a_long_script_may_name_a_key_after_the_time` and
`keys_that_a_rival_has_taken_do_not_count_against_a_script`.

## The cost

A script whose rivals keep changing its keys is tried until its deadline. A turn on its declared
keys would end that, and would hold up the rivals.
