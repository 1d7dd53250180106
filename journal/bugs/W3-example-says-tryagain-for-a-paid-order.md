# W3: the examples said TRYAGAIN for an order that was paid

## How it showed

The first send got `UNKNOWN`, the repeats got `TRYAGAIN`, and the example handed on the last error.
The first send was applied later.

## The cause

`TRYAGAIN` speaks only of its own send.

## The fix

An example that gives up says that the order may or may not have gone through.

## The test

In `examples/check.py`, which `./test` runs:
`test_an_order_that_was_once_unknown_does_not_end_as_tryagain`, for Python, Go, JavaScript and Java.

## The cost

None.
