# S3610: the tool's repeat of a change undid a later one

## How it showed

Found by an outside test of the operator's tools. `onetrip user password` made its change, and its node
was paused before it answered. A second command revoked that password. A minute later the first turned
to another node and set it again. `user add`, `config set` and `node cordon` did the same. 0.4.0 has the
bug too.

## The cause

A change of users names the version of the map that it is meant for, and the node rightly refused the
repeat. But the tool then fetched the new version and sent it again. The other changes of the map named
no version.

## The fix

Every such change goes through `Target::change`, which takes a newer version only while no send can have
made the change. `ONETRIP SEEN version` gives the changes of nodes, shards and regions the same
condition, and `update_as_asked` checks it for all. A repeat that finds its change in place still
succeeds.

## The test

`the_repeat_of_a_change_undoes_no_later_one`.

## The cost

If the first send was lost and the map has changed in any other way, the command fails and must be run
again. A node of 0.4.0 does not know `SEEN`, so it gets the first send without it, and no repeat. Each
change asks for the status first.
