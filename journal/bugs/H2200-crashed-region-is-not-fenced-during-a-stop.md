# H2200: a region that crashed during another's stop was not fenced

An outside test of H2104's fix killed one region of three while another drained. Once the stopped
node was back, nothing was served. Release 0.4.0 served.

## The cause

A stopping node did not count towards the majority that must remain after a fence. The note then
named the dead node as a custodian, since it counted as up for 2.5 s.

## The fix

Only a voter that could stand in for the stopping one is spared, and a crashed one cannot. A stop
waits for that fence. Custodians must have been heard within 1.25 s, or have stopped cleanly.

## The test

`a_region_that_crashes_during_a_stop_is_fenced`.
