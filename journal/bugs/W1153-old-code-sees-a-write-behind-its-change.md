# W1153: replaced code saw a write that was pipelined behind its replacement

## How it showed

An outside test of the fixes to functions sent FUNCTION LOAD and `SET schema 2` in one pipeline.
Calls at another node then read the new schema with the old code. No release had this.

## The cause

Since O1121, nothing but an FCALL waited for other nodes' copies of the libraries.

## The fix

The next command that is no FUNCTION waits until those copies start no more calls. Loads in a row
still wait together.

## The test

`a_call_that_follows_a_write_behind_a_load_runs_the_new_code`.

## The cost

Such a command waits for 2 s, as in 0.4.0.
