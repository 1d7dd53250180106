# S4: one `Step::Evaluate` from a client held leader after leader

## How it showed

A read-only user sent one that listed a lock 80,000 times. Service stopped for ten minutes, and each
restart replayed it.

## The cause

The step trusts what it is given, since leaders make it from their own peeks. Nothing kept a client
from sending it.

## The fix

It is not on the list of [S1](S1-read-only-user-writes.md). Nor are the peek, or the steps of lock
resolvers, which only nodes run.

## The test

`a_read_only_user_cannot_decide_or_send_a_leaders_steps`.

## The cost

That of the list in [S1](S1-read-only-user-writes.md).
