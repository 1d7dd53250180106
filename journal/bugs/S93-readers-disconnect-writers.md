# S93: a read-only user had writers disconnected

## How it showed

In the review of S7, a read-only user left requests unfinished on 2,200 connections. An admin's
`SET` of 200 kB then had its connection closed.

## The cause

All connections had one budget for their buffers. Once that is used up, whoever grows past an even
share is closed, and every stranger made that share smaller.

## The fix

Connections that may write have a budget of their own.

## The test

`readers_who_fill_their_buffers_have_no_other_user_disconnected`.

## The cost

If writers and readers both fill their budgets, the node holds twice as much as before. One
read-only user could still have another disconnected: see S260.
