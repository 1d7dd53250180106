# S140: one release could still make a log entry too large to send

## How it showed

A review forged 140 keys with a string of 1 MiB in the header, and locked them under one id, seven
at a time. A release of about 1 kB then wrote 147 MB. The followers refused that frame again and
again, and requests that had to wait for the log hung.

## The cause

A release writes each header again. Each lock step bounds the headers that it takes, but an attempt
may have any number of lock steps, and a lock resolver releases them all at once.

## The fix

Once a release has written 24 MiB of strings that it does not change, it leaves further such keys
locked and in the ledger, where a lock resolver finds them. An honest lock holds at most 8 MiB, and
10 MiB more if every key has grown beneath it, so none of its changes is left out. A restore goes on
releasing until no key is held.

## The test

`a_release_of_many_long_headers_leaves_some_to_the_next`, and
`a_restore_unlocks_more_long_headers_than_one_release_does`.

## The cost

A release copies its list of keys once.
