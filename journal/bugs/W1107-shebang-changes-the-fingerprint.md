# W1107: a repeat was refused once its `#!lua` script was known

## How it showed

An outside test of the server loaded the script between two sends of a block with its EVALSHA.

## The cause

The fingerprint was taken after the script's first line had been rewritten.

## The fix

An op remembers what was sent. Gateways of 0.4.0 know only their own fingerprint, so the active
version picks the one that is sent, and the other is tried if the token has a different one.

## The test

`a_script_with_flags_keeps_its_place_once_it_is_known` and
`requests_have_the_fingerprints_of_0_4_0`.

## The cost

A block with such a script is encoded twice.
