# D1304: the Go package gave a pop up 10 s after its timeout

## How it showed

An outside test of the clients found it. A job was lost when its node was down for 15 s.

## The cause

go-redis sets that read deadline for a blocking command, and the package took it for the caller's.

## The fix

The later of the read and write deadlines counts, since only the caller's own is set for both. That
needs no hook, and keeps `WithTimeout`.

## The test

`pop_gets_its_element_after_an_outage_longer_than_its_timeout` in `clients/tests/cases.py`.

## The cost

None.
