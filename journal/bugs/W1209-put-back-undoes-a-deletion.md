# W1209: an element came back after a DEL, a flush or a rollback

## How it showed

Outside tests of the server and of backups found it. The waiter's node was cut off or paused, and
put the element back when it returned.

## The cause

The put-back was a plain push, which knew nothing of what had happened to the key.

## The fix

The pop leaves a loan in the key's header, which whatever removes the key ends. The element goes
back only while that loan is there.

A deadline for the put-back would have needed no format. But it loses the element in any fault of
over a timeout, and within that time it still undoes a DEL.

## The test

`a_loan_outlasts_pushes_and_pops_but_no_deletion`,
`a_loan_ends_with_a_flush_a_restore_or_a_deletion_across_shards`.

## The cost

Headers have a new form, of 20 more bytes. A key that a blocking pop has emptied keeps a header and
a timer for ten minutes.
