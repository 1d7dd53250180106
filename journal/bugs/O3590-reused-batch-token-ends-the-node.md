# O3590: a batch's token that was used for other commands ended the node

## How it showed

An outside test of the core sent `SCAN` in a batch, and then `FEED NOW` under the same token. Each
node that got the second batch panicked. `RANDOMKEY` could likewise get the reply of a `DBSIZE`, and
`FLUSHDB` the `OK` of another effect, without running. No release had this.

## The cause

What a command settled under its batch's token had a fingerprint without the command's words. `FEED`
took whatever it got back for its own encoded parts.

## The fix

The fingerprint of a read's reply, of an effect's turn and of a message's turn covers the command's
words, so another command gets the error of a reused token. No settled value is taken apart without
a check of its form.

## The test

`a_token_that_is_used_for_other_commands_gives_them_an_error`.

## The cost

Those commands' words are hashed.
