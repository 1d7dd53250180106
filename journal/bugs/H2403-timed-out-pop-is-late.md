# H2403: a short pop on a busy queue was answered over a second late

## How it showed

A review of the fix of [H1250](H1250-pop-outstays-its-timeout.md) found it. No release had it.

## The cause

The pop waited for the longest time that an offer can be open, which is 1.5 s.

## The fix

It asks the leader to say when the offers that deferred it have ended, and looks at its keys before
its time is up.

## The test

`a_pop_ends_although_its_key_always_has_an_element_on_offer` covers the path. No test shows the
delay, since tests assert no speed.

## The cost

One message to each shard's leader for a deferred pop with a timeout under 1.5 s.
