# W1318: a Jedis pipeline that had failed went on with its replies shifted

## How it showed

Reading the packages for the same mistake found it. After a `sync` that could send nothing, a later
command of that pipeline ran, although the pipeline's calls ended with errors.

## The cause

The connection dropped the unsent commands, while the pipeline still expected their replies.

## The fix

Such a connection is broken, as Jedis's own would be, and leaves the pool.

## The test

`pipeline_that_failed_runs_nothing_more` in `clients/tests/cases.py`.

## The cost

None.
