# W2986: on nearly full disks, a waiter gets nil beside an element

This bug is open.

## How it shows

A test of the fixes had a `BLPOP` time out with nil, though its list had had an element for seconds.

## The cause

Since the fix of D2310, a try that is refused for want of room leaves the waiter in line, and its
timeout does not tell of the refusal.

## What might fix it

Answer `TRYAGAIN` at the timeout if the last try was refused.

## The test

`known-issues/slow/W2986-waiter-gets-nil-on-full-disks.py`, which is expected to fail.
