# O1323: `single_connection_client` refused `repeat_for_s`

## How it showed

An outside test of the clients found it. `from_url` raised a TypeError.

## The cause

The library took a connection before the package had changed its pool.

## The fix

The pool is changed as the library sets it. One whose connections are in use is refused, since they
would come back unprotected.

## The test

`options_of_redis_py` in `clients/tests/cases.py`.

## The cost

None.
