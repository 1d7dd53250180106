# D1103: a write behind an EVALSHA_RO ran twice once the script was known

## How it showed

A review of the batch's code predicted it. The script has a `#!lua` line that lets it write, or a
bad flag, and is loaded between two sends.

## The cause

While the script was unknown, the call joined its group. Once known, its error ended the round, so
that the write behind it got another token.

## The fix

The call keeps its place, as a script that returns the error. That changes a group of 0.4.0, so it
holds only under version 0.5, and a repeat that may have met the other rule gets UNKNOWN there.

## The test

`a_script_with_flags_keeps_its_place_once_it_is_known`.
`batches_have_the_groups_and_tokens_of_0_4_0` pins all other groups.

## The cost

None.
