# D1305: with a full-duplex pipeline, the Go package mixed replies up

## How it showed

An outside test of the clients found it. In 200,000 calls, up to 18 replies went to other players,
and counters ended wrong.

## The cause

`Read` and `Write` shared a buffer with no lock, and `Read` took half a command for a whole one.

## The fix

`Write` finds the whole commands under a lock, and `Read` waits for one.

## The test

`automatic_pipeline` in `clients/tests/cases.py`.

## The cost

None.
