# O1351: an ioredis subscriber with another client's options went deaf

## How it showed

A test of the fix for O1324 found it, so no release has it. A subscriber from
`new Redis(store.options)` heard none of five messages after its node's restart.

## The cause

The package wrote `autoResubscribe: false` into the options, and the second client took that for the
application's wish.

## The fix

The option stays as it was given. The package drops the library's own list of subscriptions when a
connection closes.

## The test

`subscriber_with_another_clients_options_subscribes_again` in `clients/tests/cases.py`.

## The cost

None.
