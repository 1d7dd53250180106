# W2: the exact repeat of a block was called a different command

## How it showed

A block under `ONCE` debited a wallet. Its repeat was told "different command; nothing was changed",
because the block also had `CLIENT ID`, `INFO`, or an `EVALSHA` whose script only one of the sends
knew.

## The cause

The token's fingerprint covered what the gateway had made of the block: its own replies, and the
source in place of a known script's SHA-1.

## The fix

A block under `ONCE` carries a hash of its commands as they were sent. A command that the gateway
answers counts by its words, and a script counts by its SHA-1, so `EVAL` and `EVALSHA` of one script
are still the same. A token from an older backup is still matched by the old fingerprint.

That fingerprint covers the gateway's first answer to `CLIENT ID` or `INFO`, which no repeat has. So
the repeat of such a block from before the upgrade is still called a different command, as b542b10
itself called it. It changes nothing, and ends with the token's life. Only the hash was kept, so no
rule could tell it from a block that really is different.

## The test

`a_block_under_once_is_known_by_what_the_application_sent`.

## The cost

Such a block is about ten bytes longer, and its client hashes each of its scripts.
