# D1506: `config get` shortened `once_ttl_s` in an upgrade from 0.1.0

## How it showed

An outside test of upgrades read the settings while the node with the longest value was still down.
The cluster kept the others' value for good, and a repeat was applied twice.

## The cause

A read was a change that changed nothing, and any change saved the configs of whichever nodes
answered.

## The fix

A read saves nothing. A change is refused until every node that is to stay has given its config. A
dead node can still be removed or replaced.

## The test

`a_node_that_starts_late_has_its_say_in_the_first_settings`.

## The cost

In that one upgrade, users and settings cannot be changed while a node has yet to start.
