# S10: junk in a transaction's record locked a key for good, and spoiled backups

## How it showed

A writer swapped junk into the record of an attempt, and locked a key for that attempt. No lock
resolver could read the record, and no later backup could be restored.

## The cause

The commands that store a script, swap a setting or watch a key ran on any key that was not a system
key.

## The fix

Each runs only on its own kind of key, and a script only on the key of its own SHA-1. Both the door
and the executor check that. An attempt's id must have the form of one, so that it cannot name a
record of receipts, which would have had the same effect. [S70](S70-lock-left-out-of-the-ledger.md)
was another way to lock a key for good.

## The test

`a_command_of_one_key_runs_only_on_its_own_kind`, and
`a_writer_cannot_forge_a_token_a_home_or_a_record`.

## The cost

Storing a script hashes it once more, and from a Rust client at each door too.
