# D1503: raising the timeout revived an overdue write

## How it showed

An outside test of the server held a `SET` for longer than the timeout, wrote the key anew, and
raised `request_timeout_ms`. The old `SET` then ran.

## The cause

A deadline was the time of arrival plus the timeout that held when the write was at last read.

## The fix

A node notes when it took up a longer timeout, and gives whatever arrived before that the shorter
one. The map notes raises too, for a node that slept through both a lowering and a raise. A node of
0.4.0 makes no such note.

## The test

`a_raised_timeout_revives_no_overdue_write` and
`a_node_honours_a_short_timeout_that_it_slept_through`.

## The cost

None.
