# W1511: a lone node answered nil when its disk was not mounted

## How it showed

A review of the documents found it, and an outside test showed it with the config of two lines.

## The cause

Such a node created a cluster whenever its folder was empty.

## The fix

It does so only if it finds no note of an earlier cluster beside its config, which is the note of
[S1510](S1510-restore-revives-a-later-revocation.md). Otherwise it waits for `bootstrap` or
`restore`, as any node does.

## The test

`a_lone_node_that_has_lost_its_folder_waits_for_the_operator`.

## The cost

Whoever empties the folder on purpose needs one more command.
