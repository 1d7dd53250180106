# O1327: the Go package logged in again with an old password

## How it showed

An outside test of the clients found it. After a change of password, 16 of 30 writes failed.

## The cause

It replayed the bytes of the first HELLO.

## The fix

It asks the provider for each socket. The pool also sees that an idle socket is closed, and so runs
`OnConnect` again.

## The test

`password_is_changed` in `clients/tests/cases.py`.

## The cost

None.
