# H2651: raising a short timeout had every FCALL refused for a moment

## How it showed

An outside test of the fixes raised `request_timeout_ms` from 2 s, and calls got TRYAGAIN for over a
second. With a `once_ttl_s` of 2, a pause of 0.6 s had a `ONCE token FCALL` refused as late. No
release had this.

## The cause

[W1114](W1114-call-runs-replaced-code.md) cut a call's deadline short by dating its arrival back by
up to 3.3 s. It then got the timeout from before the raise, and lost most of its token's grace.

## The fix

A call keeps its arrival, and has a latest deadline besides. That is fixed when its copy of the
libraries is asked for. A change reads the timeout again at the end of its wait, since another node
may have heard of a raise first.

## The test

`raising_a_short_timeout_refuses_no_call`.

## The cost

A change that waits for a silent node while the timeout is raised waits by the new timeout.
