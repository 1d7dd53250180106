# D2404: the elements of a large pop were not put back

## How it showed

An outside test of the core found it. A worker asked for 100 jobs of 50 kB and hung up, and all were
lost. Release 0.4.0 has it too.

## The cause

A pop may take 8 MiB, or 100,000 elements, but its put-back was one request, whose limits are lower.

## The fix

The put-back is made in parts, each under its own token.

## The test

`more_goes_back_than_one_request_may_push`.

## The cost

Other commands can run between the parts.
