# O1322: with redis-py 8.2, the package never repeated after UNKNOWN

## How it showed

An outside test of the clients found it. Every blocking pop failed after 10 s.

## The cause

The package went by `status_code`, whose meaning that release changed. It accepted any 8.x, and only
8.1.0 was tested.

## The fix

Errors are judged by their text as it arrived. Each package accepts only the versions that the table
runs with.

## The test

`write_is_repeated_after_unknown_and_tryagain` in `clients/tests/cases.py`.

## The cost

A new version of a library needs a new release of its package.
