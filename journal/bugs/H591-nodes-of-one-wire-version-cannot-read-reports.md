# H591: nodes of one wire version could not read each other's reports

## How it showed

A review ran nodes of 04b04c3 beside newer ones. They served requests, but logged "dropped a node's
message", and `onetrip status --wait` never found the cluster whole.

## The cause

[H431](H431-change-of-voters-strands-a-clean-stop.md) added a field to a replica's status, which
nodes send to each other, and `WIRE_VERSION` stayed as it was.

## The fix

The field is not sent, since only its own node needs it.

## The test

`a_status_keeps_its_form_on_the_wire`.

## The cost

None.
