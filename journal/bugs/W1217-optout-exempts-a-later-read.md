# W1217: with OPTOUT, an exemption went to a later read

## How it showed

An outside test of the server found it. After CLIENT CACHING NO and PING, a GET was never
invalidated.

## The cause

Only a request that was sent used up the exception, and a batch's group is one request.

## The fix

That of [W1216](W1216-optin-script-is-not-tracked.md). A batch's reads are always tracked.

## The test

`an_exception_is_for_the_clients_next_command_whatever_is_sent_for_it`.

## The cost

A client that batches may get invalidations for keys that it has not cached.
