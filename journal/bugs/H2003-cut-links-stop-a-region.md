# H2003: several cut links stop a region that reaches a majority

This bug is open.

## How it shows

An outside test of the known limits cut three links. A region that reached three of the four others
could not write.

## The cause

Every write needs the leader's reply, no region reaches all the others, and nothing is relayed.

## What might fix it

Relay connections by one hop in the transport.

## The test

`known-issues/slow/H2003-cut-links-stop-a-region-that-reaches-a-majority.py`, which is expected to
fail.
