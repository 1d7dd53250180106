# O1325: the first PUBLISH on a closed, idle connection was dropped

## How it showed

An outside test of the clients found it. After a node's restart, Python, Go and Java each lost one
message, and answered 0.

## The cause

The write to the closed socket counted as a send, and a PUBLISH is not repeated.

## The fix

Each looks at its socket before a first send.

## The test

`first_message_on_a_connection_that_was_closed_while_idle` in `clients/tests/cases.py`.

## The cost

Java cannot look without waiting, so a call takes 1 ms more if its connection was idle for 5 ms. Go
keeps a goroutine for each idle connection.
