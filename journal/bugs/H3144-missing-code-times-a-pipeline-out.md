# H3144: Many calls of a missing script or function timed their pipeline out

## How it showed

In an outside test of the clients, a write behind 200 such calls was refused on an idle cluster. Through
a package, every command ended with UNKNOWN after a minute.

## The cause

The gateway looked the code up for each call, one round trip after another.

## The fix

A connection remembers what it has looked up, until it reads more input or waits for anything else. All
the commands that it has then were sent before the look-up began.

## The test

`a_pipeline_does_not_look_missing_code_up_for_each_call`.

## The cost

None. Each distinct script still takes a round trip.
