# W1108: a valid script got a final error after a short pause of its node

## How it showed

The table of limits listed it, and a reproducer showed it with pauses of 250 ms.

## The cause

A run is stopped after 200 ms by the clock, so that heartbeats leave. That error was taken for the
script's outcome, and its token kept it.

## The fix

The leader throws such a run away, and parks the request for another long turn. The fault check no
longer excuses the error.

## The test

`a_script_survives_pauses_of_its_node`.

## The cost

On a starved machine, an endless script is tried until its deadline, within the third of the thread
that long scripts have.
