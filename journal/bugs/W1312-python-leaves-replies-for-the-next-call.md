# W1312: an interrupted Python pipeline left its replies for the next call

## How it showed

An outside test of the clients found it. After a signal's exception, a GET gave another key's value
in 16 to 21 tasks of 150.

## The cause

The package read inside the library's send, where no guard closes the socket.

## The fix

A connection notes its call before the first byte. Any exception, and whoever next finds the note,
closes the socket.

## The test

`exception_at_any_point_leaves_no_reply_behind` in `clients/tests/cases.py`.

## The cost

None.
