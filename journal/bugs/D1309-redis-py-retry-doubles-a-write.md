# D1309: redis-py's `set_retry` could double a write

## How it showed

Reading the packages for the same mistake found it. With a retry that covers ResponseError, a write
that ended as UNKNOWN was applied again.

## The cause

The package switched the library's repeats off only as it made a connection.

## The fix

`retry` is a property, whose value holds only for a subscriber.

## The test

`retry_of_redis_py_repeats_no_write` in `clients/tests/cases.py`.

## The cost

None.
