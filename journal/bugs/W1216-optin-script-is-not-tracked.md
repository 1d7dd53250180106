# W1216: with OPTIN, a new script's keys were never invalidated

## How it showed

An outside test of the server found it. No invalidation came for an EVAL that its node had not seen.

## The cause

The request that stores the script used up the exception.

## The fix

The exception belongs to the client's next command or block, whatever is sent for it.

## The test

`an_exception_is_for_the_clients_next_command_whatever_is_sent_for_it`.

## The cost

None.
