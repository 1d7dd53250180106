# D22: an example's repeats outlasted the token

## How it showed

A load balancer hung for 11 minutes just after a reward had been applied, and `game.py` paid it
again.

## The cause

The loops counted tries and not time, and the libraries repeat by themselves too. Their last error
told the caller to send it again later, which would do the same.

## The fix

Every example stops at half of the token's life. The libraries' own repeats are turned off, or in Go
bound by the same deadline. The documents give the rule.

## The test

In `examples/check.py`, which `./test` runs:
`test_nothing_is_repeated_after_half_of_the_tokens_life`, for Python, Go, JavaScript and Java. The
two cluster clients and the Rust example have the same change without that test, and the C# example
has still never been compiled.

## The cost

An order that is unanswered after five minutes stays in doubt, and the application must read the
keys.
